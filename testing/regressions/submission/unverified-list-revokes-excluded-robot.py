#!/usr/bin/env python3
"""Revokes a list of IDs without digits during an outage, and resends. The control has a quorum."""

import subprocess
from pathlib import Path

from submission_harness import CONFIG, IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for robot_id in "atlas", "juno", "vesta":
        enrol_robot(robot_id)
    Path("ids.txt").write_text("atlas hit juno\n\nDo not revoke:\nvesta\n")
    arguments = "robot revoke --ids-from ids.txt --reason incident --yes"
    if IS_CONTROL:
        run_qlease(f"{arguments} --timeout 60", CONFIG, check=False)
    else:
        run_qlease(f"{arguments} --timeout 1", "admin/offline.toml", check=False)
    run_qlease("decision resend --timeout 60", check=False)
    wrong_ids = [robot_id for robot_id in ("juno", "vesta") if get_status(robot_id) == "revoked"]
    return bool(wrong_ids), f"revoked robots of the note and the further section: {wrong_ids}"


run_scenario(check_scenario)
