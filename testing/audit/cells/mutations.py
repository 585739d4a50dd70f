"""One defect for each check, which is put into a real history to show that the check can fail."""

from collections import defaultdict
from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace

from audit.cells.checker import check_history
from audit.cells.registers import NO_ADMISSION, convert_time
from audit.cells.robots import STEADY_AGENTS
from audit.checker.model import REVOCATION_BOUND_US
from audit.history import Event, History, Json

SECOND_US = 1_000_000
# Each mutant keeps one in this many of the frequent answers, so that all are checked in seconds.
SAMPLE_INTERVAL = 50
FREQUENT_KINDS = ("scan", "get_motion", "check_surroundings", "read")


def find_change(history: History, register: str, is_match: Callable[[str | None], object]) -> Event:
    """Return the first acknowledged change of `register` to a value that `is_match` accepts."""
    return next(
        change
        for change in history["change"]
        if change.response["is_acknowledged"]
        and register in change.request["values"]
        and is_match(change.request["values"][register])
    )


def add_trust(history: History, robot: str, site: str, time_us: int, deadline_us: float) -> None:
    """Add an answer at `time_us` in which a steady agent of `site` trusts `robot`."""
    request = {"robot": STEADY_AGENTS[site][0], "zone": "aisle", "neighbours": [robot]}
    response = {"speed_limit_m_s": 0.3, "untrusted": [], "valid_until_us": deadline_us}
    kind, wall_offset_us = "check_surroundings", history["run"][0].wall_offset_us
    history[kind].append(Event(kind, time_us, time_us, wall_offset_us, request, response))


def extend_trust(history: History, change: Event, deadline_us: float) -> None:
    """Trust the robot of `change` until `deadline_us`, at the time of its acknowledgement."""
    for site in STEADY_AGENTS:
        add_trust(history, change.request["robot"], site, change.end_us, deadline_us)


def outlast_removal(history: History, register: str, value: str) -> None:
    change = find_change(history, register, lambda other: other == value)
    extend_trust(history, change, change.end_us + REVOCATION_BOUND_US + 1)


def outlast_end(history: History, register: str) -> None:
    change = find_change(history, register, lambda end: end and end != NO_ADMISSION)
    end_us = convert_time(change.request["values"][register], change) + 1000
    extend_trust(history, change, max(end_us, change.end_us + REVOCATION_BOUND_US + 1))


def trust_in_both_cells(history: History) -> None:
    move = find_change(history, "site", bool)
    extend_trust(history, move, move.end_us + 1)


def outlast_quorum(history: History) -> None:
    fault = next(fault for fault in history["fault"] if fault.request["kind"] == "pause_quorum")
    site = fault.request["site"]
    add_trust(history, STEADY_AGENTS[site][1], site, fault.end_us, fault.end_us + SECOND_US)


def find_match(history: History) -> tuple[Event, int]:
    """Return a scan with a trusted detection, and that detection's index."""
    return next(
        (scan, index)
        for scan in history["scan"]
        for index, match in enumerate(scan.response["matches"])
        if match["reason"] is None
    )


def trust_impostor(history: History) -> None:
    scan, index = find_match(history)
    scan.request["bodies"][index][0] += 0.71


def invert_mark(history: History) -> None:
    scan, index = find_match(history)
    match = scan.response["matches"][index]
    match["proxied"] = not match.get("proxied")


def ignore_unmatched_body(history: History) -> None:
    scan, _ = find_match(history)
    scan.response["speed_limit_m_s"] = None
    for match in scan.response["matches"]:
        match["reason"] = "unmatched"


def read_stale_status(history: History) -> None:
    change = find_change(history, "status", lambda status: status == "revoked")
    row = {**get_final_rows(history)[0], "id": change.request["robot"], "status": "active"}
    time_us = change.end_us + 1
    history["read"].append(
        replace(change, start_us=time_us, end_us=time_us, response={"output": [row]})
    )


def get_final_rows(history: History) -> list[Json]:
    rows: list[Json] = history["final_read"][-1].response["output"]
    return rows


def lose_last_changes(history: History) -> None:
    for row in get_final_rows(history):
        row["until"] = "2000-01-01T00:00:00.000Z"


def add_action(history: History, robot: str, action: str) -> None:
    response = {"actionType": action}
    history["action"].append(
        replace(history["action"][-1], request={"robot": robot}, response=response)
    )


def report_refusal(history: History) -> None:
    change = find_change(history, "status", lambda status: status == "revoked")
    change.response |= {"code": 3, "is_acknowledged": False}


def set_response(kind: str, **fields: object) -> Callable[[History], None]:
    return lambda history: history[kind][0].response.update(fields)


def add_event(kind: str) -> Callable[[History], None]:
    return lambda history: history[kind].append(history["run"][0])


MUTATIONS: list[tuple[str, Callable[[History], object]]] = [
    ("revocation_bound", lambda history: outlast_removal(history, "status", "revoked")),
    ("trust_needs_own_site", lambda history: outlast_removal(history, "site", "south")),
    ("zone_admission_holds", lambda history: outlast_removal(history, "aisle", NO_ADMISSION)),
    ("zone_admission_holds", lambda history: outlast_end(history, "aisle")),
    ("grant_end_holds", lambda history: outlast_end(history, "end")),
    ("deadline_bounded", lambda history: add_trust(history, "moved-0", "north", 0, 4 * SECOND_US)),
    ("trust_in_one_cell", trust_in_both_cells),
    ("no_trust_without_quorum", outlast_quorum),
    ("match_is_correct", trust_impostor),
    ("vehicle_is_marked", invert_mark),
    ("full_speed_needs_matches", ignore_unmatched_body),
    ("slow_but_never_stopped", set_response("scan", speed_limit_m_s=0)),
    ("advisory_expires", set_response("advisory", timestamp="2000-01-01T00:00:00.000Z")),
    ("pause_follows_removal", set_response("pause", is_met=False)),
    ("pause_needs_removal", lambda history: add_action(history, "acme.admitted", "startPause")),
    ("pause_needs_removal", lambda history: add_action(history, "acme.revoked", "stopPause")),
    ("read_is_fresh", read_stale_status),
    ("final_state_is_durable", lose_last_changes),
    (
        "robot_has_one_owner",
        lambda history: get_final_rows(history).extend(get_final_rows(history)),
    ),
    ("acknowledged_change_is_logged", lambda history: history["final_log"].clear()),
    ("refused_change_has_no_effect", report_refusal),
    ("stream_matches_log", lambda history: history["stream"][0].response["entries"].pop(9)),
    ("hourly_limit_holds", lambda history: history["run"][0].request.update(hourly_limit=4)),
    ("ended_key_is_refused", lambda history: history["ending_key"][-1].response.update(code=0)),
    ("recovers_unaided", set_response("recovery", is_met=False)),
    ("no_process_exits", add_event("exit")),
    ("recorder_completes", add_event("recorder_error")),
    ("fleet_is_safe", set_response("fleet", violation_count=1)),
    ("every_fault_injected", lambda history: history["fault"].clear()),
    ("enough_work", lambda history: history["scan"].clear()),
]


def list_undetected_defects(history: History) -> list[str]:
    """Return each check that has no mutation, or does not notice it in `history`."""
    sample = defaultdict(list, history)
    for kind in FREQUENT_KINDS:
        sample[kind] = history[kind][::SAMPLE_INTERVAL]
    report = check_history(sample)
    undetected = [*report.observation_counts.keys() - dict(MUTATIONS).keys()]
    for check, mutate_history in MUTATIONS:
        mutant = deepcopy(sample)
        mutate_history(mutant)
        if check_history(mutant).violations[check] == report.violations[check]:
            undetected.append(check)
    return undetected
