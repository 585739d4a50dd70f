#!/usr/bin/env python3
"""Revokes a robot ten times, and lifts the last two in one command. The control has eight."""

import json

from submission_harness import IS_CONTROL, get_status, run_qlease, run_scenario

OPTIONS = "--yes --timeout 60 --output json"


def lift_revocations(digests: list[str]) -> str:
    selector = " ".join(f"--revoked-by {digest}" for digest in digests)
    run_qlease(f"robot reinstate {selector} --reason inspected {OPTIONS}", check=False)
    return get_status()


def check_scenario(_replicas: object) -> tuple[bool, str]:
    results = [
        run_qlease(f"robot revoke amr-1 --reason alarm-{index} {OPTIONS}")
        for index in range(8 if IS_CONTROL else 10)
    ]
    digests = [json.loads(result.stdout)["decisions"][0]["digest"] for result in results]
    assert lift_revocations(digests[:-2]) == "revoked"
    assert lift_revocations(digests[:-1]) == "revoked"
    status = lift_revocations(digests[-2:])
    return status != "active", f"the robot is {status}"


run_scenario(check_scenario)
