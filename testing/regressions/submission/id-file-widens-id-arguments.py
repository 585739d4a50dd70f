#!/usr/bin/env python3
"""Reinstates one ID of a file that lists two. The control narrows the file with --search."""

import subprocess
from pathlib import Path

from submission_harness import IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    enrol_robot("amr-2")
    run_qlease("robot revoke amr-1 amr-2 --reason incident --yes --timeout 60")
    Path("ids.txt").write_text("amr-1\namr-2\n")
    condition = "--search amr-1" if IS_CONTROL else "amr-1"
    exit_code = run_qlease(
        f"robot reinstate {condition} --ids-from ids.txt --reason reviewed --yes --timeout 60",
        check=False,
    ).returncode
    status = get_status("amr-2")
    return status == "active", f"reinstate exited with {exit_code}; amr-2 is {status}"


run_scenario(check_scenario)
