#!/usr/bin/env python3
"""Names the console's token file as an output file. --control names a new file."""

from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario, start_console


def check_scenario(replicas):
    start_console()
    token = Path("console-token").read_bytes()
    path = "export.csv" if IS_CONTROL else "console-token"
    exit_code = run_qlease(f"robot export --out {path}", check=False).returncode
    is_token_lost = Path("console-token").read_bytes() != token
    return is_token_lost, f"exit code {exit_code}; token overwritten: {is_token_lost}"


run_scenario(check_scenario)
