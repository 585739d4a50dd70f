#!/usr/bin/env python3

"""Usage: sibling-backup-keeps-removed-zone.py PATH_TO_QLEASE [--control].

The first cluster admits a robot to a zone and removes it again. The second is recovered from all of
that. The third is recovered from an earlier backup, imports an export from before the removal, and
restores a backup of the second. The control omits the earlier backup, so the import enrols the robot.
"""

import shutil
from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def restore_backup(cluster: Cluster, source: Cluster, backup_file: str) -> None:
    shutil.copy(backup_file, "backup.archive")
    result = cluster.restore_backup(source, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    result.check_returncode()


def reproduce_bug() -> tuple[bool, str]:
    first_cluster = Cluster("first")
    first_cluster.create_site("dock,lift")
    first_cluster.enrol_robot("amr-1")
    first_cluster.run_client("backup", "create", "--out=shorter.archive")
    first_cluster.run_client("robot", "admit", "amr-1", "--to-zone=lift", "--yes")
    Path("robots.csv").write_text(first_cluster.run_client("robot", "export").stdout)
    first_cluster.run_client(
        "robot", "remove-zones", "amr-1", "--from-zone=lift", "--reason=brakes", "--yes"
    )
    first_cluster.run_client("backup", "create", "--out=longer.archive")
    first_cluster.stop_servers()

    second_cluster = Cluster("second")
    restore_backup(second_cluster, first_cluster, "longer.archive")
    second_cluster.run_client("backup", "create", "--out=second.archive")
    second_cluster.stop_servers()

    cluster = Cluster("third")
    if IS_CONTROL:
        cluster.create_site("dock,lift")
    else:
        restore_backup(cluster, first_cluster, "shorter.archive")
    cluster.run_client("robot", "import", "robots.csv", "--update", "--reason=inventory", "--yes")
    restore_backup(cluster, second_cluster, "second.archive")
    (robot,) = cluster.read_json("robot", "list")
    return robot["status"] == "active" and "lift" in robot["zones"], (
        f"amr-1 is {robot['status']} with the zones {robot['zones']}, expected revoked"
    )


run_reproduction(reproduce_bug)
