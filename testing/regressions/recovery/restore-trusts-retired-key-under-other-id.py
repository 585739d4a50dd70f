#!/usr/bin/env python3
# expected-failure
"""Restores a backup into a cluster in which a retired key is enrolled under a new ID.
--control enrols it under its old ID.
"""

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("robot", "retire", "amr-1", "--reason=stolen key", "--yes")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.create_site()
    robot_id, key_hash = "amr-1" if IS_CONTROL else "amr-1b", compute_sha256("amr-1")
    cluster.run_client(
        "robot", "enrol", robot_id, "--site=north", "--zone=dock", "--key-hash", key_hash, "--yes"
    )
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        assert robot_id in result.stderr, result.stderr
        return False, "the restore refuses the cluster, and names the robot"
    status = cluster.get_robot_statuses()[robot_id]
    if status == "active":
        cluster.start_gateway()
        cluster.run_client("lease", "fetch", robot_id, "--out=lease")
    return status == "active", f"after the restore, {robot_id} with the retired key is {status}"


run_reproduction(reproduce_bug)
