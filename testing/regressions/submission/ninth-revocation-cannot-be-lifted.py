#!/usr/bin/env python3
# expected-failure
"""Revokes a robot ten times, and lifts each revocation by its digest. The control has eight."""

import json
import subprocess

from submission_harness import IS_CONTROL, get_status, run_qlease, run_scenario

OPTIONS = "--yes --timeout 60 --output json"


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    digests = []
    for index in range(8 if IS_CONTROL else 10):
        result = run_qlease(f"robot revoke amr-1 --reason alarm-{index} {OPTIONS}")
        digests.append(json.loads(result.stdout)["decisions"][0]["digest"])
    exit_codes = []
    for digest in digests:
        arguments = f"robot reinstate --revoked-by {digest} --reason inspected {OPTIONS}"
        exit_codes.append(run_qlease(arguments, check=False).returncode)
    status = get_status()
    return status != "active", f"the exit codes are {exit_codes}, and the robot is {status}"


run_scenario(check_scenario)
