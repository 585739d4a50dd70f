#!/usr/bin/env python3
"""A token for two enrols one robot, which is retired, and then one more waits. --control omits the retirement."""

from submission_harness import (
    IS_CONTROL,
    QLEASE,
    get_status,
    run_qlease,
    run_scenario,
    start_gateway,
    start_qlease,
)


def join_robot(robot_id):
    arguments = f"join {robot_id} --token-file token --dir {robot_id}"
    assert start_qlease(arguments, program=QLEASE + "-agent").wait(40) == 0


def check_scenario(replicas):
    start_gateway()
    run_qlease("robot join-token create --site north --zone dock --count 2 --out token")
    join_robot("new-1")
    run_qlease("robot approve --token-file token --yes")
    assert get_status("new-1") == "active"
    if not IS_CONTROL:
        run_qlease("robot retire new-1 --reason defective --yes")
    join_robot("new-2")
    assert "new-2" in run_qlease("robot waiting --token-file token").stdout
    exit_code = run_qlease("robot approve --token-file token --yes", check=False).returncode
    status = get_status("new-2")
    return (
        status != "active",
        f"two robots joined with a token for 2; approve exited with {exit_code}, and new-2 is {status}",
    )


run_scenario(check_scenario)
