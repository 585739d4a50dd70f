#!/usr/bin/env python3
"""A reinstatement is signed before a saved revocation and applied after it. --control signs it
afterwards.
"""

import threading

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    create_preview,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
    start_console,
    submit_preview,
    wait_until,
)


def check_scenario(replicas):
    add_operator("eva")
    run_qlease("robot revoke amr-1 --reason inspection --yes")
    proxy = Proxy()
    start_console("eva/proxy.toml")
    submission = threading.Thread(target=submit_preview, args=(create_preview("reinstate"),))
    proxy.set_connected(False)
    if not IS_CONTROL:
        submission.start()
    save_revocation()
    assert get_status() == "revoked"
    proxy.set_connected(True)
    if IS_CONTROL:
        submission.start()
    submission.join()
    assert wait_until(lambda: get_status() == "active"), "reinstatement was not applied"
    exit_code, status = run_qlease("decision resend", check=False).returncode, get_status()
    return (
        status == "revoked",
        f"resend without --yes exited with {exit_code}; the reinstated robot is {status}",
    )


run_scenario(check_scenario)
