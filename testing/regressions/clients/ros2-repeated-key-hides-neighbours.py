#!/usr/bin/env -S python3 -B
"""Publishes an unidentified neighbour, followed by a second `neighbours` key with an empty list.

The control omits the second key.
"""

from client_fixture import (
    CONSERVATIVE_SPEED_M_S,
    Cluster,
    Ros2Robot,
    poll_until,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0", "--neighbour-input=neighbours")
    robot.repeat_string("neighbours", b'{"neighbours":[null]}')
    wait_until(lambda: "untrusted_neighbour" in cluster.read_log("adapter"), "the first check")
    wait_until(lambda: robot.read_speed_limit() == CONSERVATIVE_SPEED_M_S, "the limit")
    if not cluster.is_control:
        robot.repeated_content = b'{"neighbours":[null],"neighbours":[]}'
    is_lifted = bool(poll_until(lambda: robot.read_speed_limit() > CONSERVATIVE_SPEED_M_S, 20))
    return is_lifted, f"the limit beside an unidentified robot is {robot.speed_limit} m/s"


run_reproduction(reproduce_bug)
