#!/usr/bin/env python3
"""A removed operator resends a revocation that was applied and lifted. --control keeps the
operator.
"""

import subprocess

from submission_harness import (
    IS_CONTROL,
    add_operator,
    get_status,
    list_pending,
    run_qlease,
    run_scenario,
    start_qlease,
    wait_for_line,
    wait_until,
)


def check_scenario(replicas):
    add_operator("eva", "responder --site north")
    revocation = start_qlease(
        "robot revoke amr-1 --reason stolen --yes", "eva/direct.toml", subprocess.PIPE
    )
    wait_for_line(revocation, "Submitted decision")
    revocation.kill()
    assert wait_until(lambda: get_status() == "revoked") and list_pending("eva/direct.toml")
    run_qlease("robot reinstate amr-1 --reason cleared --yes")
    if not IS_CONTROL:
        run_qlease("operator remove eva --reason left --yes")
    exit_code, status = (
        run_qlease("decision resend", "eva/direct.toml", check=False).returncode,
        get_status(),
    )
    return (
        exit_code == 0 and status == "active",
        f"resend exited with {exit_code}; robot is {status}",
    )


run_scenario(check_scenario)
