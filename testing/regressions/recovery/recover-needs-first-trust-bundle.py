#!/usr/bin/env python3
"""Usage: recover-needs-first-trust-bundle.py PATH_TO_QLEASE. Only a backup of an earlier epoch survives."""

import json
import shutil

from recovery_harness import Fleet, run_reproduction, wait_until


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    fleet.enrol_robot("amr-1")
    fleet.run_client("backup", "create", "--out=nightly.archive")
    shutil.copy("fleet/trust-bundle.toml", "first-bundle.toml")
    wait_until(
        lambda: fleet.run_client("cluster", "rotate-keys", "--yes", check=False).returncode == 0,
        "the key rotation",
    )
    fleet.run_client("cluster", "export-bundle", "--out=fleet/trust-bundle.toml")
    fleet.delete_data_directories(fleet.replica_hosts)
    variables = {
        "qlease_backup_files": ["nightly.archive"],
        "qlease_backup_trust_bundle_file": "first-bundle.toml",
    }
    exit_code = fleet.run_playbook("recover.yml", "-e", json.dumps(variables))
    statuses = fleet.get_robot_statuses()
    return (
        exit_code != 0 or statuses != {"amr-1": "revoked"},
        f"recover.yml exits with {exit_code} and restores {statuses}",
    )


run_reproduction(reproduce_bug)
