#!/usr/bin/env python3
"""Flips one bit in a different old audit entry on each of three replicas, and reads the log.

The control flips none.
"""

import time
from pathlib import Path

from storage_harness import get_last_line, run_reproduction

DAMAGED_IDS = range(3)


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    offsets = {}
    for replica_id in DAMAGED_IDS:
        cluster.revoke_robot(f"robot-{replica_id + 1}")
        audit_log = max(Path(f"replica-{replica_id}/data").glob("audit-*.log"))
        offsets[audit_log] = audit_log.stat().st_size - 100
    for audit_log, offset in ({} if is_control else offsets).items():
        with audit_log.open("r+b") as file:
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 1]))
    cluster.revoke_robot("robot-4")
    time.sleep(10)
    print(f"{cluster.get_ready_count()} of 7 replicas are ready before the read")
    read_exit_code = cluster.run_command("audit", "list", check=False).returncode
    time.sleep(3)
    ended_ids = [
        replica_id for replica_id, process in cluster.replicas.items() if process.poll() is not None
    ]
    for replica_id in ended_ids:
        print(get_last_line(Path(f"replica-{replica_id}/log").read_text()))
    exit_code = cluster.revoke_robot("robot-5", check=False).returncode
    return (
        exit_code != 0,
        f"audit list exits with {read_exit_code} and ends {len(ended_ids)} replica processes; the "
        f"next revocation exits with {exit_code}",
    )


run_reproduction(reproduce_bug)
