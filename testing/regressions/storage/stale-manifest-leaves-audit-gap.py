#!/usr/bin/env python3
"""Replica 0 fetches the audit log from one lagging and two rolled-back peers.

The control rolls none back.
"""

import shutil
import signal
import time

from storage_harness import (
    MINIMUM_LINK_BYTES_PER_S,
    REPLICA_IDS,
    get_last_line,
    poll_until,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster, is_control):
    network = cluster.network
    cluster.start_cluster(robot_count=1000)
    cluster.stop_replicas([4, 5])
    for replica_id in 4, 5:
        shutil.copytree(f"replica-{replica_id}/data", f"copy-{replica_id}")
    cluster.start_replicas([4, 5])
    cluster.wait_for_ready_count(7)
    network.block_links([6], REPLICA_IDS)
    cluster.extend_audit_log(15)
    cluster.revoke_robot("robot-1")

    network.inbound_bytes_per_s[0] = MINIMUM_LINK_BYTES_PER_S
    cluster.replace_disk(0)
    wait_until(lambda: cluster.get_metric(0, "active") == 1, "replica 0 has rejoined")
    cluster.stop_replicas([0], signal.SIGKILL)
    network.inbound_bytes_per_s.clear()

    cluster.stop_replicas([4, 5])
    network.blocked_directions -= {(0, 6), (6, 0)}
    network.block_links([4, 5], [1, 2, 3])
    network.block_links([0], [2, 3])
    if not is_control:
        for replica_id in 4, 5:
            shutil.rmtree(f"replica-{replica_id}/data")
            shutil.move(f"copy-{replica_id}", f"replica-{replica_id}/data")
    cluster.start_replicas([0, 4, 5])
    poll_until(lambda: cluster.get_metric(0, "audit_log_complete") == 1, 15)
    network.unblock_links()
    cluster.wait_for_ready_count(7)
    cluster.stop_replicas([0])
    cluster.start_replicas([0])
    cluster.wait_for_ready_count(7)
    wait_until(
        lambda: cluster.get_metric(0, "audit_log_complete") == 1,
        "replica 0 reports a complete audit log",
    )
    for robot_id in "robot-2", "robot-3":
        cluster.revoke_robot(robot_id)
    time.sleep(10)

    cluster.stop_replicas([0])
    arguments = [
        "--out",
        "offline.archive",
        "--trust-bundle",
        "trust-bundle.toml",
        "--data-dir",
        "replica-0/data",
    ]
    result = cluster.run_command("backup", "create", *arguments, check=False)
    return result.returncode != 0, (
        "replica 0 reports a complete audit log; a backup from its directory exits with "
        f"{result.returncode}: {get_last_line(result.stderr)}"
    )


run_reproduction(reproduce_bug)
