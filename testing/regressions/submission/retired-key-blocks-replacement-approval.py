#!/usr/bin/env python3
"""A joined robot is retired and released, and its replacement joins with the same ID and token.

--control gives the replacement another ID.
"""

import subprocess

from submission_harness import IS_CONTROL, get_status, run_qlease, run_scenario, start_gateway


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    start_gateway()
    run_qlease("robot join-token create --site north --zone dock --count 2 --out token")
    run_qlease("agent join new-1 --token-file token --dir first")
    run_qlease("robot approve --token-file token --yes")
    run_qlease("robot retire new-1 --reason defective --yes")
    run_qlease("robot release new-1 --reason replacement --yes")
    robot_id = "new-2" if IS_CONTROL else "new-1"
    run_qlease(f"agent join {robot_id} --token-file token --dir second")
    exit_code = run_qlease("robot approve --token-file token --yes", check=False).returncode
    status = get_status(robot_id)
    return status != "active", f"approve exited with {exit_code}, and the replacement is {status}"


run_scenario(check_scenario)
