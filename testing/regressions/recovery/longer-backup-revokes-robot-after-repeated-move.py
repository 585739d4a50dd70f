#!/usr/bin/env python3
"""Usage: longer-backup-revokes-robot-after-repeated-move.py PATH_TO_QLEASE [--control].

After the first backup, `robot move` adds a zone to a robot. The new cluster repeats that, and admits the
robot to a third zone. The longer backup is then applied. The control adds the zone with `robot admit`.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    addition = ["robot", "move", "amr-1", "--to-site=north", "--to-zone=dock,aisle", "--yes"]
    if IS_CONTROL:
        addition = ["robot", "admit", "amr-1", "--to-zone=aisle", "--yes"]
    old_cluster = Cluster("old")
    old_cluster.create_site("dock,aisle,yard")
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.run_client(*addition)
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    cluster.run_client(*addition)
    cluster.run_client("robot", "admit", "amr-1", "--to-zone=yard", "--yes")

    Path("longer.archive").replace("backup.archive")
    result = cluster.restore_backup(old_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    result.check_returncode()
    status = cluster.read_json("robot", "list", "amr-1")[0]["status"]
    return status != "active", f"amr-1 is {status}, expected active"


run_reproduction(reproduce_bug)
