#!/usr/bin/env python3
"""Usage: repeated-restore-writes-empty-list.py PATH_TO_QLEASE [--control].

The control restores once.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    for index in range(3):
        old_cluster.enrol_robot(f"amr-{index}")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster, list_file = Cluster("new"), Path("unconfirmed.txt")
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out", list_file)
    result.check_returncode()
    if not IS_CONTROL:
        # The command refuses an existing file, so the operator deletes it.
        print(cluster.restore_backup(old_cluster, "--unconfirmed-out", list_file).stderr)
        list_file.unlink()
        result = cluster.restore_backup(old_cluster, "--unconfirmed-out", list_file)
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        return False, "the repeated restore is refused"
    revoked_ids = {
        robot_id for robot_id, status in cluster.get_robot_statuses().items() if status == "revoked"
    }
    assert len(revoked_ids) == 3, revoked_ids
    listed_ids = revoked_ids.intersection(list_file.read_text().split())
    return (
        listed_ids != revoked_ids,
        f"the restore exits with 0 and lists {len(listed_ids)} of the 3 robots that are revoked "
        "until confirmed",
    )


run_reproduction(reproduce_bug)
