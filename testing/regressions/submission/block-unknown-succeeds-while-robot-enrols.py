#!/usr/bin/env python3
"""Enrols an ID between the commit and the receipts of its unverified revocation. --control omits
the enrolment.
"""

import subprocess

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    enrol_robot,
    get_status,
    run_scenario,
    start_qlease,
    wait_for_line,
)


def check_scenario(replicas):
    add_operator("eva")
    proxy = Proxy()
    for robot_id in "new-1", "new-2", "new-3":
        proxy.set_connected(False)
        revocation = start_qlease(
            f"robot revoke {robot_id} --block-unknown --reason stolen --yes",
            "eva/proxy.toml",
            subprocess.PIPE,
        )
        wait_for_line(revocation, "Sending decision")
        proxy.set_connected(True)
        wait_for_line(revocation, "Submitted decision")
        if not IS_CONTROL:
            enrol_robot(robot_id, check=False)
        print(revocation.stderr.read())
        exit_code, status = revocation.wait(), get_status(robot_id)
        if has_bug := exit_code == 0 and status == "active":
            break
    return has_bug, f"revoke --block-unknown exited with {exit_code}; {robot_id} is {status}"


run_scenario(check_scenario)
