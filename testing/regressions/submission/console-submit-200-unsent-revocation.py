#!/usr/bin/env python3
"""Repeats submit after the robot gained a zone during an outage. --control omits the admission."""

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    create_preview,
    get_status,
    run_qlease,
    run_scenario,
    start_console,
    submit_preview,
    wait_until,
)


def check_scenario(replicas):
    add_operator("eva")
    proxy = Proxy()
    start_console("eva/proxy.toml")
    operation_id = create_preview()
    proxy.set_connected(False)
    first_status = submit_preview(operation_id)[0]
    assert first_status in (503, 504), first_status
    if not IS_CONTROL:
        run_qlease("robot admit amr-1 --to-zone lift --yes")
    proxy.set_connected(True)
    wait_until(lambda: submit_preview(operation_id)[0] not in (503, 504))
    status, operation = submit_preview(operation_id)
    robot_status = get_status()
    return (
        status == 200 and robot_status == "active",
        f"submit gave {first_status}, then {status} ({operation.get('state')}); robot is "
        f"{robot_status}",
    )


run_scenario(check_scenario)
