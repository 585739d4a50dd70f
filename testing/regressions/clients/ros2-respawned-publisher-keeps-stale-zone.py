#!/usr/bin/env -S python3 -B
"""Kills the zone's publisher, and starts one that has no zone to publish.

The control starts none.
"""

import sys
import time
from pathlib import Path

from client_fixture import CONSERVATIVE_SPEED_M_S, Ros2Robot, poll_until, run_reproduction

PUBLISHER_SOURCE = """
import sys, time
sys.path.insert(0, sys.argv[1])
from client_fixture import create_participant, create_string_writer, write_string
domain, participant = create_participant()
writer = create_string_writer(participant, "zone")
for zone in sys.argv[2:]:
    write_string(writer, zone.encode())
time.sleep(600)
"""


def reproduce_bug(cluster):
    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone-input=zone")
    command = [sys.executable, "-c", PUBLISHER_SOURCE, Path(__file__).resolve().parent]
    publisher = cluster.start_process("publisher", *command, "zone-0")
    robot.wait_for_full_speed()
    publisher.kill()
    killed_at = time.monotonic()
    if not cluster.is_control:
        time.sleep(1)
        cluster.start_process("publisher", *command)
    # DDS removes a killed participant after its lease duration of 10 s.
    is_limited = poll_until(lambda: robot.read_speed_limit() <= CONSERVATIVE_SPEED_M_S, 30)
    return (
        not is_limited,
        f"the limit is {robot.speed_limit} m/s {time.monotonic() - killed_at:.1f} s after the "
        "zone's only source was killed",
    )


run_reproduction(reproduce_bug)
