#!/usr/bin/env -S python3 -B
"""Gives the adapter of an observe-only robot a silent neighbour input, and then kills the agent.

In the control, the input publishes.
"""

import math

from client_fixture import (
    CONSERVATIVE_SPEED_M_S,
    Cluster,
    Ros2Robot,
    poll_until,
    run_reproduction,
)

TIMEOUT_S = 40


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent = cluster.start_agent("amr-1", "--observe-only")
    robot = Ros2Robot(agent, "--zone=zone-0", "--neighbour-input=front")
    if cluster.is_control:
        robot.repeat_string("front", b"[]")
    if not poll_until(lambda: robot.read_speed_limit() == math.inf, TIMEOUT_S):
        return True, f"the observe-only robot is limited to {robot.read_speed_limit()} m/s"
    agent.kill_process()
    if not poll_until(lambda: robot.read_speed_limit() == CONSERVATIVE_SPEED_M_S, TIMEOUT_S):
        return True, "the robot has no limit although its agent is dead"
    return False, "the robot is limited only without its agent"


run_reproduction(reproduce_bug)
