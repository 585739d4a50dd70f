"""P3 and P4 as a robot's software sees them: verdicts, motion modes and messages."""

import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cache, partial

from audit.checker.model import MAX_LEASE_LIFETIME_US, REVOCATION_BOUND_US, Model, RobotState
from audit.checker.report import Report
from audit.history import Event

AGENT_SITE = "north"
CONSERVATIVE_SPEED_M_S = 0.3
KEY_PROOF_LIFETIME_US = 3_000_000
QUORUM_LOSS_KINDS = {
    "kill_quorum",
    "pause_quorum",
    "isolate_quorum",
    "restart_all",
    "power_loss_all",
}


@dataclass
class GrantPeriod:
    """Consecutive versions that admit one key to a zone, and the times of their removal."""

    start_us: float
    acknowledged_us: float = math.inf
    effective_us: float = math.inf


def get_admitted_key(state: RobotState, zone: int) -> str | None:
    is_admitted = (state.status, state.site) == ("active", AGENT_SITE)
    return state.key_hash if is_admitted and f"zone-{zone}" in state.zones else None


def find_grant_periods(model: Model, robot: str, zone: int) -> list[GrantPeriod]:
    installations = {
        event.request["key_hash"]: event.start_us for event in model.history["key_installation"]
    }
    periods: list[GrantPeriod] = []
    previous_key = None
    for version in model.versions[robot]:
        key = get_admitted_key(version.state, zone)
        if previous_key and key != previous_key:
            periods[-1].acknowledged_us = version.acknowledged_us
            periods[-1].effective_us = version.effective_us
        if key and key != previous_key:  # R9: trust also needs a robot that holds the key.
            periods.append(GrantPeriod(max(version.submitted_us, installations.get(key, math.inf))))
        previous_key = key
    return periods


def check_verdicts(model: Model, report: Report) -> None:
    """P3: each trusting verdict ends within the bound of the newest grant that can explain it."""
    get_periods = cache(partial(find_grant_periods, model))
    tested_removals: dict[str, set[float]] = defaultdict(set)
    for event in model.history["poll"] + model.history["update"] + model.history["message"]:
        for peer, zone, valid_until_us in event.response["trusted"]:
            evidence = peer, zone, valid_until_us, event
            if event.kind != "update":  # A subscriber compares the deadline with its own clock.
                report.check_condition(
                    "verdict_unexpired", valid_until_us > event.start_us, evidence
                )
            is_bounded = valid_until_us <= event.end_us + MAX_LEASE_LIFETIME_US
            report.check_condition("deadline_bounded", is_bounded, evidence)
            periods = get_periods(peer, zone)
            begun = [period for period in periods if period.start_us <= event.end_us]
            if not report.check_condition("trust_needs_grant", begun, evidence):
                continue
            period = begun[-1]
            delay_us = valid_until_us - period.acknowledged_us
            is_timely = delay_us <= REVOCATION_BOUND_US
            report.check_condition("revocation_bound", is_timely, (period, evidence))
            is_effective = valid_until_us <= period.effective_us
            report.check_condition("effective_at_holds", is_effective, (period, evidence))
            if delay_us > 0:
                tested_removals[peer].add(period.acknowledged_us)
                report.update_maximum("trust_after_ack_max_ms", delay_us / 1000)
    report.add_count("removal_of_live_trust_count", sum(map(len, tested_removals.values())))


def check_surroundings(model: Model, report: Report) -> None:
    """P3 for the speed limit, and for each neighbour that the result does not list as untrusted."""
    get_periods = cache(partial(find_grant_periods, model))

    def may_trust(robot: str | None, event: Event) -> bool:
        periods = get_periods(robot, event.request["zone"]) if robot else []
        begun = [period for period in periods if period.start_us <= event.end_us]
        return bool(begun) and event.start_us < event.response["valid_until_us"] <= min(
            begun[-1].acknowledged_us + REVOCATION_BOUND_US,
            begun[-1].effective_us,
            event.end_us + MAX_LEASE_LIFETIME_US,
        )

    for event in model.history["surroundings"]:
        limit = event.response.get("speed_limit_m_s", 0)
        is_moving = limit in (None, CONSERVATIVE_SPEED_M_S)
        if not report.check_condition("surroundings_never_stop", is_moving, event):
            continue
        neighbours = event.request["neighbours"]
        if limit is None:
            is_safe = all(
                may_trust(robot, event) for robot in [event.request["robot"], *neighbours]
            )
            report.check_condition("full_speed_needs_trust", is_safe, event)
        reasons = {item["robot_id"]: item["reason"] for item in event.response["untrusted"]}
        is_complete = all(robot in reasons or may_trust(robot, event) for robot in neighbours)
        report.check_condition("untrusted_list_is_complete", is_complete, event)
        report.add_count("removed_neighbour_count", "grant_removed" in reasons.values())


def check_motion(model: Model, report: Report) -> None:
    for event in model.history["poll"] + model.history["update"]:
        motion = event.response["motion"]
        if motion["mode"] != "normal":
            is_moving = motion["speed_limit_m_s"] == CONSERVATIVE_SPEED_M_S
            report.check_condition("slow_but_never_stopped", is_moving, event)
            continue
        deadline_us = motion["valid_until_us"]
        is_bounded = deadline_us <= event.end_us + MAX_LEASE_LIFETIME_US
        report.check_condition("deadline_bounded", is_bounded, event)
        if event.kind == "poll":
            report.check_condition("verdict_unexpired", deadline_us > event.start_us, event)


def check_stopped_holders(model: Model, report: Report) -> None:
    """R9: a frozen or killed agent makes no key proof, so trust in it ends within 3 s."""
    history = model.history
    for fault in history["fault"]:
        if fault.request["kind"] not in ("freeze_agent", "kill_agent"):
            continue
        for event in history["poll"] + history["update"] + history["message"]:
            if not fault.start_us <= event.end_us <= fault.end_us:
                continue
            for peer, _, valid_until_us in event.response["trusted"]:
                if peer in fault.request["nodes"]:
                    is_bounded = valid_until_us <= fault.start_us + KEY_PROOF_LIFETIME_US
                    report.check_condition("trust_needs_running_holder", is_bounded, (fault, event))


def check_withdrawals(model: Model, report: Report) -> None:
    """R12: with correct gateways, an agent gives up an unexpired lease only after its removal."""
    previous_polls: dict[tuple[str, int], Event] = {}
    for event in sorted(model.history["poll"], key=lambda poll: poll.start_us):
        robot, motion = event.request["robot"], event.response["motion"]
        connection = robot, event.request["connection"]
        previous, previous_polls[connection] = previous_polls.get(connection, event), event
        deadline_us = previous.response["motion"]["valid_until_us"] or 0
        if motion.get("reason") == "no_grant" and event.end_us < deadline_us:
            is_explained = any(
                version.submitted_us <= event.end_us
                and version.acknowledged_us >= event.start_us - MAX_LEASE_LIFETIME_US
                and (version.state.status, version.state.site) != ("active", AGENT_SITE)
                for version in model.versions[robot][1:]
            )
            report.check_condition("withdrawal_needs_removal", is_explained, (previous, event))


def check_messages(model: Model, report: Report) -> None:
    for event in model.history["message"]:
        is_refused = all(
            event.response[copy]["type"] == "error" for copy in ("altered", "replayed")
        )
        report.check_condition("message_verifies_once", is_refused, event)
        report.add_count("verified_message_count", len(event.response["trusted"]))


def check_quorum_loss(model: Model, report: Report) -> None:
    """P4: while three replicas reach nobody, no lease is extended and no request succeeds."""
    history = model.history
    for fault in history["fault"]:
        if fault.request["kind"] not in QUORUM_LOSS_KINDS:
            continue
        last_expiry_us = fault.start_us + MAX_LEASE_LIFETIME_US
        for event in history["poll"] + history["update"]:
            if fault.start_us <= event.end_us <= fault.end_us:
                deadlines = [verdict[2] for verdict in event.response["trusted"]]
                deadlines.append(event.response["motion"]["valid_until_us"] or 0)
                is_expiring = max(deadlines) <= last_expiry_us
                report.check_condition("no_lease_without_quorum", is_expiring, (fault, event))
                report.add_count("poll_without_quorum_count", event.start_us > last_expiry_us)
        for event in history["decision"] + history["batch"] + history["read"]:
            if fault.start_us <= event.start_us <= fault.end_us:
                response = event.response
                is_success = response.get("outcome") == "acknowledged" or response.get("code") == 0
                is_early = is_success and event.end_us <= fault.end_us
                report.check_condition("no_answer_without_quorum", not is_early, (fault, event))
