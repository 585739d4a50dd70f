#!/usr/bin/env python3
"""Labels amr-2 before its enrolment, while its revocation is saved. --control sets no label."""

from submission_harness import (
    IS_CONTROL,
    enrol_robot,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
)


def check_scenario(replicas):
    save_revocation(robot_id="amr-2")
    if not IS_CONTROL:
        result = run_qlease("robot label amr-2 --set team=a --yes", check=False)
        assert result.returncode == 3, "expected exit code 3"
    enrol_robot("amr-2")
    exit_code = run_qlease("decision resend --yes", check=False).returncode
    status = get_status("amr-2")
    return (
        exit_code == 0 and status != "revoked",
        f"resend exited with {exit_code}; robot is {status}",
    )


run_scenario(check_scenario)
