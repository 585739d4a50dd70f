#!/usr/bin/env python3
# expected-failure
"""Restores a backup from data directories. The control makes it from the running cluster."""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    options = []
    if not IS_CONTROL:
        old_cluster.stop_servers()
        options = ["--data-dir", *map(old_cluster.get_data_directory, range(7))]
    old_cluster.run_client("backup", "create", "--out=backup.archive", *options)
    old_cluster.stop_servers()
    result = Cluster("new").restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    assert result.returncode == 0, result.stderr
    return "the backup ends at" not in result.stderr, result.stderr


run_reproduction(reproduce_bug)
