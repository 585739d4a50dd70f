#!/usr/bin/env -S python3 -B
"""Publishes a malformed neighbour ID in Latin-1. The control publishes it in UTF-8."""

import time

from client_fixture import CONSERVATIVE_SPEED_M_S, Ros2Robot, run_reproduction


def reproduce_bug(cluster):
    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0", "--neighbour-input=neighbours")
    robot.repeat_string("neighbours", b'{"neighbours":[]}')
    robot.wait_for_full_speed()
    robot.repeated_content = '{"neighbours":["amr-ü"]}'.encode(
        "utf-8" if cluster.is_control else "latin-1"
    )
    for _ in range(400):
        limit = robot.read_speed_limit()
        time.sleep(0.01)
    if (exit_code := robot.process.poll()) is not None:
        error = cluster.read_log("adapter").strip().splitlines()[-1]
        return (
            True,
            f"the adapter exited with {exit_code}, and its last limit is {limit} m/s: {error}",
        )
    return limit > CONSERVATIVE_SPEED_M_S, f"the adapter runs, and the limit is {limit} m/s"


run_reproduction(reproduce_bug)
