#!/usr/bin/env python3
"""Follows the runbook for a missing attestation key on three replicas. The control does so on two."""

from pathlib import Path

from storage_harness import get_last_line, poll_until, run_reproduction, wait_until


def count_key_files(replica_id):
    return len(list(Path(f"replica-{replica_id}").glob("attestation.key*")))


def reproduce_bug(cluster, is_control):
    replica_ids = range(2 if is_control else 3)
    cluster.start_cluster()
    for replica_id in replica_ids:
        wait_until(lambda index=replica_id: count_key_files(index) == 2, "the next key exists")
        cluster.stop_replicas([replica_id])
        Path(f"replica-{replica_id}/attestation.key").unlink()
        cluster.start_replicas([replica_id])
        wait_until(
            lambda index=replica_id: cluster.get_metric(index, "active") == 1, "the replica votes"
        )
    cluster.revoke_robot("robot-1", "--timeout", 30)
    cluster.run_command("backup", "create", "--out", "before.archive", "--timeout", 30)

    result = cluster.run_command("cluster", "rotate-keys", "--yes", check=False)
    print(f"rotate-keys exits with {result.returncode}: {get_last_line(result.stderr)}")
    if poll_until(lambda: cluster.get_robot_status("robot-1") == "revoked", 15):
        return False, "the cluster answers reads after rotate-keys"
    cluster.stop_replicas(range(7))
    cluster.start_replicas(range(7))
    revocation = cluster.revoke_robot("robot-2", check=False)
    backup = cluster.run_command("backup", "create", "--out", "after.archive", check=False)
    print(cluster.run_command("status", "--timeout", 3, check=False).stdout)
    return revocation.returncode != 0, (
        "reads fail after rotate-keys; after a restart of all replicas, revoke exits with "
        f"{revocation.returncode} and backup create with {backup.returncode}"
    )


run_reproduction(reproduce_bug)
