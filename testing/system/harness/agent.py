"""Robots' agents."""

import collections
import json
import socket
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event
from typing import Any

from .assertions import wait_until
from .process import Process


class Agent(Process):
    """The agent whose files are in `directory`."""

    def __init__(self, log_file: Path, program: Path, directory: Path, robot_id: str) -> None:
        self.robot_id, self.directory = robot_id, directory
        self.config_file = directory / "agent.toml"
        self.socket_path = directory / "agent.sock"
        self.state_directory = directory / "state"
        super().__init__(log_file, [program, "run", "--config", self.config_file])
        self.connection: socket.socket | None = None

    def send_request(self, method: str, **fields: object) -> dict[str, Any]:
        """Returns the response, or {} if the agent is unreachable.

        Requests share one connection, as those of a planner do, until `close_connection`.
        """
        try:
            if self.connection is None:
                self.connection = socket.socket(socket.AF_UNIX)
                self.connection.settimeout(10)
                self.stream = self.connection.makefile()
                self.connection.connect(str(self.socket_path))
                self.greeting: dict[str, Any] = json.loads(self.stream.readline())
            self.connection.sendall(json.dumps({"method": method, **fields}).encode() + b"\n")
            return dict(json.loads(self.stream.readline()))
        except (OSError, ValueError):
            self.close_connection()
            return {}

    def close_connection(self) -> None:
        if self.connection is not None:
            self.stream.close()
            self.connection.close()
            self.connection = None

    def start_process(self) -> None:
        self.close_connection()
        super().start_process()

    def get_status(self) -> dict[str, Any]:
        return self.send_request("get_status")

    def has_lease(self) -> bool:
        return self.send_request("get_motion").get("mode") == "normal"

    def wait_for_lease(self, timeout_s: float = 60) -> None:
        wait_until(self.has_lease, f"{self.robot_id} has a lease", timeout_s)

    def get_site(self) -> str | None:
        """Returns the site in which the robot has a lease."""
        status = self.get_status()
        has_lease = status and status["motion"]["mode"] == "normal"
        return str(status["setup"]["site"]) if has_lease else None

    def wait_for_site(self, site: str) -> None:
        wait_until(lambda: self.get_site() == site, f"{self.robot_id} has a lease in {site}", 90)

    def check_surroundings(
        self, neighbours: Sequence[str] = (), approaching: Sequence[str] = (), zone: str = "dock"
    ) -> dict[str, Any]:
        return self.send_request(
            "check_surroundings", zone=zone, neighbours=neighbours, approaching=approaching
        )

    def get_limit_reason(self, neighbours: Sequence[str] = (), zone: str = "dock") -> str | None:
        """Returns why the robot is slowed among the robots `neighbours`, or None at full speed."""
        response = self.check_surroundings(neighbours, zone=zone)
        if response.get("type") != "surroundings":
            return f"unexpected response {response}"
        if response["speed_limit_m_s"] is None:
            return None
        return str(response.get("reason") or response["untrusted"][0]["reason"])

    def has_full_speed(self, neighbours: Sequence[str] = (), zone: str = "dock") -> bool:
        return self.get_limit_reason(neighbours, zone) is None


def measure_limits(agents: Sequence[Agent], duration_s: float) -> tuple[float, str]:
    """Returns the longest total time for which one of the mutual neighbours `agents` is slowed
    within `duration_s`, and a description.
    """
    durations: dict[str, float] = collections.defaultdict(float)
    reasons: collections.Counter[str] = collections.Counter()
    start_time = previous_time = time.monotonic()
    while previous_time < start_time + duration_s:
        time.sleep(0.02)
        now = time.monotonic()
        for agent in agents:
            neighbours = [other.robot_id for other in agents if other is not agent]
            if reason := agent.get_limit_reason(neighbours):
                durations[agent.robot_id] += now - previous_time
                reasons[reason] += 1
        previous_time = now
    longest_s = max(durations.values(), default=0)
    return longest_s, (
        f"{len(durations)} of {len(agents)} robots limited, for up to {longest_s:.2f} s; "
        f"samples by reason: {dict(reasons)}"
    )


def wait_for_full_speed(agents: Sequence[Agent], duration_s: float = 1) -> None:
    """Waits until the mutual neighbours `agents` all keep their full speed for `duration_s`."""
    wait_until(lambda: not measure_limits(agents, duration_s)[0], "all robots have full speed")


@contextmanager
def assert_full_speed(agents: Sequence[Agent]) -> Iterator[None]:
    """Asserts that none of the mutual neighbours `agents` is slowed during the block."""
    has_ended = Event()

    def watch_agents() -> None:
        while not has_ended.is_set():
            limited_s, description = measure_limits(agents, 1)
            assert limited_s == 0, description

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(watch_agents)
        try:
            yield
        finally:
            has_ended.set()
        result.result()
