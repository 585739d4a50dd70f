#!/usr/bin/env python3
"""Runs the command that `operator remove` suggests for a token. The control passes --token-file."""

import re
import subprocess

from submission_harness import IS_CONTROL, add_operator, list_tokens, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    add_operator("eva")
    run_qlease("robot join-token create --site north --out token --timeout 60", "eva/direct.toml")
    warnings = run_qlease("operator remove eva --yes --timeout 60").stderr
    [command] = re.findall(r"`qlease (robot join-token revoke .*?)`", warnings)
    if IS_CONTROL:
        command = "robot join-token revoke --token-file token"
    exit_code = run_qlease(f"{command} --timeout 60", check=False).returncode
    state = list_tokens()[0]["state"]
    return state != "revoked", f"`qlease {command}` exited with {exit_code}; the token is {state}"


run_scenario(check_scenario)
