#!/usr/bin/env python3
"""Usage: recover-rejects-backup-before-replacement.py PATH_TO_QLEASE [--control].

The control makes the backup after the replacement.
"""

import json
import os

from recovery_harness import IS_CONTROL, Fleet, run_reproduction


def reproduce_bug():
    fleet = Fleet()
    fleet.enrol_robot("amr-1")
    if not IS_CONTROL:
        fleet.run_client("backup", "create", "--out=nightly.archive")
    fleet.replace_replica(7, "fleet/trust-bundle.toml")
    if IS_CONTROL:
        fleet.run_client("backup", "create", "--out=nightly.archive")
    fleet.revoke_robot("amr-1")
    fleet.delete_data_directories([4, 5, 6, 7])
    exit_code = fleet.run_playbook(
        "recover.yml",
        "--extra-vars=qlease_assume_no_later_revocations=true",
        "-e",
        json.dumps({"qlease_backup_files": [os.path.abspath("nightly.archive")]}),
    )
    statuses = fleet.get_robot_statuses()
    return exit_code != 0 or statuses != {"amr-1": "revoked"}, (
        f"with a valid backup and three intact disks, recover.yml exits with {exit_code} and "
        f"restores {statuses}. {fleet.describe_first_failure()}"
    )


run_reproduction(reproduce_bug)
