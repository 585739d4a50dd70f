#!/usr/bin/env python3
"""Revokes a list whose first section is `Do not revoke:`. The control has that section last."""

from pathlib import Path

from submission_harness import IS_CONTROL, enrol_robot, get_status, run_qlease, run_scenario


def check_scenario(_replicas: object) -> tuple[bool, str]:
    enrol_robot("amr-2")
    sections = ["Do not revoke:\namr-2\n", "Revoke:\namr-1\n"]
    Path("ids").write_text("".join(reversed(sections) if IS_CONTROL else sections))
    result = run_qlease("robot revoke --ids-from ids --reason test --yes --timeout 60", check=False)
    assert get_status("amr-1") == "revoked" or (
        result.returncode != 0 and "amr-1" in result.stdout + result.stderr
    ), "amr-1 is neither revoked nor named"
    status = get_status("amr-2")
    return status != "active", f"the excluded robot is {status}"


run_scenario(check_scenario)
