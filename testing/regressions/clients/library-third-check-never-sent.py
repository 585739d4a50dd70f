#!/usr/bin/env -S python3 -B
"""Checks three admitted neighbours in three consecutive calls of each cycle.

The control spaces the calls.
"""

import math
import time

from client_fixture import LibraryClient, run_reproduction

NEIGHBOUR_IDS = ["amr-2", "amr-3", "amr-4"]
CYCLE_COUNT = 150


def reproduce_bug(cluster):
    client = LibraryClient(cluster.start_agent("amr-1"))
    for robot_id in NEIGHBOUR_IDS:
        cluster.start_agent(robot_id)
    trusted_counts = dict.fromkeys(NEIGHBOUR_IDS, 0)
    for _ in range(CYCLE_COUNT):
        for robot_id in NEIGHBOUR_IDS:
            trusted_counts[robot_id] += client.get_speed_limit(robot_id) == math.inf
            if cluster.is_control:
                time.sleep(0.02)
        time.sleep(0.1)
    return min(
        trusted_counts.values()
    ) < 0.9 * CYCLE_COUNT, f"trusted in {CYCLE_COUNT} cycles: {trusted_counts}"


run_reproduction(reproduce_bug)
