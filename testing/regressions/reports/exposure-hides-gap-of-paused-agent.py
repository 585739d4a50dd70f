#!/usr/bin/env python3
"""Pauses the agent of robot-0 for 45 s, and asks about a period within that pause.
--control kills the agent instead, and starts it again after 45 s.
"""

import signal
import time

from exposure_harness import format_time, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    publish_gateways,
    run_scenario,
    start_agents,
    stop_processes,
    wait_until,
)


def check_scenario(replicas):
    publish_gateways(Gateway(0).address)
    witness, _ = start_agents(2)
    if IS_CONTROL:
        stop_processes([witness.process])
    else:
        witness.process.send_signal(signal.SIGSTOP)
    period = f"--since {format_time(2)} --until {format_time(4)}"
    time.sleep(45)
    if IS_CONTROL:
        witness.start_process()
    else:
        witness.process.send_signal(signal.SIGCONT)
    assert wait_until(witness.has_lease), "robot-0 has no lease after the pause"
    has_bug = wait_until(
        lambda: "robot-0" not in read_exposure("robot-1", period)["uncovered_robots"], 20
    )
    return has_bug, f"robot-0 recorded nothing in the period: {read_exposure('robot-1', period)}"


run_scenario(check_scenario)
