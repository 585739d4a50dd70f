#!/usr/bin/env python3
# expected-failure
"""A gateway of 0.3.0 has all reports of the suspect. --control uses the current gateway."""

import os
import time

from exposure_harness import check_surroundings, format_time, list_contact_ids, read_exposure
from reports_harness import (
    IS_CONTROL,
    QLEASE,
    Gateway,
    publish_gateways,
    run_scenario,
    start_agents,
    wait_until,
)

# The command checks the coverage only of times that are older than 40 s.
REPORT_DELAY_S = 42


def check_scenario(_replicas: object) -> tuple[bool, str]:
    gateway = Gateway(0, program=QLEASE if IS_CONTROL else os.environ["PREVIOUS_QLEASE"])
    publish_gateways(gateway.address)
    suspect, _ = start_agents(2)
    assert wait_until(lambda: check_surroundings(suspect, neighbours=["robot-1"]))
    instant = format_time(2)
    time.sleep(2 + REPORT_DELAY_S)
    assert wait_until(lambda: list_contact_ids(read_exposure("robot-0"))), "no contact report"
    exposure = read_exposure("robot-0", f"--since={instant} --until={instant}")
    return "robot-0" in exposure["uncovered_robots"], f"the answer about robot-0 is {exposure}"


run_scenario(check_scenario)
