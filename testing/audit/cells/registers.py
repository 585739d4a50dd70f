"""What the operators' commands allow, from their times and exit codes alone.

Each robot has four registers: `status`, `site`, the `end` of its grant, and the end of its
admission to `aisle`. A command writes one. An acknowledged write supersedes each write that ended
before it began, even one with an unknown outcome, because that names an older version (R5).
"""

import math
import re
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime

from audit.checker.model import REVOCATION_BOUND_US
from audit.history import Event, History, Json

NO_ADMISSION = "1970-01-01T00:00:00.000Z"
# A change with one of these exit codes was refused or not sent, unless it is a saved removal.
NO_EFFECT_CODES = (2, 3, 5)
SAVED_COMMANDS = ("revoke", "remove-zones")
# The most by which two measurements of the wall clock's offset differ.
CLOCK_READ_ERROR_US = 200
# Printed times are truncated to milliseconds.
TIMESTAMP_ERROR_US = 1000
# The most by which an end is enforced early.
EARLY_END_US = 500_000
EFFECTIVE_TIME = re.compile(r"^Acknowledged .* by (\S+Z)\.$", re.MULTILINE)


def read_values(row: Json) -> Json | None:
    """Return the registers in a row of `robot list`, or None if its cell is not the owner."""
    if row["status"] in ("incoming", "departed"):
        return None
    aisle = row.get("zones_until", {}).get("aisle") if "aisle" in row["zones"] else NO_ADMISSION
    status = "active" if row["status"] == "expired" else row["status"]
    return {"status": status, "site": row["site"], "end": row.get("until"), "aisle": aisle}


def convert_time(text: str, event: Event) -> float:
    """Return the wall time `text` on the clock of `event`."""
    return datetime.fromisoformat(text).timestamp() * 1e6 - event.wall_offset_us


def has_no_effect(change: Event) -> bool:
    code, action = change.response["code"], change.request["action"]
    return code in NO_EFFECT_CODES and not (code == 5 and action in SAVED_COMMANDS)


@dataclass(frozen=True)
class Write:
    value: str | None
    start_us: float = -math.inf
    end_us: float = -math.inf
    is_acknowledged: bool = True
    # It names no version, so without an acknowledgement it can apply at any later time.
    is_unconditional: bool = False
    # If it is acknowledged, the trust that it removes has ended by then.
    effective_us: float = -math.inf


def create_write(change: Event, value: str | None) -> Write:
    """P3 bounds the effective time, and so does the time that the command prints."""
    response, effective_us = change.response, float(change.end_us + REVOCATION_BOUND_US)
    printed_times = EFFECTIVE_TIME.findall(response["output"] + response.get("resend_output", ""))
    if printed_times:
        printed_us = convert_time(printed_times[-1], change) + TIMESTAMP_ERROR_US
        effective_us = min(effective_us, printed_us)
    is_unconditional = change.request["action"] in SAVED_COMMANDS
    times = change.start_us, change.end_us
    return Write(value, *times, response["is_acknowledged"], is_unconditional, effective_us)


class Registers:
    def __init__(self, history: History) -> None:
        [self._run] = history["run"]
        self._writes: dict[tuple[str, str], list[Write]] = defaultdict(list)
        for robot, site in self._run.request["sites"].items():
            for name, value in {
                "status": "active",
                "site": site,
                "end": None,
                "aisle": None,
            }.items():
                self._writes[robot, name].append(Write(value))
        for change in history["change"]:
            for name, value in {} if has_no_effect(change) else change.request["values"].items():
                self._writes[change.request["robot"], name].append(create_write(change, value))
        self._deadlines: dict[tuple[str, str, str | None], list[tuple[float, float]]] = {}

    def list_values(self, robot: str, name: str, read: Event) -> set[str | None]:
        """Return the values that `read` may give."""
        writes = self._writes[robot, name]
        finished = [write for write in writes if write.is_acknowledged]
        last_start_us = max(write.start_us for write in finished if write.end_us < read.start_us)
        return {
            write.value
            for write in writes
            if write.start_us <= read.end_us
            and (
                write.end_us >= last_start_us
                or (write.is_unconditional and not write.is_acknowledged)
            )
        }

    def find_first_removal(self, robot: str) -> float:
        """Return the earliest time at which `robot` can have been revoked, or its grant ended."""
        writes = self._writes[robot, "status"]
        times = [write.start_us for write in writes if write.value == "revoked"]
        ends = [write.value for write in self._writes[robot, "end"] if write.value]
        times += [convert_time(end, self._run) - EARLY_END_US for end in ends]
        return min(times, default=math.inf)

    def compute_deadline(self, robot: str, name: str, time_us: int, site: str | None) -> float:
        """Return the latest deadline that the register allows for trust in `site` at `time_us`."""
        if (robot, name, site) not in self._deadlines:
            self._deadlines[robot, name, site] = self._list_deadlines(robot, name, site)
        deadlines = self._deadlines[robot, name, site]
        return max((end for start, end in deadlines if start <= time_us), default=-math.inf)

    def _list_deadlines(self, robot: str, name: str, site: str | None) -> list[tuple[float, float]]:
        """Return each write's start, and the time until which it can explain trust."""

        def compute_limit(write: Write) -> float:
            if name in ("status", "site"):
                return math.inf if write.value in ("active", site) else -math.inf
            if write.value is None:
                return math.inf
            return convert_time(write.value, self._run) + CLOCK_READ_ERROR_US

        writes = self._writes[robot, name]
        deadlines = []
        for write in writes:
            limits = [
                max(later.effective_us, compute_limit(later))
                for later in writes
                if later.is_acknowledged and later.start_us > write.end_us
            ]
            deadlines.append((write.start_us, min([compute_limit(write), *limits])))
        return deadlines
