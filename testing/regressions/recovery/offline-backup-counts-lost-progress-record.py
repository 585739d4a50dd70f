#!/usr/bin/env python3
"""Backs up three directories. The only one with a revocation loses it and its progress.marks.

--control keeps progress.marks.
"""

import os

from recovery_harness import IS_CONTROL, Cluster, kill_process, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    cluster = Cluster("old")
    cluster.create_site()
    cluster.enrol_robot("amr-1")
    for index in (5, 6):
        kill_process(cluster.replicas[index])
    directories = [cluster.get_data_directory(index) for index in (0, 5, 6)]
    commit_file = max(directories[0].glob("commits-*.log"))
    previous_size = commit_file.stat().st_size
    cluster.revoke_robot("amr-1")
    cluster.stop_servers()
    os.truncate(commit_file, previous_size)
    if not IS_CONTROL:
        (directories[0] / "progress.marks").unlink()
    report = cluster.read_json(
        "backup", "create", "--out=backup.archive", "--data-dir", *directories
    )
    return report["is_complete"], f"{report['completeness']} {report['directories']}"


run_reproduction(reproduce_bug)
