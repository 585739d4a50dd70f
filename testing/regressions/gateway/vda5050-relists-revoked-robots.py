#!/usr/bin/env -S python3 -B
"""Revokes robots of south in bulk and then one of north, whose bridge has 0.5 Mbit/s.

North already has 500 revoked robots, or one in the control. The result depends on the bytes that
the bridge receives, because delays vary with the load.
"""

import time
from pathlib import Path

from bridge_harness import (
    BRIDGE_UPLINK_IP,
    count_bridge_bytes,
    import_vehicles,
    is_bridge_idle,
    start_bridge,
)
from gateway_harness import Cluster, limit_uplink, run_reproduction, run_shell, wait_until

REVOKED_COUNT, BULK_COUNT, ATTEMPT_COUNT_MAX = 500, 1000, 5
# The log entries need about half of this, and lists of north's revoked robots over twice as much.
BYTE_COUNT_MAX = 400_000


def count_revocation_bytes(cluster: Cluster, index: int) -> int:
    initial_bytes, robot_id = count_bridge_bytes(), f"robot-{REVOKED_COUNT + index}"
    bulk_ids = [f"v-{index * BULK_COUNT + offset}" for offset in range(BULK_COUNT)]
    limit_uplink(500)
    run_shell(
        f"tc filter add dev lo parent 1: protocol ip u32 match ip src {BRIDGE_UPLINK_IP} flowid 1:1"
    )
    # This entry takes seconds to read.
    cluster.submit_change("robot", "label", *bulk_ids, "--set=firmware=faulty")
    cluster.submit_change("robot", "revoke", *bulk_ids)
    cluster.submit_change("robot", "revoke", robot_id)
    start_time = time.monotonic()
    wait_until(
        lambda: (
            f"{robot_id} is revoked" in Path("bridge.log").read_text()
            or count_bridge_bytes() - initial_bytes > BYTE_COUNT_MAX
        ),
        "the report of the revocation",
        120,
    )
    delay_s = time.monotonic() - start_time
    run_shell("tc qdisc del dev lo root")
    wait_until(is_bridge_idle, "the end of the bridge's reads", 120)
    byte_count = count_bridge_bytes() - initial_bytes
    print(f"waited for {delay_s:.1f} s, {byte_count} bytes", flush=True)
    return byte_count


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(REVOKED_COUNT + ATTEMPT_COUNT_MAX)
    revoked_ids = [f"robot-{index}" for index in range(1 if is_control else REVOKED_COUNT)]
    cluster.submit_change("robot", "revoke", *revoked_ids)
    import_vehicles(cluster, BULK_COUNT * ATTEMPT_COUNT_MAX)
    start_bridge(cluster)
    # A stall of the machine makes the bridge list robots in one attempt. The bug does so in all.
    for index in range(ATTEMPT_COUNT_MAX):
        if (byte_count := count_revocation_bytes(cluster, index)) <= BYTE_COUNT_MAX:
            break
    return byte_count > BYTE_COUNT_MAX, f"the bridge has received {byte_count} bytes"


run_reproduction(reproduce_bug)
