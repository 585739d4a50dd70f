"""The drive commands that `qlease-ros2` forwards, across its own stalls."""

import itertools
import math
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from qlease_ros2.messages import Twist, Vector3

from .harness import assert_holds, wait_until
from .harness.ros2 import CONSERVATIVE_SPEED_M_S, Ros2Robot, take_messages
from .ros2_fixtures import StartRobot, start_robot

__all__ = ["start_robot"]

DIRECT, UNCLAMPED, DRIVE = "cmd_vel", "cmd_vel_unclamped", "cmd_vel_limited"


class CommandTopics:
    """Publishers on `topics` whose commands are known to reach the drive."""

    def __init__(self, robot: Ros2Robot, *topics: str) -> None:
        self.writers = {topic: robot.create_writer(topic, Twist) for topic in topics}
        self.readers = {topic: robot.create_reader(topic, Twist) for topic in (DIRECT, DRIVE)}
        robot.wait_for_limit(math.inf)
        for index, topic in enumerate(topics, 1):
            self.forward_speed(topic, index / 10)

    def publish_speed(self, topic: str, speed_m_s: float, clock_lag_ns: int = 0) -> None:
        self.writers[topic].write(Twist(Vector3(speed_m_s)), time.time_ns() - clock_lag_ns)

    def take_speeds(self, topic: str = DRIVE) -> list[float]:
        return [command.linear.x for command in take_messages(self.readers[topic])]

    def forward_speed(self, topic: str, speed_m_s: float) -> None:
        def is_forwarded() -> bool:
            self.publish_speed(topic, speed_m_s)
            return speed_m_s in self.take_speeds()

        wait_until(is_forwarded, f"the drive gets {speed_m_s} m/s from {topic}")

    def record_speeds(self, topic: str, duration_s: float) -> list[float]:
        """Returns the speeds since the last take, once `duration_s` more have passed."""
        time.sleep(duration_s)
        return self.take_speeds(topic)


@contextmanager
def pause_adapter(robot: Ros2Robot, duration_s: float) -> Iterator[None]:
    """Keeps the adapter stopped during the block, and for `duration_s` after it."""
    robot.adapter.pause_process()
    os.waitpid(robot.adapter.popen.pid, os.WUNTRACED)
    yield
    time.sleep(duration_s)
    robot.adapter.resume_process()


@pytest.mark.parametrize("is_paused", [False, True])
def test_lower_limit_does_not_undo_a_stop(start_robot: StartRobot, is_paused: bool) -> None:
    robot = start_robot("--zone=dock", "--cmd-vel-timeout=60")
    commands = CommandTopics(robot, DIRECT, UNCLAMPED)
    commands.forward_speed(UNCLAMPED, 1.5)
    commands.record_speeds(DIRECT, 0.3)
    if is_paused:
        with pause_adapter(robot, 0.05):
            commands.publish_speed(UNCLAMPED, 0)
            commands.publish_speed(DIRECT, 0)
        wait_until(lambda: 0 in commands.take_speeds(), "the drive gets the stop")
    else:
        commands.forward_speed(DIRECT, 0)
    robot.agent.kill_process()
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
    speeds = commands.record_speeds(DIRECT, 1)
    assert not any(speeds[speeds.index(0) :]), speeds


@pytest.mark.parametrize("clock_lag_ns", [0, 200_000_000])
def test_stop_on_either_topic_is_the_last_command(
    start_robot: StartRobot, clock_lag_ns: int
) -> None:
    robot = start_robot("--zone=dock", "--cmd-vel-timeout=60")
    commands = CommandTopics(robot, DIRECT, UNCLAMPED)
    for first, second in list(itertools.permutations([DIRECT, UNCLAMPED])) * 3:
        with pause_adapter(robot, 0.1):
            commands.publish_speed(first, 0.25)
            commands.publish_speed(second, 0, clock_lag_ns)
        speeds = wait_until(lambda: (b := commands.take_speeds()) * (0 in b), "the stop arrives")
        speeds += commands.record_speeds(DRIVE, 0.3)
        assert speeds[-1] == 0, speeds


def test_command_that_waited_through_a_stall_is_not_forwarded(start_robot: StartRobot) -> None:
    robot = start_robot("--zone=dock")
    commands = CommandTopics(robot, DIRECT)
    for _ in range(3):
        commands.forward_speed(DIRECT, 0)
        with pause_adapter(robot, 5):
            commands.record_speeds(DRIVE, 0.2)
            commands.publish_speed(DIRECT, 1.5)
        assert_holds(lambda: not any(commands.take_speeds()), "the drive gets only zero", 4)


def test_commands_flow_again_between_short_stalls(start_robot: StartRobot) -> None:
    robot = start_robot("--zone=dock")
    commands = CommandTopics(robot, DIRECT)

    def send_after_stall(duration_s: float) -> list[float]:
        with pause_adapter(robot, duration_s):
            speeds = []
        for _ in range(2):
            commands.publish_speed(DIRECT, 0.2)
            speeds += commands.record_speeds(DRIVE, 0.04)
        return speeds

    # A stall of the test can let the adapter drain, which hides the fault in that round.
    for _ in range(8):
        commands.forward_speed(DIRECT, 0.2)
        send_after_stall(0.7)
        batches = list(filter(None, [send_after_stall(0.25) for _ in range(10)][5:]))
        assert len(batches) < 4 or any(map(any, batches))


def test_commands_of_another_type_do_not_prevent_the_stop(start_robot: StartRobot) -> None:
    robot = start_robot("--zone=dock", "--cmd-vel-timeout=3")
    commands = CommandTopics(robot, DIRECT)
    robot.start_source(DIRECT, "stamped").wait_for_log("forwarded")
    commands.forward_speed(DIRECT, 1.5)
    robot.agent.kill_process()
    wait_until(lambda: commands.take_speeds()[-1:] == [0], "the drive gets zero", 10)


def test_adapter_sleeps_without_a_command_publisher(start_robot: StartRobot) -> None:
    robot = start_robot("--zone=dock")
    robot.wait_for_limit(math.inf)
    process_id, runnable_count = robot.adapter.popen.pid, 0
    for _ in range(500):
        status = Path(f"/proc/{process_id}/task/{process_id}/stat").read_text()
        runnable_count += status.rpartition(")")[2].split()[0] == "R"
        time.sleep(0.01)
    assert runnable_count <= 450
