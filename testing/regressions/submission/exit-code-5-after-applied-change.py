#!/usr/bin/env python3
"""The network fails just after the receipts of join-token revoke. --control keeps it up."""

from submission_harness import IS_CONTROL, Proxy, list_tokens, run_qlease, run_scenario


def check_scenario(replicas):
    run_qlease("robot join-token create --site north --zone dock --out token")
    Proxy(cuts_after_receipt=not IS_CONTROL)
    exit_code = run_qlease(
        "robot join-token revoke --token-file token --yes --timeout 4",
        "admin/proxy.toml",
        check=False,
    ).returncode
    state = list_tokens()[0]["state"]
    return (
        exit_code == 5 and state == "revoked",
        f"join-token revoke exited with {exit_code}; token is {state}",
    )


run_scenario(check_scenario)
