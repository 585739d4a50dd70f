#!/usr/bin/env -S python3 -B
"""Publishes a zone without admission once, in Latin-1. The control publishes it in UTF-8."""

import time

from client_fixture import (
    CONSERVATIVE_SPEED_M_S,
    Ros2Robot,
    create_string_writer,
    run_reproduction,
    write_string,
)


def reproduce_bug(cluster):
    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone-input=zone")
    writer = create_string_writer(robot.participant, "zone")
    write_string(writer, b"zone-0")
    robot.wait_for_full_speed()
    write_string(writer, "kühlraum".encode("utf-8" if cluster.is_control else "latin-1"))
    time.sleep(8)
    limit = robot.read_speed_limit()
    return (
        limit > CONSERVATIVE_SPEED_M_S,
        f"the limit is {limit} m/s 8 s after the robot left its admitted zone",
    )


run_reproduction(reproduce_bug)
