#!/usr/bin/env -S python3 -B
"""Repeats `join` with an expired token and a damaged join-request.toml.

The control leaves the file intact.
"""

import subprocess
import time

from client_fixture import run_command, run_reproduction


def reproduce_bug(cluster):
    token_file, directory = cluster.directory / "north.token", cluster.directory / "amr-1"
    cluster.run_qlease(
        "robot",
        "join-token",
        "create",
        "--site=north",
        "--zone=zone-0",
        "--expires-in=15s",
        "--out",
        token_file,
        "--yes",
    )
    command = [
        cluster.agent_binary,
        "join",
        "amr-1",
        "--token-file",
        token_file,
        "--dir",
        directory,
        "--output=json",
    ]
    run_command(*command)
    if not cluster.is_control:
        (directory / "state/join-request.toml").write_text("")
    time.sleep(17)
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if result.returncode == 0 and '"enrolled"' in result.stdout:
        return True, 'join exits with 0 and the state "enrolled" for a robot that nobody approved'
    return False, f"join exits with {result.returncode}, and reports no enrolment"


run_reproduction(reproduce_bug)
