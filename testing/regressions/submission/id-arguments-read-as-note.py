#!/usr/bin/env python3
"""Revokes arguments with and without digits: during an outage, and before a mistyped one.

The control passes the same arguments in reverse order.
"""

import subprocess

from submission_harness import IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario

ROBOT_IDS = ["amr-1", "atlas", "juno", "amr-2", "vesta"]


def format_command(*ids: str) -> str:
    return f"robot revoke {' '.join(reversed(ids) if IS_CONTROL else ids)} --reason incident --yes"


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for robot_id in ROBOT_IDS[1:]:
        enrol_robot(robot_id)
    command = format_command("amr-1", "atlas", "juno")
    run_qlease(f"{command} --timeout 1", "admin/offline.toml", check=False)
    run_qlease("decision resend --timeout 60", check=False)
    run_qlease(format_command("amr-2", "vesta", "cerse") + " --timeout 60", check=False)
    active_ids = [robot_id for robot_id in ROBOT_IDS if get_status(robot_id) == "active"]
    return bool(active_ids), f"named robots that are still active: {active_ids}"


run_scenario(check_scenario)
