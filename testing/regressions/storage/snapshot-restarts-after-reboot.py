#!/usr/bin/env python3
"""Stops a replica for 65 s in the middle of its state download. The control stops it for 2 s."""

import signal
import time
from pathlib import Path

from storage_harness import run_reproduction, wait_until

LINK_BYTES_PER_S = 20_000_000 // 8


def reproduce_bug(cluster, is_control):
    cluster.start_cluster(robot_count=100_000)
    byte_counts = cluster.network.inbound_byte_counts
    cluster.network.inbound_bytes_per_s[0] = LINK_BYTES_PER_S

    def measure_download():
        byte_counts[0] = 0
        wait_until(lambda: cluster.get_metric(0, "height"), "replica 0 has the state")
        return byte_counts[0]

    cluster.replace_disk(0)
    state_size = measure_download()
    cluster.replace_disk(0)
    byte_counts[0] = 0
    wait_until(lambda: byte_counts[0] > 0.7 * state_size, "replica 0 has 70% of the state")
    cluster.stop_replicas([0], signal.SIGKILL)
    first_size = byte_counts[0]
    cluster.revoke_robot("robot-1")
    time.sleep(2 if is_control else 65)
    cluster.start_replicas([0])
    second_size = measure_download()
    print(
        *[line for line in Path("replica-0/log").read_text().splitlines() if "snapshot" in line],
        sep="\n",
    )
    return second_size > 0.9 * state_size, (
        f"of a state of {state_size / 1e6:.1f} MB, the replica fetched {first_size / 1e6:.1f} MB "
        f"before its restart and {second_size / 1e6:.1f} MB after it"
    )


run_reproduction(reproduce_bug)
