#!/usr/bin/env -S python3 -B
"""Pauses the adapter for 0.7 s, and then repeatedly for 0.25 s, while a planner commands 0.2 m/s.

The control omits the long pause. Only the second half of the short pauses counts.
"""

import signal
import time

from client_fixture import Cluster, Ros2Robot, run_reproduction, wait_until

LONG_PAUSE_S, SHORT_PAUSE_S, COMMAND_INTERVAL_S = 0.7, 0.25, 0.04
SHORT_PAUSE_COUNT = 10
# A stall of this script can let the adapter run for 0.2 s, which ends the bug.
ROUND_COUNT = 8


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Twist, Vector3, create_topic

    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0")
    participant = robot.participant
    writer = DataWriter(participant, create_topic(participant, "cmd_vel", Twist), QOS)
    reader = DataReader(participant, create_topic(participant, "cmd_vel_limited", Twist), QOS)

    def send_command() -> list[float]:
        """Return the speeds that the drive has received since the previous call."""
        writer.write(Twist(Vector3(0.2)))
        time.sleep(COMMAND_INTERVAL_S)
        return [sample.linear.x for sample in reader.take() if isinstance(sample, Twist)]

    def pause_adapter(duration_s: float) -> list[float]:
        robot.process.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        robot.process.send_signal(signal.SIGCONT)
        return send_command() + send_command()

    for _ in range(ROUND_COUNT):
        wait_until(lambda: any(send_command()), "a forwarded command")
        if not cluster.is_control:
            pause_adapter(LONG_PAUSE_S)
        batches = [pause_adapter(SHORT_PAUSE_S) for _ in range(SHORT_PAUSE_COUNT)]
        batches = [batch for batch in batches[SHORT_PAUSE_COUNT // 2 :] if batch]
        if len(batches) >= 4 and not any(map(any, batches)):
            return True, "the drive still got only zero 3 s after the long pause"
    return False, "the drive got the new commands"


run_reproduction(reproduce_bug)
