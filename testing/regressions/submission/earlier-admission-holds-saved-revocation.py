#!/usr/bin/env python3
"""Revokes two robots during an outage, after a console has seen the admission of one of them.

--control admits no robot.
"""

import time

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    enrol_robot,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
    start_console,
    wait_until,
)


def check_scenario(replicas):
    add_operator("responder", "responder --site north")
    enrol_robot("amr-2")
    if not IS_CONTROL:
        run_qlease("robot admit amr-2 --to-zone lift --yes")
    run_qlease("robot list", "responder/direct.toml")
    run_qlease("audit list", "responder/direct.toml")
    proxy = Proxy()
    start_console("responder/proxy.toml")
    time.sleep(4)
    proxy.set_connected(False)
    save_revocation("responder/proxy.toml", "amr-1 amr-2")
    proxy.set_connected(True)
    is_revoked = wait_until(lambda: get_status() == "revoked", 25)
    return not is_revoked, f"amr-1 is {get_status()} after the outage"


run_scenario(check_scenario)
