"""Drive four robots around a loop, revoke one of them, and plot their speeds.

The cluster, the agents and the adapters are real processes on loopback. This program is each
robot's planner, sensors and drive: it always asks for full speed, and moves at the speed that
comes back on cmd_vel. It starts the processes through integrations/tests/harness.py.

Usage: PYTHONPATH=integrations/tests python moving_robots.py PLOT_FILE
"""

import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from harness import Workspace, run_cluster, wait_until
from matplotlib.figure import Figure
from qlease_ros2.discovery import create_domain
from qlease_ros2.endpoints import Subscription
from qlease_ros2.messages import QOS, String, Twist, Vector3, create_topic

LOOP_LENGTH_M = 18.0
PLANNED_SPEED_M_S = 1.5
NEIGHBOUR_RANGE_M = 1.0
APPROACH_RANGE_M = 5.0
CYCLE_TIME_S = 0.05
REVOCATION_TIME_S = 4.0
DURATION_S = 22.0
FIRST_DOMAIN_ID = 80


@dataclass
class Sample:
    time_s: float
    speed_m_s: float
    neighbour_ids: list[str]


class Robot:
    """A robot with its own agent, adapter and DDS domain."""

    def __init__(self, workspace: Workspace, index: int, position_m: float, direction: int) -> None:
        agent, domain_id = workspace.start_agent(), FIRST_DOMAIN_ID + index
        options = ["--zone=zone-0", "--neighbour-input=neighbours", f"--domain-id={domain_id}"]
        workspace.start_adapter(agent.socket_path, *options)
        self.robot_id, self.position_m, self.speed_m_s = agent.robot_id, position_m, 0.0
        self.samples: list[Sample] = []
        self._direction = direction
        self._neighbour_ids: list[str] = []
        self._domain = create_domain(domain_id, workspace.environment)
        node = DomainParticipant(domain_id)
        self._sensors = DataWriter(node, create_topic(node, "neighbours", String), QOS)
        self._planner = DataWriter(node, create_topic(node, "cmd_vel_unclamped", Twist), QOS)
        self._drive = Subscription(node, "cmd_vel", Twist, [QOS])

    def exchange_messages(self, robots: list["Robot"]) -> None:
        def list_ids(range_m: float) -> list[str]:
            return [
                other.robot_id
                for other in robots
                if other is not self
                and (other.position_m - self.position_m + range_m) % LOOP_LENGTH_M < 2 * range_m
            ]

        self._neighbour_ids = list_ids(NEIGHBOUR_RANGE_M)
        sensed = {"neighbours": self._neighbour_ids, "approaching": list_ids(APPROACH_RANGE_M)}
        self._sensors.write(String(json.dumps(sensed)))
        self._planner.write(Twist(Vector3(x=PLANNED_SPEED_M_S)))
        for command in self._drive.take_batches()[0]:
            self.speed_m_s = command.linear.x if isinstance(command, Twist) else 0.0

    def advance_position(self, time_s: float) -> None:
        elapsed_s = time_s - self.samples[-1].time_s if self.samples else 0.0
        self.position_m += self._direction * self.speed_m_s * elapsed_s
        self.samples.append(Sample(time_s, self.speed_m_s, self._neighbour_ids))


def run_robots(workspace: Workspace, duration_s: float) -> tuple[list[Robot], float]:
    """Return the robots, and when the revocation of the first was acknowledged."""
    workspace.environment["ROS_LOCALHOST_ONLY"] = "1"
    starts = [(3.0, -1), (0.0, 1), (6.0, 1), (12.0, 1)]
    robots = [Robot(workspace, index, *start) for index, start in enumerate(starts)]

    def exchange_messages() -> bool:
        for robot in robots:
            robot.exchange_messages(robots)
        return all(robot.speed_m_s == PLANNED_SPEED_M_S for robot in robots)

    def revoke_first_robot() -> float:
        time.sleep(REVOCATION_TIME_S)
        workspace.revoke_robot(robots[0].robot_id)
        return time.monotonic() - start_time

    wait_until(exchange_messages)
    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        revocation = executor.submit(revoke_first_robot)
        while (time_s := time.monotonic() - start_time) < duration_s:
            exchange_messages()
            for robot in robots:
                robot.advance_position(time_s)
            time.sleep(CYCLE_TIME_S)
        return robots, revocation.result()


def plot_speeds(robots: list[Robot], revoked_at_s: float, path: Path) -> None:
    figure = Figure(figsize=(8, 5), layout="constrained")
    for index, robot in enumerate(robots):
        axes = figure.add_subplot(len(robots), 1, index + 1)
        times = [sample.time_s for sample in robot.samples]
        is_near = [robots[0].robot_id in sample.neighbour_ids for sample in robot.samples]
        axes.plot(times, [sample.speed_m_s for sample in robot.samples], label="speed on cmd_vel")
        axes.fill_between(
            times, 0, 1.7, where=is_near, color="0.88", label="robot 1 is a neighbour"
        )
        axes.axvline(revoked_at_s, color="tab:red", linestyle="--", label="revocation acknowledged")
        axes.set(xlim=(0, times[-1]), ylim=(0, 1.7), yticks=[0.3, 1.5], xlabel="time (s)")
        axes.set_ylabel(f"robot {index + 1}\n(m/s)")
        axes.label_outer()
    figure.suptitle("After robot 1 is revoked, the others slow down only beside it")
    figure.legend(*axes.get_legend_handles_labels(), loc="outside lower center", ncols=3)
    figure.savefig(path)


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory)) as operator_config,
        Workspace(Path(directory), operator_config) as workspace,
    ):
        plot_speeds(*run_robots(workspace, DURATION_S), Path(sys.argv[1]))


if __name__ == "__main__":
    main()
