#!/usr/bin/env -S python3 -B
"""Pauses the adapter of a standing robot, publishes one command, and resumes the adapter 5 s later.

The control does not pause it. Only what the drive receives after those 5 s counts.
"""

import signal
import time

from client_fixture import Cluster, Ros2Robot, poll_until, run_reproduction, wait_until

COMMAND_AGE_S = 5
# A stall can extend a pause beyond the DDS lease of 10 s, which discards the command.
ROUND_COUNT = 3


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Twist, Vector3, create_topic

    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0")
    participant = robot.participant
    writer = DataWriter(participant, create_topic(participant, "cmd_vel", Twist), QOS)
    reader = DataReader(participant, create_topic(participant, "cmd_vel_limited", Twist), QOS)

    def take_speeds() -> list[float]:
        return [sample.linear.x for sample in reader.take() if isinstance(sample, Twist)]

    def is_stop_forwarded() -> bool:
        writer.write(Twist())
        return take_speeds() == [0]

    for _ in range(ROUND_COUNT):
        robot.wait_for_full_speed()
        wait_until(is_stop_forwarded, "a forwarded command")
        if not cluster.is_control:
            robot.process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        writer.write(Twist(Vector3(1.5)))
        time.sleep(COMMAND_AGE_S)
        take_speeds()
        robot.process.send_signal(signal.SIGCONT)
        if speed_m_s := poll_until(lambda: max(take_speeds(), default=0), 4, 0.002):
            return True, f"the drive got {speed_m_s} m/s, {COMMAND_AGE_S} s after the last command"
    return False, "the drive got no expired command"


run_reproduction(reproduce_bug)
