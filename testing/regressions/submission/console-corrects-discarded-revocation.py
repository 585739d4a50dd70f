#!/usr/bin/env python3
"""Discards a revocation of AMR-1 that the cluster has rejected, while a console is disconnected.

--control runs no console.
"""

import signal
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
    for replica in replicas[4:]:
        replica.send_signal(signal.SIGSTOP)
    digest = save_revocation("admin/direct.toml", "AMR-1")
    for replica in replicas[4:]:
        replica.send_signal(signal.SIGCONT)
    assert wait_until(
        lambda: run_qlease(f"decision status {digest}", check=False).returncode == 3
    ), "the cluster has not rejected the revocation"
    # The console scans the pending directory every 2 s.
    time.sleep(6)
    run_qlease(f"decision discard {digest}")
    time.sleep(13)
    assert get_status() == "active", "amr-1 is not active after the discard"
    proxy.set_connected(True)
    is_revoked = wait_until(lambda: get_status() == "revoked", 15)
    return is_revoked, f"amr-1 is {get_status()} after its revocation was rejected and discarded"


run_scenario(check_scenario)
