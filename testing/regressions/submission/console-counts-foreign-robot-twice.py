#!/usr/bin/env python3
"""The console of south's responder previews the revocation of a north robot without a quorum.

--control makes the preview with a quorum.
"""

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    create_preview,
    run_qlease,
    run_scenario,
    start_console,
    submit_preview,
    wait_until,
)


def check_scenario(_replicas: object) -> tuple[bool, str]:
    run_qlease("site create south --zone dock")
    add_operator("lead", "responder --site south")
    proxy = Proxy()
    start_console("lead/proxy.toml")
    proxy.set_connected(IS_CONTROL)
    operation_id = create_preview()
    proxy.set_connected(True)
    assert wait_until(lambda: submit_preview(operation_id)[0] == 409), "expected status 409"
    report = submit_preview(operation_id)[1]["report"]
    # The result page lists and counts the same items.
    rejections = [entry for entry in report["entries"] if entry["result"] == "rejected"]
    robot_ids = [item["id"] for item in report["not_applied"] + rejections]
    return len(robot_ids) > 1, f"of one robot, these are not applied: {robot_ids}"


run_scenario(check_scenario)
