#!/usr/bin/env python3
# expected-failure
"""The command line of 0.3.0 reads seven ready replicas. --control uses the current one."""

import os

from reports_harness import IS_CONTROL, QLEASE, run_qlease, run_scenario


def check_scenario(_replicas: object) -> tuple[bool, str]:
    program = QLEASE if IS_CONTROL else os.environ["PREVIOUS_QLEASE"]
    assert "amr-1" in run_qlease("robot list --timeout 40", program=program).stdout
    result = run_qlease("audit list", check=False, program=program)
    is_no_quorum = result.returncode == 5 and "no quorum" in result.stderr
    assert is_no_quorum or result.returncode == 0, result.stderr
    return is_no_quorum, f"audit list exits with {result.returncode}"


run_scenario(check_scenario)
