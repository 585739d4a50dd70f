"""The history file: gzip-compressed JSON lines, the only link from recorder to checker."""

import gzip
import json
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FORMAT_VERSION = 1
# A preemption between two clock reads would falsify their offset, so slower reads are repeated.
MAX_CLOCK_READ_US = 100

Json = dict[str, Any]


@dataclass
class Event:
    """A request and its response, or a fault. Times are CLOCK_BOOTTIME on the recorder's host.

    A request's interval contains the whole call. A fault is in force throughout its interval.
    """

    kind: str
    start_us: int
    end_us: int
    wall_offset_us: int
    request: Json
    response: Json


History = defaultdict[str, list[Event]]
"""Events by kind, in order of `end_us`."""


def read_clock_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def measure_wall_offset_us() -> int:
    """Return the wall clock minus CLOCK_BOOTTIME."""
    while True:
        before_us, wall_us = read_clock_us(), time.time_ns() // 1000
        if read_clock_us() - before_us <= MAX_CLOCK_READ_US:
            return wall_us - before_us


class HistoryWriter:
    """Appends events from any thread."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._file = gzip.open(path, "wt", compresslevel=1)  # noqa: SIM115
        self._file.write(json.dumps({"format_version": FORMAT_VERSION}) + "\n")

    def record_event(self, kind: str, start_us: int, request: Json, response: Json) -> None:
        """Append an event that ends now."""
        event = Event(kind, start_us, read_clock_us(), measure_wall_offset_us(), request, response)
        line = json.dumps(vars(event), separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_history(path: Path) -> History:
    with gzip.open(path, "rt") as file:
        header = json.loads(file.readline())
        if header != {"format_version": FORMAT_VERSION}:
            raise ValueError(f"{path} starts with {header}, expected version {FORMAT_VERSION}")
        events = [Event(**json.loads(line)) for line in file]
    history: History = defaultdict(list)
    for event in sorted(events, key=lambda event: event.end_us):
        history[event.kind].append(event)
    return history
