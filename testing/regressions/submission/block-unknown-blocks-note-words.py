#!/usr/bin/env python3
"""Revokes a list with a title and a note, and then one whose note mentions another robot.

The control omits --block-unknown from the first command.
"""

import subprocess
from pathlib import Path

from submission_harness import IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario

COMMAND = "robot revoke --ids-from ids.txt --reason incident --yes --timeout 60"


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for robot_id in ("amr-2", "amr-3"):
        enrol_robot(robot_id)
    Path("ids.txt").write_text("Please revoke:\namr-1 rammed\namr-9\n")
    result = run_qlease(COMMAND if IS_CONTROL else f"{COMMAND} --block-unknown", check=False)
    Path("ids.txt").write_text("amr-2 rammed amr-3\n")
    run_qlease(COMMAND, check=False)
    words = ["Please", "revoke:", "rammed", "amr-3"]
    revoked_words = [word for word in words if get_status(word) == "revoked"]
    return bool(revoked_words), f"exit code {result.returncode}; wrongly revoked: {revoked_words}"


run_scenario(check_scenario)
