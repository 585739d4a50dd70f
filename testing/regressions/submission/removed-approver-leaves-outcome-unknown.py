#!/usr/bin/env python3
"""Submits a proposal after its approver's removal. The control removes another operator."""

import subprocess

from submission_harness import IS_CONTROL, add_operator, create_key, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for name in "approver", "other":
        add_operator(name)
    create_key("eva")
    run_qlease("operator add eva --public-key eva/operator.pub --role viewer --propose proposal")
    run_qlease("decision approve proposal --yes", "approver/direct.toml")
    run_qlease(f"operator remove {'other' if IS_CONTROL else 'approver'} --yes --timeout 60")
    exit_code = run_qlease("decision submit proposal --timeout 20", check=False).returncode
    return exit_code != 3, f"`decision submit` exited with {exit_code}, expected 3"


run_scenario(check_scenario)
