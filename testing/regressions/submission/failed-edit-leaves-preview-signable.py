#!/usr/bin/env python3
"""Submits a preview after an edit of it failed. --control makes a valid edit."""

from submission_harness import (
    IS_CONTROL,
    call_api,
    create_preview,
    enrol_robot,
    get_status,
    run_scenario,
    start_console,
    submit_preview,
)


def check_scenario(replicas):
    enrol_robot("amr-2")
    start_console()
    operation_id = create_preview()
    selector = {"ids": ["amr-2"], "site": "north" if IS_CONTROL else "nroth"}
    edit_status, edit = call_api(
        "/operations",
        {"selector": selector, "change": {"action": "revoke"}, "replaces": operation_id},
    )
    print(edit)
    submit_status, status = submit_preview(operation_id)[0], get_status()
    return (
        status == "revoked",
        f"edit gave {edit_status}; submit of the old preview gave {submit_status}; the deselected "
        f"robot is {status}",
    )


run_scenario(check_scenario)
