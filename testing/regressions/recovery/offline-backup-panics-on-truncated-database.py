#!/usr/bin/env python3
"""Usage: offline-backup-panics-on-truncated-database.py PATH_TO_QLEASE [--control].

The control truncates no file.
"""

import json
import os

from recovery_harness import IS_CONTROL, Cluster, run_qlease, run_reproduction


def reproduce_bug():
    cluster = Cluster("old")
    cluster.create_site()
    cluster.enrol_robot("amr-1")
    cluster.revoke_robot("amr-1")
    cluster.stop_servers()
    directories = [cluster.get_data_directory(index) for index in range(4)]
    database_file = directories[0] / "state.redb"
    original_size = database_file.stat().st_size
    sizes = [original_size] if IS_CONTROL else [original_size - 4096, original_size // 2, 4096, 100]
    failures = []
    for size in sizes:
        os.truncate(database_file, size)
        options = [
            f"--out={size}.archive",
            "--output=json",
            "--trust-bundle",
            cluster.bundle_file,
            "--data-dir",
            *directories,
        ]
        result = run_qlease("backup", "create", *options, check=False)
        print(
            f"{size} of {original_size} bytes: exit code {result.returncode} {result.stderr[:400]}"
        )
        if result.returncode != 0 or not json.loads(result.stdout)["is_complete"]:
            failures.append(f"exit code {result.returncode} at {size} bytes")
    return (
        bool(failures),
        f"with three intact directories of four, {len(failures)} of {len(sizes)} backups failed: "
        f"{failures}",
    )


run_reproduction(reproduce_bug)
