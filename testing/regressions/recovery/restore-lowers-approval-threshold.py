#!/usr/bin/env python3
"""Usage: restore-lowers-approval-threshold.py PATH_TO_QLEASE [--control].

The control creates the new cluster with threshold 2.
"""

from recovery_harness import IS_CONTROL, Cluster, create_operator_key, run_reproduction


def add_administrator(cluster):
    options = ["--public-key", create_operator_key("eva"), "--role=administrator", "--yes"]
    return cluster.run_client("operator", "add", "eva", *options, check=False).returncode


def reproduce_bug():
    spare_option = f"--admin=spare={create_operator_key('spare')}"
    old_cluster = Cluster("old", spare_option)
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("operator", "set-threshold", "2", "--yes")
    old_exit_code = add_administrator(old_cluster)
    assert old_exit_code != 0, "threshold 2 is not in force"
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new", spare_option, *(["--approval-threshold=2"] if IS_CONTROL else []))
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        assert "threshold" in result.stderr or "approval" in result.stderr, result.stderr
        return False, "the restore refuses a cluster with a lower threshold"
    exit_code = add_administrator(cluster)
    return (
        exit_code == 0,
        f"one administrator alone adds another: exit code {old_exit_code} before the backup, and "
        f"{exit_code} after the restore",
    )


run_reproduction(reproduce_bug)
