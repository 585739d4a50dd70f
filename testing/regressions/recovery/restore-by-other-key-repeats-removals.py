#!/usr/bin/env python3
"""Usage: restore-by-other-key-repeats-removals.py PATH_TO_QLEASE [--control].

After a restore, a revoked robot is reinstated, and a retired ID is given to a new robot. Another
administrator then applies a longer backup. In the control, the first administrator applies it.
"""

from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    Cluster,
    compute_sha256,
    create_operator_key,
    run_reproduction,
)


def reproduce_bug() -> tuple[bool, str]:
    second_administrator = f"--admin=second={create_operator_key('second')}"
    old_cluster = Cluster("old", second_administrator)
    old_cluster.create_site()
    for robot_id in "amr-1", "amr-2", "amr-3":
        old_cluster.enrol_robot(robot_id)
    old_cluster.revoke_robot("amr-1")
    old_cluster.run_client("robot", "retire", "amr-2", "--reason=scrapped", "--yes")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.revoke_robot("amr-3")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new", second_administrator)
    cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    cluster.run_client("robot", "reinstate", "amr-1", "--reason=repaired", "--yes")
    cluster.run_client("robot", "release", "amr-2", "--reason=replaced", "--yes")
    key_option = f"--key-hash={compute_sha256('replacement')}"
    cluster.run_client("robot", "enrol", "amr-2", "--site=north", key_option, "--yes")

    Path("longer.archive").replace("backup.archive")
    if not IS_CONTROL:
        settings = cluster.config_file.read_text()
        cluster.config_file.write_text(settings.replace("../admin/", "../second/"))
    result = cluster.restore_backup(old_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    assert result.returncode not in (4, 5), result.stderr
    statuses = [robot["status"] for robot in cluster.read_json("robot", "list", "amr-1", "amr-2")]
    return statuses != ["active", "active"], (
        f"the restore exited with {result.returncode}; "
        f"amr-1 and amr-2 are {statuses}, expected both active"
    )


run_reproduction(reproduce_bug)
