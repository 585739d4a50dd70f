#!/usr/bin/env python3
"""Discards a saved revocation on a read-only file system. --control leaves it writable."""

from submission_harness import (
    IS_CONTROL,
    get_status,
    mount_directory,
    run_qlease,
    run_scenario,
    save_revocation,
)


def check_scenario(replicas):
    digest = save_revocation()
    if not IS_CONTROL:
        mount_directory("admin", "-o", "bind,ro", "admin")
    exit_code = run_qlease(f"decision discard {digest}", check=False).returncode
    run_qlease("decision resend", check=False)
    status = get_status()
    return (
        exit_code == 0 and status == "revoked",
        f"discard exited with {exit_code}; after the next resend the robot is {status}",
    )


run_scenario(check_scenario)
