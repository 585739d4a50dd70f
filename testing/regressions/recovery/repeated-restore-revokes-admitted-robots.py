#!/usr/bin/env python3
"""Usage: repeated-restore-revokes-admitted-robots.py PATH_TO_QLEASE [--control].

After a restore, one robot is admitted to a zone, one is moved, and its former site is retired. The
same restore is then repeated, as CHANGELOG.md prescribes. The control omits the three changes.
"""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def read_state(cluster: Cluster) -> tuple[dict[str, str], list[str]]:
    statuses = {robot["id"]: robot["status"] for robot in cluster.read_json("robot", "list")}
    return statuses, sorted(site["name"] for site in cluster.read_json("site", "list"))


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site("dock,lift")
    old_cluster.run_client("site", "create", "south", "--zone=dock", "--yes")
    for robot_id in "amr-1", "amr-2":
        old_cluster.enrol_robot(robot_id)
    old_cluster.run_client("robot", "move", "amr-2", "--to-site=south", "--to-zone=dock", "--yes")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    if not IS_CONTROL:
        cluster.run_client("robot", "admit", "amr-1", "--to-zone=lift", "--yes")
        cluster.run_client("robot", "move", "amr-2", "--to-site=north", "--to-zone=dock", "--yes")
        cluster.run_client("site", "retire", "south", "--reason=closed", "--yes")
    expected = read_state(cluster)
    result = cluster.restore_backup(old_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    assert result.returncode not in (4, 5), result.stderr
    actual = read_state(cluster)
    return actual != expected, (
        f"the repeated restore exited with {result.returncode}; "
        f"robots and sites are {actual}, expected {expected}"
    )


run_reproduction(reproduce_bug)
