#!/usr/bin/env python3
# expected-failure
"""Restores a backup from three data directories. The control makes it from the running cluster."""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    options = []
    if not IS_CONTROL:
        old_cluster.stop_servers()
        directories = [old_cluster.get_data_directory(index) for index in range(7)]
        report = old_cluster.read_json(
            "backup", "create", "--out=seven.archive", "--data-dir", *directories
        )
        assert report["exported_at"], "the backup from seven directories has no time"
        options = ["--data-dir", *directories[:3]]
    old_cluster.run_client("backup", "create", "--out=backup.archive", *options)
    old_cluster.stop_servers()
    result = Cluster("new").restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    assert result.returncode == 0, result.stderr
    return "the backup ends at" not in result.stderr, result.stderr


run_reproduction(reproduce_bug)
