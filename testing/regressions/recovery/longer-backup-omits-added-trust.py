#!/usr/bin/env python3
# expected-failure
"""Restores a backup with a revoked robot, and then a longer one that has reinstated it.

--control restores only the longer backup.
"""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.revoke_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.run_client("robot", "reinstate", "amr-1", "--reason=inspected", "--yes")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    if not IS_CONTROL:
        cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    options = ["--trust-bundle", old_cluster.bundle_file, "--assume-no-later-revocations", "--yes"]
    result = cluster.run_client("backup", "restore", "longer.archive", *options)
    status = cluster.get_robot_statuses()["amr-1"]
    assert status == "active" or "robot amr-1 has another status" in result.stderr, result.stderr
    return status != "active", f"amr-1 is active in the longer backup, and {status} in the cluster"


run_reproduction(reproduce_bug)
