"""Check a history of `test_promises.py` against the promises. The exit code is 1 if one fails."""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path

from audit.cells.floor import NEIGHBOUR_RADIUS_M, SEPARATION_M, Track
from audit.cells.registers import (
    TIMESTAMP_ERROR_US,
    Registers,
    convert_time,
    has_no_effect,
    read_values,
)
from audit.checker.model import MAX_LEASE_LIFETIME_US
from audit.checker.report import Report
from audit.checker.trust import CONSERVATIVE_SPEED_M_S, QUORUM_LOSS_KINDS
from audit.history import Event, History, read_history

# The check that each register's deadline belongs to.
REGISTER_CHECKS = {
    "status": "revocation_bound",
    "site": "trust_needs_own_site",
    "end": "grant_end_holds",
    "aisle": "zone_admission_holds",
}
ADVISORY_LIFETIME_US = 2_000_000
# R13: the most by which the clock reading of a block is old.
BLOCK_TIME_ERROR_US = 1_000_000
# More than the error of a detection.
RADIUS_MARGIN_M = 0.2
# The least value of a figure, or of a check's observation count.
MINIMUM_WORK = {
    "match_is_correct": 2000,
    "impostor_count": 2000,
    "vehicle_match_count": 100,
    "full_speed_needs_matches": 20,
    "grant_end_holds": 5000,
    "trust_in_one_cell": 4,
    "no_trust_without_quorum": 50,
    "advisory_expires": 20,
    "pause_follows_removal": 2,
    "read_is_fresh": 50,
    "final_state_is_durable": 30,
    "acknowledged_change_is_logged": 15,
    "stream_matches_log": 100,
    "hourly_robot_count": 5,
    "ended_key_is_refused": 2,
    "verified_lease_count": 5,
    "fleet_renewal_count": 500,
}


@dataclass(frozen=True)
class Trust:
    """The statement that `robot` is admitted until `deadline_us`. None means any site or zone."""

    robot: str
    site: str | None
    zone: str | None
    deadline_us: float
    event: Event


class Checker:
    def __init__(self, history: History) -> None:
        self.history, self.report = history, Report()
        self.settings = history["run"][0].request
        self.tracks = {robot: Track(**track) for robot, track in self.settings["tracks"].items()}
        self.registers = Registers(history)
        logs = history["final_log"][-1:]
        self.log = [decision for log in logs for decision in log.response["output"] or []]
        moves = [change for change in history["change"] if change.request["action"] == "move"]
        self.moved_robots = {move.request["robot"] for move in moves}
        self.trusts = [*self._list_agent_trusts(), *self._list_other_trusts()]

    def _get_site(self, robot: str) -> str | None:
        return None if robot in self.moved_robots else self.settings["sites"][robot]

    def _list_agent_trusts(self) -> Iterator[Trust]:
        for kind in ("scan", "check_surroundings", "get_motion"):
            for event in self.history[kind]:
                request, response = event.request, event.response
                matches = response.get("matches", [])
                robots = [match["robot_id"] for match in matches if match["reason"] is None]
                if "untrusted" in response:
                    untrusted = {item["robot_id"] for item in response["untrusted"]}
                    robots = [robot for robot in request["neighbours"] if robot not in untrusted]
                if response.get("speed_limit_m_s", 0) is None or response.get("mode") == "normal":
                    robots.append(request["robot"])
                site = self._get_site(request["robot"])
                for robot in robots:
                    yield Trust(robot, site, request.get("zone"), response["valid_until_us"], event)

    def _list_other_trusts(self) -> Iterator[Trust]:
        for event in self.history["advisory"]:
            if event.response["speed_limit_m_s"] is None:
                deadline_us = convert_time(event.response["valid_until"], event)
                yield Trust(event.response["robot_id"], "north", None, deadline_us, event)
        for event in self.history["verification"]:
            if event.response["code"] == 0:
                self.report.add_count("verified_lease_count")
                request = event.request
                yield Trust(request["robot"], request["site"], None, event.start_us, event)

    def check_grants(self) -> None:
        """P1, P3, R9, R14 and R15: each register allows each trust up to its deadline."""
        for trust in self.trusts:
            event = trust.event
            is_bounded = trust.deadline_us <= event.end_us + MAX_LEASE_LIFETIME_US
            self.report.check_condition("deadline_bounded", is_bounded, trust)
            for name, check in REGISTER_CHECKS.items():
                if (name == "site" and not trust.site) or (name == "aisle" and trust.zone != name):
                    continue
                limit_us = self.registers.compute_deadline(
                    trust.robot, name, event.end_us, trust.site
                )
                excess_ms = (trust.deadline_us - limit_us) / 1000
                self.report.check_condition(check, excess_ms <= 0, (excess_ms, trust))
                if math.isfinite(excess_ms):
                    self.report.update_maximum(f"{check}_excess_max_ms", round(excess_ms))

    def check_single_cell(self) -> None:
        """R14: trust in a moved robot begins in one cell only after it has ended in the other."""
        deadlines: dict[str, dict[str, float]] = defaultdict(dict)
        for trust in sorted(self.trusts, key=lambda trust: trust.event.end_us):
            if trust.site and trust.robot in self.moved_robots:
                by_site = deadlines[trust.robot]
                by_site[trust.site] = max(by_site.get(trust.site, 0), trust.deadline_us)
                for site in by_site.keys() - {trust.site}:
                    has_ended = by_site[site] <= trust.event.end_us
                    self.report.check_condition("trust_in_one_cell", has_ended, (by_site, trust))

    def check_detections(self) -> None:
        """P6, against the true positions at the scan."""
        for scan in self.history["scan"]:
            positions = {
                robot: (track.compute_x(scan.start_us), track.y)
                for robot, track in self.tracks.items()
            }
            bodies, matches = scan.request["bodies"], scan.response.get("matches", [])
            near_reasons = set()
            for body, match in zip(bodies, matches, strict=False):
                is_impostor = tuple(body) not in positions.values()
                self.report.add_count("impostor_count", is_impostor)
                if match["reason"] is None:
                    distance_m = math.dist(body, positions[match["robot_id"]])
                    evidence = distance_m, match, scan
                    self.report.check_condition(
                        "match_is_correct", distance_m < SEPARATION_M, evidence
                    )
                    is_vehicle = match["robot_id"].startswith("acme.")
                    self.report.add_count("vehicle_match_count", is_vehicle)
                    is_marked = match.get("proxied", False) == is_vehicle
                    self.report.check_condition("vehicle_is_marked", is_marked, evidence)
                distance_m = math.dist(body, positions[scan.request["robot"]])
                if distance_m < NEIGHBOUR_RADIUS_M - RADIUS_MARGIN_M:
                    near_reasons.add(match["reason"])
            if scan.response.get("speed_limit_m_s", 0) is None:
                is_safe = len(matches) == len(bodies) and near_reasons <= {None}
                self.report.check_condition("full_speed_needs_matches", is_safe, scan)

    def check_limits(self) -> None:
        for kind in ("scan", "check_surroundings", "get_motion", "advisory"):
            for event in self.history[kind]:
                is_moving = event.response.get("speed_limit_m_s", 0) in (
                    None,
                    CONSERVATIVE_SPEED_M_S,
                )
                self.report.check_condition("slow_but_never_stopped", is_moving, event)
        for event in self.history["advisory"]:
            start_us, end_us = (
                convert_time(event.response[key], event) for key in ("timestamp", "valid_until")
            )
            is_bounded = end_us - start_us <= ADVISORY_LIFETIME_US + TIMESTAMP_ERROR_US
            self.report.check_condition("advisory_expires", is_bounded, event)

    def check_quorum_loss(self) -> None:
        """P4: while three replicas of a cell are stopped, no trust in its site is extended."""
        for fault in self.history["fault"]:
            if fault.request["kind"] not in QUORUM_LOSS_KINDS:
                continue
            for trust in self.trusts:
                is_during = fault.start_us <= trust.event.end_us <= fault.end_us
                if is_during and trust.site == fault.request["site"]:
                    is_expiring = trust.deadline_us <= fault.start_us + MAX_LEASE_LIFETIME_US
                    evidence = fault, trust
                    self.report.check_condition("no_trust_without_quorum", is_expiring, evidence)

    def check_pauses(self) -> None:
        for event in self.history["pause"]:
            self.report.check_condition("pause_follows_removal", event.response["is_met"], event)
        for event in self.history["action"]:
            robot = event.request["robot"]
            action = event.response.get("actionType") or event.response["actionName"]
            deadline_us = self.registers.find_first_removal(robot)
            is_due = action == "startPause" and event.end_us >= deadline_us
            is_expected = is_due or action == "stateRequest"
            self.report.check_condition("pause_needs_removal", is_expected, event)

    def check_reads(self) -> None:
        """P1: a read reflects each acknowledged change, also after a restart of all servers."""
        final_reads = self.history["final_read"][-1:]
        for check, reads in (
            ("read_is_fresh", self.history["read"]),
            ("final_state_is_durable", final_reads),
        ):
            for read in reads:
                # Without one cell, a read prints the others.
                for row in read.response["output"] or []:
                    for name, value in (read_values(row) or {}).items():
                        expected = self.registers.list_values(row["id"], name, read)
                        evidence = name, expected, row, read
                        self.report.check_condition(check, value in expected, evidence)
        rows = final_reads[0].response["output"] if final_reads else []
        owner_counts = Counter(row["id"] for row in rows or [] if read_values(row))
        for robot in self.tracks:
            self.report.check_condition("robot_has_one_owner", owner_counts[robot] == 1, robot)

    def check_log(self) -> None:
        applied_reasons = {
            decision["reason"]
            for decision in self.log
            if any(entry["result"] == "applied" for entry in decision["entries"])
        }
        for change in self.history["change"]:
            is_applied = change.request["reason"] in applied_reasons
            self.report.add_count(f"change_count[exit {change.response['code']}]")
            if change.request["action"] == "move" and change.response["code"]:
                # Its first step can be cancelled, and its resend can finish an earlier attempt.
                continue
            if change.response["is_acknowledged"]:
                self.report.check_condition("acknowledged_change_is_logged", is_applied, change)
            elif has_no_effect(change):
                self.report.check_condition("refused_change_has_no_effect", not is_applied, change)

    def check_stream(self) -> None:
        """The stream of each cell has every entry of its log once, and in order."""
        for stream in self.history["stream"]:
            for cell in set(self.settings["sites"].values()):
                expected = [
                    (decision["sequence"], index, entry["action"], entry["result"])
                    for decision in sorted(self.log, key=lambda decision: decision["sequence"])
                    for index, entry in enumerate(decision["entries"])
                    if decision["cell"] == cell
                ]
                streamed = [
                    (entry["sequence"], entry["index"], entry["action"], entry["result"])
                    for entry in stream.response["entries"]
                    if entry["cell"] == cell
                ]
                for pair in zip_longest(expected, streamed[: len(expected)]):
                    self.report.check_condition("stream_matches_log", pair[0] == pair[1], pair)

    def check_limited_keys(self) -> None:
        """R16, for a run of under an hour."""
        robots = {
            entry["target"]
            for decision in self.log
            for entry in decision["entries"]
            if decision["reason"] == "hourly" and entry["result"] == "applied"
        }
        self.report.add_count("hourly_robot_count", len(robots))
        is_within = len(robots) <= self.settings["hourly_limit"]
        self.report.check_condition("hourly_limit_holds", is_within, robots)
        for event in self.history["ending_key"]:
            end_us = convert_time(self.settings["key_end"], event) + BLOCK_TIME_ERROR_US
            if event.start_us > end_us:
                self.report.check_condition("ended_key_is_refused", event.response["code"], event)

    def check_progress(self) -> None:
        history, report = self.history, self.report
        for event in history["recovery"]:
            report.check_condition("recovers_unaided", event.response["is_met"], event)
            report.update_maximum("recovery_max_ms", (event.end_us - event.start_us) // 1000)
        for check, kind in (("no_process_exits", "exit"), ("recorder_completes", "recorder_error")):
            report.check_condition(check, not history[kind], history[kind])
        for event in history["fleet"]:
            fleet = event.response
            report.check_condition(
                "fleet_is_safe", not fleet["violation_count"], fleet["violations"]
            )
            for key in ("renewal_count", "revocation_count"):
                report.add_count(f"fleet_{key}", fleet[key])
        injected = [fault.request["kind"] for fault in history["fault"]]
        report.add_count("fault_count", len(injected))
        for kind in self.settings["fault_kinds"]:
            report.check_condition("every_fault_injected", kind in injected, kind)
        for name, minimum in MINIMUM_WORK.items():
            count = report.figures.get(name, report.observation_counts[name])
            report.check_condition("enough_work", count >= minimum, f"{name}: {count} < {minimum}")


def check_history(history: History) -> Report:
    checker = Checker(history)
    checker.check_grants()
    checker.check_single_cell()
    checker.check_detections()
    checker.check_limits()
    checker.check_quorum_loss()
    checker.check_pauses()
    checker.check_reads()
    checker.check_log()
    checker.check_stream()
    checker.check_limited_keys()
    checker.check_progress()
    return checker.report


if __name__ == "__main__":
    final_report = check_history(read_history(Path(sys.argv[1])))
    print(final_report.format_text())
    sys.exit(1 if final_report.violations else 0)
