#!/usr/bin/env python3
"""Discards a revocation that no replica has while a console runs. --control runs no console."""

import time

from submission_harness import (
    IS_CONTROL,
    Proxy,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
    start_console,
    wait_until,
)


def check_scenario(replicas):
    proxy = Proxy()
    if not IS_CONTROL:
        start_console("admin/proxy.toml")
    proxy.set_connected(False)
    digest = save_revocation("admin/proxy.toml")
    time.sleep(4)
    exit_code = run_qlease(f"decision discard {digest}", "admin/proxy.toml", check=False).returncode
    time.sleep(13)
    proxy.set_connected(True)
    is_revoked = wait_until(lambda: get_status() == "revoked", 12)
    return (
        exit_code == 0 and is_revoked,
        f"discard exited with {exit_code} 13 s before the outage ended; robot is {get_status()}",
    )


run_scenario(check_scenario)
