#!/usr/bin/env python3
"""Restores a backup and then a longer one with another robot, and reinstates the second list.
--control restores only the longer backup.
"""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.enrol_robot("amr-2")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster(
        "new", "--backup", "backup.archive", "--backup-trust-bundle", old_cluster.bundle_file
    )
    if not IS_CONTROL:
        cluster.restore_backup(old_cluster, "--unconfirmed-out=first.txt").check_returncode()
    options = ["--trust-bundle", old_cluster.bundle_file, "--unconfirmed-out=second.txt", "--yes"]
    cluster.run_client("backup", "restore", "longer.archive", *options)
    result = cluster.run_client(
        "robot", "reinstate", "--ids-from=second.txt", "--reason=reviewed", "--yes", check=False
    )
    print(result.stdout, result.stderr)
    assert result.returncode not in (4, 5), "the cluster did not answer the reinstatement"
    statuses = cluster.get_robot_statuses()
    return statuses != {"amr-1": "active", "amr-2": "active"}, (
        f"step 4 of the runbook exits with {result.returncode}, and the robots are {statuses}"
    )


run_reproduction(reproduce_bug)
