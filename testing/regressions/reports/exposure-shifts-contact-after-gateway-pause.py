#!/usr/bin/env python3
"""Eleven robots name robot-0 as a neighbour, and the gateway is then frozen for 60 s. Their reports
have different phases, so some are sent in its first seconds. --control leaves the gateway running.
"""

import datetime
import signal
import time

from exposure_harness import check_surroundings, format_time, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    publish_gateways,
    run_scenario,
    start_agents,
    wait_until,
)

PAUSE_DURATION_S = 60
# A report that covers the contact starts before it.
ERROR_MAX_S = 30


def check_scenario(replicas):
    gateway = Gateway(0)
    publish_gateways(gateway.address)
    _, *witnesses = start_agents(12)
    time.sleep(3)
    for witness in witnesses:
        assert check_surroundings(witness, neighbours=["robot-0"])
        assert check_surroundings(witness)
    contact_time = datetime.datetime.fromisoformat(format_time())
    if not IS_CONTROL:
        gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_DURATION_S)
    gateway.process.send_signal(signal.SIGCONT)
    assert wait_until(lambda: len(read_exposure("robot-0")["contacts"]) == len(witnesses))
    errors_s = {
        contact["id"]: round(
            (datetime.datetime.fromisoformat(contact["first_at"]) - contact_time).total_seconds()
        )
        for contact in read_exposure("robot-0")["contacts"]
    }
    return (
        max(errors_s.values()) > ERROR_MAX_S,
        f"seconds from each contact to its listed start: {errors_s}",
    )


run_scenario(check_scenario)
