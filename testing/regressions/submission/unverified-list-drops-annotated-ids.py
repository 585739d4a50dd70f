#!/usr/bin/env python3
"""Revokes IDs without digits, one with a note, during an outage. The control has a quorum."""

import subprocess
from pathlib import Path

from submission_harness import CONFIG, IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario

ROBOT_IDS = ["atlas", "juno", "vesta", "ceres"]


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for robot_id in ROBOT_IDS:
        enrol_robot(robot_id)
    Path("ids.txt").write_text("atlas\njuno (stolen)\nvesta\nceres\n")
    arguments = "robot revoke --ids-from ids.txt --reason incident --yes"
    if IS_CONTROL:
        run_qlease(f"{arguments} --timeout 60", CONFIG, check=False)
    else:
        run_qlease(f"{arguments} --timeout 1", "admin/offline.toml", check=False)
    run_qlease("decision resend --timeout 60", check=False)
    active_ids = [robot_id for robot_id in ROBOT_IDS if get_status(robot_id) == "active"]
    return bool(active_ids), f"listed robots that are still active: {active_ids}"


run_scenario(check_scenario)
