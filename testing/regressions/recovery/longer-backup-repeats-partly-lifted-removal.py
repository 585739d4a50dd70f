#!/usr/bin/env python3
"""Usage: longer-backup-repeats-partly-lifted-removal.py PATH_TO_QLEASE [--control].

After a restore, a revoked robot is reinstated, and a retired ID is given to a new robot. The same key
then applies a longer backup, which has lifted those two removals from other robots. In the control,
it has lifted nothing.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    for index in range(1, 6):
        old_cluster.enrol_robot(f"amr-{index}")
    old_cluster.revoke_robot("amr-1", "amr-2", "amr-3", "amr-4")
    old_cluster.run_client("robot", "retire", "amr-3", "amr-4", "--reason=scrapped", "--yes")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    if not IS_CONTROL:
        old_cluster.run_client("robot", "reinstate", "amr-2", "--reason=repaired", "--yes")
        old_cluster.run_client("robot", "release", "amr-4", "--reason=replaced", "--yes")
    old_cluster.revoke_robot("amr-5")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    cluster.run_client("robot", "reinstate", "amr-1", "--reason=repaired", "--yes")
    cluster.run_client("robot", "release", "amr-3", "--reason=replaced", "--yes")
    key_option = f"--key-hash={compute_sha256('replacement')}"
    cluster.run_client("robot", "enrol", "amr-3", "--site=north", key_option, "--yes")

    Path("longer.archive").replace("backup.archive")
    result = cluster.restore_backup(old_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    assert result.returncode not in (4, 5), result.stderr
    robots = cluster.read_json("robot", "list", "amr-1", "amr-3", "amr-5")
    actual, expected = [robot["status"] for robot in robots], ["active", "active", "revoked"]
    return actual != expected, (
        f"the restore exited with {result.returncode}; "
        f"amr-1, amr-3 and amr-5 are {actual}, expected {expected}"
    )


run_reproduction(reproduce_bug)
