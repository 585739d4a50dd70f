#!/usr/bin/env python3
"""A token for two enrols one robot, which is retired and released, and then one more waits.

--control omits the release.
"""

import subprocess

from submission_harness import IS_CONTROL, get_status, run_qlease, run_scenario, start_gateway


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    start_gateway()
    run_qlease("robot join-token create --site north --zone dock --count 2 --out token")
    run_qlease("agent join new-1 --token-file token --dir new-1")
    run_qlease("robot approve --token-file token --yes")
    run_qlease("robot retire new-1 --reason defective --yes")
    if not IS_CONTROL:
        run_qlease("robot release new-1 --reason replacement --yes")
    run_qlease("agent join new-2 --token-file token --dir new-2")
    assert "new-2" in run_qlease("robot waiting --token-file token", check=False).stdout
    exit_code = run_qlease("robot approve --token-file token --yes", check=False).returncode
    status = get_status("new-2")
    return (
        status != "active",
        f"two robots used a token for 2; approve exited with {exit_code}, and new-2 is {status}",
    )


run_scenario(check_scenario)
