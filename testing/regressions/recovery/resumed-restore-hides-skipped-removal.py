#!/usr/bin/env python3
"""Usage: resumed-restore-hides-skipped-removal.py PATH_TO_QLEASE [--control].

A longer backup revokes an ID that the new cluster has released and enrolled again. Its restore fails
because the directory of --unconfirmed-out is read-only, and is run again. The control has no failed run.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_command, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.revoke_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.restore_backup(old_cluster, "--unconfirmed-out=first.txt").check_returncode()
    for command in "retire", "release":
        cluster.run_client("robot", command, "amr-1", "--reason=reinstalled", "--yes")
    key_option = f"--key-hash={compute_sha256('reinstalled')}"
    cluster.run_client("robot", "enrol", "amr-1", "--site=north", key_option, "--yes")

    Path("longer.archive").replace("backup.archive")
    if not IS_CONTROL:
        Path("read-only").mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", "read-only")
        result = cluster.restore_backup(old_cluster, "--unconfirmed-out=read-only/second.txt")
        run_command("umount", "read-only")
        print(result.stdout, result.stderr)
        assert result.returncode not in (0, 3), result.stderr
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=second.txt")
    print(result.stdout, result.stderr)
    assert result.returncode in (0, 3), result.stderr
    return result.returncode != 3, (
        f"the only complete restore of the longer backup exited with {result.returncode}, "
        f"expected 3; amr-1 is {cluster.get_robot_statuses().get('amr-1')}"
    )


run_reproduction(reproduce_bug)
