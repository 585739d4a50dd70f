#!/usr/bin/env python3
"""Usage: successor-backup-repeats-removals.py PATH_TO_QLEASE [--control].

The second and third clusters are both recovered from the first one's backup. The third reinstates
one robot and admits another, and then restores a backup of the second, which has no new removal.
The control recovers the third cluster from a backup of the second.
"""

import shutil

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def recover_cluster(source: Cluster, backup_file: str, name: str) -> Cluster:
    shutil.copy(backup_file, "backup.archive")
    cluster = Cluster(name, "--backup", backup_file, f"--backup-trust-bundle={source.bundle_file}")
    cluster.restore_backup(source, "--assume-no-later-revocations").check_returncode()
    return cluster


def reproduce_bug() -> tuple[bool, str]:
    first_cluster = Cluster("first")
    first_cluster.create_site("dock,lift")
    for robot_id in "amr-1", "amr-2":
        first_cluster.enrol_robot(robot_id)
    first_cluster.revoke_robot("amr-1")
    first_cluster.run_client("backup", "create", "--out=first.archive")
    first_cluster.stop_servers()

    second_cluster = recover_cluster(first_cluster, "first.archive", "second")
    second_cluster.run_client("backup", "create", "--out=second.archive")
    second_cluster.enrol_robot("amr-3")
    second_cluster.run_client("backup", "create", "--out=longer.archive")
    second_cluster.stop_servers()

    if IS_CONTROL:
        cluster = recover_cluster(second_cluster, "second.archive", "third")
    else:
        cluster = recover_cluster(first_cluster, "first.archive", "third")
    cluster.run_client("robot", "reinstate", "amr-1", "--reason=repaired", "--yes")
    cluster.run_client("robot", "admit", "amr-2", "--to-zone=lift", "--yes")

    shutil.copy("longer.archive", "backup.archive")
    result = cluster.restore_backup(second_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    assert result.returncode not in (4, 5), result.stderr
    revoked_ids = [robot["id"] for robot in cluster.read_json("robot", "list", "--status=revoked")]
    return bool(revoked_ids), (
        f"the restore exited with {result.returncode}; "
        f"the revoked robots are {revoked_ids}, expected none"
    )


run_reproduction(reproduce_bug)
