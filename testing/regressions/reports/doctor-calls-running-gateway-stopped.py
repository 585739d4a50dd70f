#!/usr/bin/env python3
"""Runs doctor for a running gateway while three replicas are down. --control stops two, which keeps
the quorum.
"""

import time

from reports_harness import (
    IS_CONTROL,
    Gateway,
    list_port_failures,
    run_doctor,
    run_scenario,
    stop_processes,
)


def check_scenario(replicas):
    gateway = Gateway(0)
    stop_processes(replicas[: 2 if IS_CONTROL else 3])
    time.sleep(6)
    failed_runs = []
    for _ in range(3):
        checks = run_doctor(gateway.config_file)[1]
        if port_failures := list_port_failures(checks):
            failed_runs.append(
                (
                    port_failures,
                    [check["details"] for check in checks if check["name"] == "process"],
                )
            )
    assert gateway.process.poll() is None and gateway.open_endpoint("metrics"), (
        "the gateway has exited"
    )
    return (
        bool(failed_runs),
        f"{len(failed_runs)} of 3 doctor runs fail the running gateway's own ports: "
        f"{failed_runs[:1]}",
    )


run_scenario(check_scenario)
