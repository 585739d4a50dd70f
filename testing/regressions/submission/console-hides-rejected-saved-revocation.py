#!/usr/bin/env python3
"""A console sends a saved revocation with a mistyped ID. --control runs no console."""

import json
import time

from submission_harness import (
    IS_CONTROL,
    call_api,
    get_status,
    list_pending,
    run_qlease,
    run_scenario,
    save_revocation,
    start_console,
    wait_until,
)


def check_scenario(replicas):
    digest = save_revocation(robot_id="amr-l")
    is_reported = False
    if not IS_CONTROL:
        start_console()
        wait_until(lambda: not list_pending(), 15)
        time.sleep(3)
        status, overview = call_api("/overview")
        assert status == 200, overview
        is_reported = any(text in json.dumps(overview) for text in (digest, "amr-l"))
    exit_code = run_qlease("decision resend", check=False).returncode
    return (
        exit_code == 0 and not is_reported,
        f"console reports the rejection: {is_reported}; resend exited with {exit_code}; robot is "
        f"{get_status()}",
    )


run_scenario(check_scenario)
