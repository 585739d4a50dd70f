#!/usr/bin/env -S python3 -B
"""Counts the bytes that north's VDA 5050 bridge receives after a label change of south's robots.

The control changes one robot. The result depends on bytes only, because delays vary with the load.
"""

from bridge_harness import count_bridge_bytes, import_vehicles, start_bridge
from gateway_harness import Cluster, poll_until, run_reproduction

ROBOT_COUNT, CHANGE_COUNT = 2000, 3
# 16 s of an uplink of 0.5 Mbit/s.
BYTE_COUNT_MAX = 1_000_000


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(1)
    cluster.submit_change("robot", "revoke", "robot-0")
    import_vehicles(cluster, ROBOT_COUNT)
    start_bridge(cluster)
    initial_bytes = count_bridge_bytes()
    selection = "v-0" if is_control else "--site=south"
    # The bridge's child may start to follow the log only after the first change.
    for index in range(CHANGE_COUNT):
        cluster.submit_change("robot", "label", selection, f"--set=firmware={index}")
        if poll_until(lambda: count_bridge_bytes() - initial_bytes > BYTE_COUNT_MAX, 8):
            break
    byte_count = count_bridge_bytes() - initial_bytes
    return byte_count > BYTE_COUNT_MAX, f"the bridge has received {byte_count} bytes"


run_reproduction(reproduce_bug)
