#!/usr/bin/env python3
"""Imports a revocation during an outage, then another file with the same relative path, and resends.

The control's second file has another name.
"""

import os
import subprocess
from pathlib import Path

from submission_harness import CONFIG, IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    enrol_robot("amr-2")
    exports = [run_qlease(f"robot export amr-{index} --timeout 60").stdout for index in (1, 2)]
    Path("fleet.csv").write_text(exports[0].replace("active", "revoked"))
    arguments = "robot import fleet.csv --update --yes --timeout 1"
    assert run_qlease(arguments, "admin/offline.toml", check=False).returncode == 5

    os.mkdir("other")
    os.chdir("other")
    file_name = "other.csv" if IS_CONTROL else "fleet.csv"
    Path(file_name).write_text(exports[1])
    run_qlease(f"robot import {file_name} --update --yes --timeout 60", f"../{CONFIG}")
    os.chdir("..")

    exit_code = run_qlease("decision resend --timeout 60", check=False).returncode
    status = get_status()
    return (
        exit_code == 0 and status == "active",
        f"resend exited with {exit_code}; amr-1 is {status}",
    )


run_scenario(check_scenario)
