#!/usr/bin/env python3
"""Revokes during an outage with a full pending directory, then resends. --control leaves free
space.
"""

from submission_harness import IS_CONTROL, get_status, mount_small_disk, run_qlease, run_scenario


def check_scenario(replicas):
    mount_small_disk("admin/operator.pending", is_full=not IS_CONTROL)
    revoke_code = run_qlease(
        "robot revoke amr-1 --reason stolen --yes --timeout 1", "admin/offline.toml", check=False
    ).returncode
    resend_code, status = run_qlease("decision resend", check=False).returncode, get_status()
    return (
        revoke_code in (4, 5) and resend_code == 0 and status == "active",
        f"revoke exited with {revoke_code}, resend with {resend_code}; robot is {status}",
    )


run_scenario(check_scenario)
