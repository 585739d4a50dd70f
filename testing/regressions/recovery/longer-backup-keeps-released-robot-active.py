#!/usr/bin/env python3
"""Restores a backup, and then a longer one in which a robot was retired and its ID released.
--control does not release the ID.
"""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.run_client("robot", "retire", "amr-1", "--reason=stolen", "--yes")
    if not IS_CONTROL:
        old_cluster.run_client("robot", "release", "amr-1", "--reason=replacement", "--yes")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster(
        "new", "--backup", "backup.archive", "--backup-trust-bundle", old_cluster.bundle_file
    )
    cluster.restore_backup(old_cluster, "--unconfirmed-out=first.txt").check_returncode()
    cluster.run_client("robot", "reinstate", "--ids-from=first.txt", "--reason=reviewed", "--yes")
    options = ["--trust-bundle", old_cluster.bundle_file, "--unconfirmed-out=second.txt", "--yes"]
    result = cluster.run_client("backup", "restore", "longer.archive", *options, check=False)
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        assert "amr-1" in result.stderr, result.stderr
        return False, "the restore refuses the cluster, and names the robot"
    status = cluster.get_robot_statuses().get("amr-1")
    if status == "active":
        cluster.start_gateway()
        cluster.run_client("lease", "fetch", "amr-1", "--out=lease")
    return status == "active", f"after the longer backup, amr-1 with its retired key is {status}"


run_reproduction(reproduce_bug)
