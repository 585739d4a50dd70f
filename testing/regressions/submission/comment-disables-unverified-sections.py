#!/usr/bin/env python3
"""Revokes IDs without digits during an outage, from a list whose comment has a number.

The control's comment has none.
"""

import subprocess
from pathlib import Path

from submission_harness import IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for robot_id in "atlas", "vesta":
        enrol_robot(robot_id)
    comment = "# incident" if IS_CONTROL else "# incident 42"
    Path("ids.txt").write_text(f"{comment}\natlas\n\nDo not revoke:\nvesta\n")
    arguments = "robot revoke --ids-from ids.txt --reason incident --yes --timeout 1"
    run_qlease(arguments, "admin/offline.toml", check=False)
    run_qlease("decision resend --timeout 60", check=False)
    assert get_status("atlas") == "revoked", "the resend did not revoke atlas"
    status = get_status("vesta")
    return status != "active", f"vesta is {status}, expected active"


run_scenario(check_scenario)
