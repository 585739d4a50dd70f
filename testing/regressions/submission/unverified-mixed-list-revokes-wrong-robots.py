#!/usr/bin/env python3
# expected-failure
"""Revokes two lists of IDs with and without digits during an outage. The control has a quorum."""

import subprocess
from pathlib import Path

from submission_harness import CONFIG, IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario

LISTS = ["atlas\n\nDo not revoke:\namr-3\n", "amr-1\njuno (stolen)\namr-2\n"]
EXPECTED_STATUSES = {
    "amr-1": "revoked",
    "amr-2": "revoked",
    "amr-3": "active",
    "atlas": "revoked",
    "juno": "revoked",
}


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for robot_id in list(EXPECTED_STATUSES)[1:]:
        enrol_robot(robot_id)
    config, timeout_s = (CONFIG, 60) if IS_CONTROL else ("admin/offline.toml", 1)
    for text in LISTS:
        Path("ids.txt").write_text(text)
        arguments = f"robot revoke --ids-from ids.txt --reason incident --yes --timeout {timeout_s}"
        run_qlease(arguments, config, check=False)
    run_qlease("decision resend --timeout 60", check=False)
    statuses = {robot_id: get_status(robot_id) for robot_id in EXPECTED_STATUSES}
    wrong_statuses = sorted(statuses.items() - EXPECTED_STATUSES.items())
    return bool(wrong_statuses), f"robots with the wrong status: {wrong_statuses}"


run_scenario(check_scenario)
