#!/usr/bin/env -S python3 -B
"""Publishes a limit, and then a higher one from a second source on the same `--limit-input`.

In the control, each source has its own topic.
"""

import math

from client_fixture import Cluster, Ros2Robot, poll_until, run_reproduction, wait_until

LOW_LIMIT_M_S, HIGH_LIMIT_M_S = 0.5, 1.5


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from qlease_ros2.messages import QOS, Header, SpeedLimit, Time, create_topic

    options = [
        "--limit-input=a",
        "--limit-input=b",
        f"--state-file={cluster.directory}/limits.json",
    ]
    robot = Ros2Robot(cluster.start_agent("amr-1"), *options)
    writers = [
        DataWriter(robot.participant, create_topic(robot.participant, topic, SpeedLimit), QOS)
        for topic in ("a", "b" if cluster.is_control else "a")
    ]
    robot.wait_for_full_speed()

    def publish_limit(index: int, limit: float) -> float:
        writers[index].write(SpeedLimit(Header(Time(), "map"), False, limit))
        return float(robot.read_speed_limit())

    wait_until(lambda: publish_limit(1, HIGH_LIMIT_M_S) == HIGH_LIMIT_M_S, "the high limit")
    wait_until(lambda: publish_limit(0, LOW_LIMIT_M_S) == LOW_LIMIT_M_S, "the low limit")
    if poll_until(lambda: publish_limit(1, HIGH_LIMIT_M_S) > LOW_LIMIT_M_S, 2):
        return True, f"the second source raised the limit of {LOW_LIMIT_M_S} m/s"
    del writers[0]
    wait_until(lambda: robot.read_speed_limit() == HIGH_LIMIT_M_S, "the remaining source's limit")
    wait_until(lambda: publish_limit(0, 0.0) == math.inf, "the end of the limit")
    return False, "the lowest limit of the existing sources applied"


run_reproduction(reproduce_bug)
