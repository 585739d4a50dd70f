#!/usr/bin/env python3
"""Restores a longer backup after its retirement was repeated, and the ID was given to a new robot.

--control makes the retirement before the first backup.
"""

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    retirement = ("robot", "retire", "amr-1", "--reason=scrapped", "--yes")
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    if IS_CONTROL:
        old_cluster.run_client(*retirement)
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    if not IS_CONTROL:
        old_cluster.run_client(*retirement)
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster(
        "new", "--backup", "backup.archive", "--backup-trust-bundle", old_cluster.bundle_file
    )
    cluster.restore_backup(old_cluster, "--unconfirmed-out=first.txt").check_returncode()
    if not IS_CONTROL:
        cluster.run_client(*retirement)
    cluster.run_client("robot", "release", "amr-1", "--reason=replacement", "--yes")
    key_option = f"--key-hash={compute_sha256('successor')}"
    cluster.run_client(
        "robot", "enrol", "amr-1", "--site=north", "--zone=dock", key_option, "--yes"
    )
    options = ["--trust-bundle", old_cluster.bundle_file, "--unconfirmed-out=second.txt", "--yes"]
    result = cluster.run_client("backup", "restore", "longer.archive", *options, check=False)
    print(result.stdout, result.stderr)
    status = cluster.get_robot_statuses()["amr-1"]
    return status == "retired", (
        f"the restore exited with {result.returncode}; the successor is {status}; "
        f"the output names it: {'amr-1' in result.stdout + result.stderr}"
    )


run_reproduction(reproduce_bug)
