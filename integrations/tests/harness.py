"""Runs `qlease dev`, agents and other programs on loopback for tests and benchmarks."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import TypeVar

import qlease

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
QLEASE = Path(os.environ.get("QLEASE_PROGRAM", TARGET_DIRECTORY / "release/qlease"))
C_BUILD_DIRECTORY = TARGET_DIRECTORY / "cmake"
SITE = "north"

Value = TypeVar("Value")


def read_boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wait_until(get_value: Callable[[], Value | None], timeout_s: float = 60) -> Value:
    """Return the first true result of `get_value`."""
    deadline = read_boot_time() + timeout_s
    while not (value := get_value()):
        assert read_boot_time() < deadline, f"condition is {value!r} after {timeout_s} s"
        time.sleep(0.005)
    return value


@dataclass
class Program:
    process: subprocess.Popen[bytes]
    log_path: Path

    def read_last_line(self) -> str:
        return ["", *self.log_path.read_text().split("\n")][-2]

    def stop_process(self) -> None:
        self.process.send_signal(signal.SIGCONT)
        self.process.terminate()
        try:
            self.process.wait(20)
        finally:
            self.process.kill()


@dataclass
class Agent:
    robot_id: str
    socket_path: Path
    program: Program
    client: qlease.Client


class Workspace(ExitStack):
    """A directory and the programs started in it, which stop on exit."""

    def __init__(self, directory: Path, operator_config: Path) -> None:
        super().__init__()
        self.directory = directory
        self.environment = {**os.environ, "QLEASE_CONFIG": str(operator_config)}

    _unique_numbers = count()

    def start_program(self, *command: object) -> Program:
        log_path = self.directory / f"{Path(str(command[0])).name}-{next(self._unique_numbers)}.log"
        with log_path.open("wb") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, env=self.environment
            )
        program = Program(process, log_path)
        self.callback(program.stop_process)
        return program

    def run_qlease(self, *arguments: object) -> str:
        return subprocess.check_output(
            [QLEASE, *map(str, arguments)], env=self.environment, text=True
        )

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

    def start_adapter(self, socket_path: Path, *options: str) -> Program:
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
