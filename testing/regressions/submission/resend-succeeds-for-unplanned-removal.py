#!/usr/bin/env python3
"""Removes trust while no replica is reachable, and resends afterwards, as the runbook says.

The control revokes by ID alone.
"""

import json
import subprocess

from submission_harness import IS_CONTROL, run_qlease, run_scenario

CHANGES = [
    "revoke --site north",
    "revoke amr-1 --site north",
    "remove-zones amr-1 --from-zone dock",
    "retire amr-1",
]


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    lost_changes = []
    for change in ["revoke amr-1"] if IS_CONTROL else CHANGES:
        arguments = f"robot {change} --reason stolen --yes --timeout 1"
        change_code = run_qlease(arguments, "admin/offline.toml", check=False).returncode
        resend_code = run_qlease("decision resend --timeout 60", check=False).returncode
        [robot] = json.loads(run_qlease("robot list --output json --timeout 60").stdout)
        is_unchanged = robot["status"] == "active" and robot["zones"] == ["dock"]
        if change_code in (4, 5) and resend_code == 0 and is_unchanged:
            lost_changes.append(change)
        run_qlease("decision resend --timeout 60")
    # A repetition with a quorum leaves nothing to report.
    arguments = "robot revoke --site north --reason stolen --yes"
    run_qlease(f"{arguments} --timeout 1", "admin/offline.toml", check=False)
    run_qlease(f"{arguments} --timeout 60")
    run_qlease("decision resend --timeout 60")
    return bool(lost_changes), f"unapplied after exit code 4 or 5 and then 0: {lost_changes}"


run_scenario(check_scenario)
