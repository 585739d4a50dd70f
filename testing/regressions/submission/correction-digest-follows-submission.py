#!/usr/bin/env python3
"""Resends a revocation with a misspelled ID, and reads the order of the printed digests.

--control spells the ID correctly.
"""

import json
import subprocess

from submission_harness import IS_CONTROL, get_status, run_qlease, run_scenario, save_revocation


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    save_revocation(robot_id="amr-1" if IS_CONTROL else "AMR-1")
    result = run_qlease("decision resend --output json --timeout 60")
    digests = [decision["digest"] for decision in json.loads(result.stdout)[0]["decisions"]]
    assert len(digests) == (1 if IS_CONTROL else 2) and get_status() == "revoked", result.stdout
    lines = result.stderr.splitlines()
    first_lines = [next((line for line in lines if digest in line), "") for digest in digests]
    expected_lines = [f"Sending decision {digest}" for digest in digests]
    return first_lines != expected_lines, f"the digests first appear in {first_lines}"


run_scenario(check_scenario)
