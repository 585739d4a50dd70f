#!/usr/bin/env python3
"""Revokes a recently admitted robot in a console that starts during an outage, on a full disk.

--control leaves the disk empty.
"""

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    call_api,
    create_preview,
    get_status,
    mount_small_disk,
    run_qlease,
    run_scenario,
    start_console,
    submit_preview,
    wait_until,
)


def is_revoked_or_reported():
    overview = call_api("/overview")[1]
    return get_status() == "revoked" or overview["pending_errors"] or overview["pending_operations"]


def check_scenario(replicas):
    add_operator("responder", "responder --site north")
    run_qlease("robot admit amr-1 --to-zone lift --yes")
    mount_small_disk("responder/operator.pending", not IS_CONTROL)
    proxy = Proxy()
    proxy.set_connected(False)
    start_console("responder/proxy.toml")
    operation_id = create_preview()
    status, operation = submit_preview(operation_id)
    assert status == 503 and operation["is_resending"], operation
    proxy.set_connected(True)
    assert wait_until(lambda: not call_api(f"/operations/{operation_id}")[1]["is_resending"]), (
        "the console is still resending"
    )
    has_bug = not wait_until(is_revoked_or_reported, 15)
    return has_bug, f"amr-1 is {get_status()}; revoked or reported by an alert: {not has_bug}"


run_scenario(check_scenario)
