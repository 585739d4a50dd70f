"""Follows the log through one `qlease robot watch`, because each command costs seven handshakes."""

import json
import logging
import subprocess
import threading
import time
from dataclasses import dataclass, field
from typing import Any

RESTART_DELAY_S = 1

# The command prints a line every 0.5 s.
HEARTBEAT_TIMEOUT_S = 3

# The time that the command has to read the robots of new decisions.
LOG_READ_TIMEOUT_S = 0.5

logger = logging.getLogger(__name__)


@dataclass
class Changes:
    """What has happened in the registry since a subscriber's previous call."""

    # The newest record of each robot that a decision has named, by robot ID.
    robots: dict[str, dict[str, Any]] = field(default_factory=dict)
    # Whether other robots may have changed, which will never be reported.
    has_gap: bool = False
    # Whether other robots may have changed, whose report is overdue.
    is_overdue: bool = False


class RegistryWatcher:
    """Collects changes for each subscriber. Its methods are thread-safe."""

    def __init__(self, program: str, subscribers: list[str]) -> None:
        self._command = [program, "robot", "watch"]
        self._lock = threading.Lock()
        self._changes = {subscriber: Changes() for subscriber in subscribers}
        self._deadline = time.monotonic() + HEARTBEAT_TIMEOUT_S

    def take_changes(self, subscriber: str) -> Changes:
        with self._lock:
            changes, self._changes[subscriber] = self._changes[subscriber], Changes()
            changes.is_overdue = time.monotonic() >= self._deadline
            return changes

    def run_forever(self) -> None:
        while True:
            try:
                logger.warning("qlease robot watch exited with %d", self._run_command())
            except OSError as error:
                logger.warning("cannot run qlease robot watch: %s", error)
            self._publish_changes([], has_gap=True, timeout_s=0)
            time.sleep(RESTART_DELAY_S)

    def _run_command(self) -> int:
        # The command exits at its next line once this process no longer holds the pipe.
        with subprocess.Popen(self._command, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            for index, line in enumerate(process.stdout):
                if not line.endswith(b"\n"):
                    break
                robots = json.loads(line)
                timeout_s = LOG_READ_TIMEOUT_S if robots is None else HEARTBEAT_TIMEOUT_S
                self._publish_changes(robots or [], has_gap=index == 0, timeout_s=timeout_s)
        return process.returncode

    def _publish_changes(
        self, robots: list[dict[str, Any]], *, has_gap: bool, timeout_s: float
    ) -> None:
        with self._lock:
            self._deadline = time.monotonic() + timeout_s
            for changes in self._changes.values():
                changes.robots.update((robot["id"], robot) for robot in robots)
                changes.has_gap |= has_gap
