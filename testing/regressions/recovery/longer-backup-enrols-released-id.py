#!/usr/bin/env python3
"""Restores a longer backup after the new cluster has retired two robots and released their IDs.

The longer backup has a new key for amr-2. --control does not release the IDs.
"""

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    robot_ids = ("amr-1", "amr-2")
    old_cluster = Cluster("old")
    old_cluster.create_site()
    for robot_id in robot_ids:
        old_cluster.enrol_robot(robot_id)
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    key_option = f"--key-hash={compute_sha256('new key')}"
    old_cluster.run_client("robot", "rotate-key", "amr-2", key_option, "--reason=repair", "--yes")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster(
        "new", "--backup", "backup.archive", "--backup-trust-bundle", old_cluster.bundle_file
    )
    cluster.restore_backup(old_cluster, "--unconfirmed-out=first.txt").check_returncode()
    cluster.run_client("robot", "retire", *robot_ids, "--reason=stolen", "--yes")
    if not IS_CONTROL:
        cluster.run_client("robot", "release", *robot_ids, "--reason=replacement", "--yes")
    options = ["--trust-bundle", old_cluster.bundle_file, "--assume-no-later-revocations", "--yes"]
    result = cluster.run_client("backup", "restore", "longer.archive", *options, check=False)
    print(result.stdout, result.stderr)
    assert result.returncode in (0, 3), f"exit code is {result.returncode}, expected 0 or 3"
    status = cluster.get_robot_statuses().get("amr-2")
    return (
        status == "active" or result.returncode != 0,
        f"the restore exited with {result.returncode}; the retired amr-2 is {status}",
    )


run_reproduction(reproduce_bug)
