#!/usr/bin/env python3
"""Rotates keys after three replicas have lost their attestation keys. In the control, two have."""

from pathlib import Path

from storage_harness import get_last_line, run_reproduction, wait_until


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    replica_ids = range(2 if is_control else 3)
    cluster.stop_replicas(replica_ids)
    for replica_id in replica_ids:
        Path(f"replica-{replica_id}/attestation.key").unlink()
    cluster.start_replicas(replica_ids)
    wait_until(
        lambda: all(cluster.get_metric(replica_id, "active") == 1 for replica_id in replica_ids),
        "the replicas without keys vote",
    )
    result = cluster.run_command("cluster", "rotate-keys", "--yes", check=False)
    print(get_last_line(result.stderr))
    exit_code = cluster.revoke_robot("robot-1", check=False).returncode
    return exit_code != 0, (
        f"rotate-keys exits with {result.returncode}, and the next revocation with {exit_code}"
    )


run_reproduction(reproduce_bug)
