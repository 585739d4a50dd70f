#!/usr/bin/env python3
"""Rotates keys while attestation.key of three replicas is a read-only bind mount.

The control mounts nothing.
"""

import subprocess
import time
from pathlib import Path

from storage_harness import REPLICA_IDS, get_last_line, poll_until, run_reproduction

MOUNTED_IDS = range(3)


def rotate_keys(cluster):
    for replica_id in REPLICA_IDS:
        result = cluster.initialize_replica(replica_id, check=replica_id not in MOUNTED_IDS)
        if result.returncode:
            return False, f"init replica refuses the key file: {get_last_line(result.stderr)}"
    cluster.start_replicas(REPLICA_IDS)
    time.sleep(3)
    if all(cluster.replicas[replica_id].poll() for replica_id in MOUNTED_IDS):
        return (
            False,
            f"the replicas refuse to start: {get_last_line(Path('replica-0/log').read_text())}",
        )
    cluster.wait_for_ready_count(7)
    cluster.run_command("site", "create", "north", "--zone", "dock")
    print(cluster.run_command("doctor", "replica-0/replica.toml", check=False).stdout)
    exit_code = cluster.run_command(
        "cluster", "rotate-keys", "--reason", "routine", "--yes", check=False
    ).returncode
    poll_until(lambda: cluster.get_ready_count() == 7, 20)
    ready_count = cluster.get_ready_count()
    print(
        *[line for line in Path("replica-0/log").read_text().splitlines() if "ERROR" in line],
        sep="\n",
    )
    cluster.stop_replicas(MOUNTED_IDS)
    cluster.start_replicas(MOUNTED_IDS)
    poll_until(lambda: cluster.get_ready_count() == 7, 10)
    return (
        ready_count < 7,
        f"rotate-keys exits with {exit_code}; {ready_count} of 7 replicas are ready, and "
        f"{cluster.get_ready_count()} after a restart",
    )


def reproduce_bug(cluster, is_control):
    cluster.create_files()
    key_files = (
        []
        if is_control
        else [f"replica-{replica_id}/attestation.key" for replica_id in MOUNTED_IDS]
    )
    try:
        for key_file in key_files:
            subprocess.run(["mount", "--bind", "--read-only", key_file, key_file], check=True)
        return rotate_keys(cluster)
    finally:
        for key_file in key_files:
            subprocess.run(["umount", "--lazy", key_file], check=False)


run_reproduction(reproduce_bug)
