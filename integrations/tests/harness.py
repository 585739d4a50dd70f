"""Runs `qlease dev`, and agents with library clients, for tests, examples and benchmarks.

It builds on the processes of testing/system, but needs no namespaces and thus no root.
"""

import json
import os
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import TypeVar

import qlease

sys.path.append(str(Path(__file__).resolve().parents[2] / "testing"))

from system.harness import QLEASE as QLEASE
from system.harness import REPOSITORY as REPOSITORY
from system.harness import Process as Process
from system.harness import assertions, run_command
from system.harness.cluster import TARGET_DIRECTORY as TARGET_DIRECTORY

C_BUILD_DIRECTORY = TARGET_DIRECTORY / "cmake"
SITE = "north"

Value = TypeVar("Value")


def read_boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wait_until(get_value: Callable[[], Value | None], timeout_s: float = 60) -> Value:
    """Return the first true result of `get_value`."""
    return assertions.wait_until(get_value, repr(get_value), timeout_s, interval_s=0.005)


@dataclass
class Agent:
    robot_id: str
    socket_path: Path
    program: Process
    client: qlease.Client


class Workspace(ExitStack):
    """A directory and the programs started in it, which stop on exit."""

    def __init__(self, directory: Path, operator_config: Path) -> None:
        super().__init__()
        self.directory = directory
        self.environment = {**os.environ, "QLEASE_CONFIG": str(operator_config)}

    _unique_numbers = count()

    def start_program(self, *command: object) -> Process:
        name = f"{Path(str(command[0])).name}-{next(self._unique_numbers)}"
        program = Process(self.directory / f"{name}.log", command)
        program.environment = self.environment
        program.start_process()
        self.callback(program.kill_process)
        self.callback(program.stop_process)
        return program

    def run_qlease(self, *arguments: object) -> str:
        return run_command(QLEASE, *arguments, environment=self.environment).stdout

    def read_agent_json(self, command: str, robot_id: str) -> dict[str, object]:
        config_path = self.directory / robot_id / "agent.toml"
        return dict(
            json.loads(self.run_qlease("agent", command, "--config", config_path, "--output=json"))
        )

    def enrol_robot(self, *labels: str) -> str:
        """Create an agent directory, enrol its robot for zone 0, and return the robot's ID."""
        robot_id = f"agent-{next(self._unique_numbers)}"
        self.run_qlease(
            "agent",
            "init",
            robot_id,
            f"--dir={self.directory / robot_id}",
            f"--site={SITE}",
            "--listen=127.0.0.1:0",
        )
        key_hash = self.read_agent_json("enrolment", robot_id)["key_hash"]
        options = [f"--site={SITE}", "--zone=zone-0", f"--key-hash={key_hash}", "--yes"]
        self.run_qlease(
            "robot", "enrol", robot_id, *options, *(f"--label={label}" for label in labels)
        )
        return robot_id

    def start_adapter(self, socket_path: Path, *options: str) -> Process:
        program = Path(sys.executable).with_name("qlease-ros2")
        return self.start_program(
            program, f"--agent-socket={socket_path}", "--max-speed=2", *options
        )

    def revoke_robot(self, robot_id: str) -> None:
        self.run_qlease("robot", "revoke", robot_id, "--reason=test", "--yes")

    def start_agent(self, robot_id: str | None = None) -> Agent:
        """Start the agent of `robot_id`, or of a new robot, and wait for its lease."""
        robot_id = robot_id or self.enrol_robot()
        socket_path = self.directory / robot_id / "agent.sock"
        program = self.start_program(
            QLEASE, "agent", "run", "--config", socket_path.with_name("agent.toml")
        )

        def connect_client() -> qlease.Client | None:
            with suppress(qlease.AgentUnavailableError):
                return qlease.Client(socket_path)
            return None

        client = wait_until(connect_client)
        wait_until(lambda: client.get_motion().is_normal)
        return Agent(robot_id, socket_path, program, client)


def check_scan(
    agent: Agent, x: float, detections: Sequence[qlease.Detection] = (), y: float = 0
) -> qlease.DetectionResult:
    """Check a scan that a robot at rest in zone 0 takes now."""
    pose = qlease.Pose("floor-1", x, y, yaw=0, vx=0, vy=0, sigma_m=0.03)
    return agent.client.check_detections(pose, detections, int(read_boot_time() * 1e6), "zone-0")


def establish_trust(first: Agent, second: Agent) -> None:
    first.client.begin_contact(second.robot_id)
    second.client.begin_contact(first.robot_id)
    wait_until(lambda: first.client.check_peer(second.robot_id, 0))
    wait_until(lambda: second.client.check_peer(first.robot_id, 0))


@contextmanager
def run_cluster(directory: Path) -> Iterator[Path]:
    """Run `qlease dev` in `directory`, and yield its operator configuration."""
    operator_config = directory / "cluster/operator.toml"
    with Workspace(directory, operator_config) as workspace:
        workspace.start_program(
            QLEASE, "dev", "--data-dir", operator_config.parent, "--robots=30", "--neighbours=10"
        )
        wait_until(operator_config.exists)
        yield operator_config
