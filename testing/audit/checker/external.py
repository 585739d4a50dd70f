"""Faults that the recorder did not inject, and the recovery that its clients saw after each."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

import tomllib

from audit.checker.trust import QUORUM_LOSS_KINDS
from audit.history import Event, History, Json

FORMAT_VERSION = 1
REPLICAS = [f"replica-{index}" for index in range(7)]
# The least number of replicas that a fault of each kind names.
MINIMUM_REPLICA_COUNTS = {
    **dict.fromkeys(("kill_gateways", "pause_gateways"), 0),
    **dict.fromkeys(("partition", "one_way_partition", "bridged_partition"), 1),
    **dict.fromkeys(
        ("kill", "pause", "pause_byzantine_replicas", "power_loss", "empty_disk", "old_disk"), 1
    ),
    **dict.fromkeys(QUORUM_LOSS_KINDS, 3),
    **dict.fromkeys(("restart_all", "power_loss_all"), len(REPLICAS)),
}
RECOVERY_TIMEOUT_US = 60_000_000
# A deadline this long after a fault's end belongs to a lease that was issued after it.
RENEWED_DEADLINE_US = 2_750_000


@dataclass
class ExternalFault:
    """The fault is in force on all `nodes` from `start` to `end`, in Unix seconds."""

    kind: str
    nodes: list[str]
    start: float
    end: float


@dataclass
class FaultFile:
    """`clock_error_ms` bounds the difference between the file's clock and the recorder's."""

    format_version: int
    clock_error_ms: int
    byzantine_replicas: list[str]
    faults: list[Json]
    exits: list[Json] = field(default_factory=list)


def add_external_faults(history: History, text: str) -> None:
    """Add `fault`, `recovery` and `exit` events for the TOML `text` to `history`."""
    try:
        file = FaultFile(**tomllib.loads(text))
        faults = [ExternalFault(**fault) for fault in file.faults]
    except TypeError as error:
        raise ValueError(f"missing or unknown key: {error}") from error
    if file.format_version != FORMAT_VERSION:
        raise ValueError(f"format_version is {file.format_version}, expected {FORMAT_VERSION}")
    events = [convert_fault(history, fault, file.clock_error_ms * 1000) for fault in faults]
    for event in events:
        # Faults that overlap have one recovery, after the last of them.
        if not any(other.start_us <= event.end_us < other.end_us for other in events):
            later_starts = [other.start_us for other in events if other.start_us > event.end_us]
            deadline_us = min([event.end_us + RECOVERY_TIMEOUT_US, *later_starts])
            history["recovery"].append(
                find_recovery(history, event, deadline_us, file.byzantine_replicas)
            )
    history["fault"] += events
    history["exit"] += [Event("exit", 0, 0, 0, process, {}) for process in file.exits]
    for kind in ("fault", "recovery", "exit"):
        history[kind].sort(key=lambda event: event.end_us)


def convert_fault(history: History, fault: ExternalFault, clock_error_us: int) -> Event:
    """Return the interval, on the recorder's clock, in which `fault` was certainly in force."""
    if (minimum_count := MINIMUM_REPLICA_COUNTS.get(fault.kind)) is None:
        raise ValueError(f"{fault}: kind must be one of {sorted(MINIMUM_REPLICA_COUNTS)}")
    if len(set(fault.nodes) & set(REPLICAS)) < minimum_count:
        raise ValueError(f"{fault}: nodes must name at least {minimum_count} replicas")
    start_us, end_us = round(fault.start * 1e6), round(fault.end * 1e6)
    if end_us - start_us <= 2 * clock_error_us:
        raise ValueError(f"{fault}: end - start must exceed twice clock_error_ms")
    polls = history["poll"]
    earlier = [poll for poll in polls if poll.end_us + poll.wall_offset_us <= start_us]
    if not earlier or polls[-1].end_us + polls[-1].wall_offset_us < end_us:
        raise ValueError(f"{fault}: start and end must be within the recorded load")
    offset_us = earlier[-1].wall_offset_us
    start_us, end_us = start_us - offset_us + clock_error_us, end_us - offset_us - clock_error_us
    return Event("fault", start_us, end_us, offset_us, vars(fault), {})


def find_recovery(
    history: History, fault: Event, deadline_us: int, byzantine_replicas: list[str]
) -> Event:
    """Apply the recovery conditions of a local run to the requests that began after `fault`."""

    def find_first_end(kind: str, condition: Callable[[Event], object]) -> float:
        events = (event for event in history[kind] if event.start_us >= fault.end_us)
        return min((event.end_us for event in events if condition(event)), default=math.inf)

    def are_replicas_ready(status: Event) -> bool:
        replicas = (status.response["output"] or {}).get("replicas", [])
        ready = [REPLICAS[index] for index, item in enumerate(replicas) if item["state"] == "ready"]
        return set(REPLICAS) <= {*ready, *byzantine_replicas}

    def find_renewal(robot: str) -> float:
        return find_first_end(
            "poll",
            lambda poll: (
                poll.request["robot"] == robot
                and poll.response["motion"]["mode"] == "normal"
                and poll.response["motion"]["valid_until_us"] > fault.end_us + RENEWED_DEADLINE_US
            ),
        )

    times_us = {
        "decision_acknowledged": find_first_end(
            "decision", lambda decision: decision.response["outcome"] == "acknowledged"
        ),
        "replicas_ready": find_first_end("status", are_replicas_ready),
        "agents_renewed": max(map(find_renewal, history["run"][0].request["steady_agents"])),
    }
    end_us = int(min(deadline_us, max(times_us.values())))
    request = {"after": fault.request["kind"]}
    results = {name: time_us <= deadline_us for name, time_us in times_us.items()}
    return Event("recovery", fault.end_us, end_us, fault.wall_offset_us, request, results)
