"""Follows the log through one `qlease robot watch`, because each command costs seven handshakes."""

import json
import logging
import math
import subprocess
import threading
import time
from dataclasses import dataclass, field
from typing import Any

from qlease_vda5050.registry import Vehicle, parse_vehicle

RESTART_DELAY_S = 1

# The command prints a line every 0.5 s.
HEARTBEAT_TIMEOUT_S = 3

# The time that the command has to read new decisions. It reports revocations earlier.
LOG_READ_TIMEOUT_S = 30

Report = list[dict[str, Any]] | dict[str, Any]

logger = logging.getLogger(__name__)


@dataclass
class Changes:
    """What has happened in the registry since a subscriber's previous call."""

    # The newest record of each robot that a decision has named, by robot ID.
    robots: dict[str, dict[str, Any]] = field(default_factory=dict)
    # The robots of bulk changes, whose records are not read, and the vehicles of their new labels.
    bulk_robot_ids: set[str] = field(default_factory=set)
    bulk_vehicles: set[Vehicle] = field(default_factory=set)
    # Those that entered the site, or were created without a site.
    bulk_site_robot_ids: set[str] = field(default_factory=set)
    # Whether a bulk change may have given the site a revoked robot.
    may_add_revoked: bool = False
    # Whether a bulk change may have retired, released or blocked an ID, or moved it elsewhere.
    may_remove_robots: bool = False
    # Whether other robots may have changed, which will never be reported.
    has_gap: bool = False
    # Whether other robots may have changed, whose report is overdue.
    is_overdue: bool = False
    # The monotonic time of the latest gap. Every later change is reported.
    gap_time: float = math.inf

    def add_report(self, report: Report) -> None:
        """Add a list of records, or the summary of a bulk change."""
        if isinstance(report, list):
            self.robots.update((robot["id"], robot) for robot in report)
        elif "revoked" in report:
            self.add_report(report["revoked"])
        else:
            self.add_report(report["records"])
            self.bulk_robot_ids.update(report["robot_ids"])
            self.bulk_site_robot_ids.update(report["site_robot_ids"])
            self.bulk_vehicles.update(filter(None, map(parse_vehicle, report["labels"])))
            self.may_add_revoked |= report["may_add_revoked"]
            self.may_remove_robots |= report["may_remove_robots"]


class RegistryWatcher:
    """Collects changes for each subscriber. Its methods are thread-safe."""

    def __init__(self, program: str, site: str, subscribers: list[str]) -> None:
        self._command = [program, "robot", "watch", f"--site={site}"]
        self._lock = threading.Lock()
        self._changes = {subscriber: Changes() for subscriber in subscribers}
        self._deadline = time.monotonic() + HEARTBEAT_TIMEOUT_S
        self._read_deadline = math.inf
        self._gap_time = math.inf

    def take_changes(self, subscriber: str) -> Changes:
        with self._lock:
            changes, self._changes[subscriber] = self._changes[subscriber], Changes()
            changes.is_overdue = time.monotonic() >= min(self._deadline, self._read_deadline)
            changes.gap_time = self._gap_time
            return changes

    def run_forever(self) -> None:
        while True:
            try:
                logger.warning("qlease robot watch exited with %d", self._run_command())
            except OSError as error:
                logger.warning("cannot run qlease robot watch: %s", error)
            self._publish_report([], has_gap=True, timeout_s=0)
            time.sleep(RESTART_DELAY_S)

    def _run_command(self) -> int:
        # The command exits at its next line once this process no longer holds the pipe.
        with subprocess.Popen(self._command, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            for index, line in enumerate(process.stdout):
                if not line.endswith(b"\n"):
                    break
                self._publish_report(json.loads(line), has_gap=index == 0)
        return process.returncode

    def _publish_report(
        self, report: Report | str | None, *, has_gap: bool, timeout_s: float = HEARTBEAT_TIMEOUT_S
    ) -> None:
        """Apply one output line. None announces new decisions, and a string is a heartbeat."""
        now = time.monotonic()
        with self._lock:
            self._deadline = now + timeout_s
            if has_gap:
                self._gap_time = now
            if report is None:
                self._read_deadline = now + LOG_READ_TIMEOUT_S
            elif isinstance(report, list) or "robot_ids" in report:
                self._read_deadline = math.inf
            for changes in self._changes.values():
                changes.has_gap |= has_gap
                if isinstance(report, list | dict):
                    changes.add_report(report)
