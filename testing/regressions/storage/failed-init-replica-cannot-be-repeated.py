#!/usr/bin/env python3
"""Runs init replica on three full disks, frees the space and repeats it.

In the control no disk is full.
"""

import contextlib
import subprocess
from pathlib import Path

from storage_harness import REPLICA_IDS, get_last_line, poll_until, run_reproduction

FULL_DISK_IDS = range(3)
DISK_SIZE = 32 << 20


def initialize_cluster(cluster, is_control):
    for replica_id in FULL_DISK_IDS:
        filler_file = Path(f"disk-{replica_id}/filler")
        with contextlib.suppress(OSError):
            filler_file.write_bytes(bytes(0 if is_control else DISK_SIZE))
        result = cluster.initialize_replica(replica_id, check=False)
        print(f"first run: exit code {result.returncode}: {get_last_line(result.stderr)}")
        filler_file.unlink()
    results = [
        cluster.initialize_replica(replica_id, check=replica_id not in FULL_DISK_IDS)
        for replica_id in REPLICA_IDS
    ]
    print(f"second run: exit code {results[0].returncode}: {get_last_line(results[0].stderr)}")
    if any(result.returncode for result in results):
        return False, "the repeated init replica reports its failure"
    cluster.start_replicas(REPLICA_IDS)
    poll_until(lambda: cluster.get_ready_count() == 7, 40)
    status = cluster.get_status()
    print(status["data_loss"] or "")
    return (
        not status["has_quorum"],
        f"the repeated init replica exits with 0 on all replicas; {status['ready_count']} of 7 "
        "become ready",
    )


def reproduce_bug(cluster, is_control):
    cluster.create_files()
    with contextlib.ExitStack() as mounts:
        for replica_id in FULL_DISK_IDS:
            disk = Path(f"disk-{replica_id}")
            disk.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk], check=True
            )
            mounts.callback(subprocess.run, ["umount", "--lazy", disk])
            config_file = Path(f"replica-{replica_id}/replica.toml")
            config_file.write_text(config_file.read_text().replace('"data"', f'"../{disk}/data"'))
        return initialize_cluster(cluster, is_control)


run_reproduction(reproduce_bug)
