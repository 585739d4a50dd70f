#!/usr/bin/env python3
"""The suspect robot-0 names robot-1 as a neighbour, and its agent is killed before its next report.
--control leaves the agent running.
"""

import time

from exposure_harness import check_surroundings, format_time, list_contact_ids, read_exposure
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
    suspect, _ = start_agents(2)
    time.sleep(3)
    since = format_time()
    assert check_surroundings(suspect, neighbours=["robot-1"])
    if not IS_CONTROL:
        stop_processes([suspect.process])
    period = f"--since {since} --until {format_time(2)}"
    # A contact of the last 40 s may be missing.
    time.sleep(44)
    assert wait_until(
        lambda: "robot-1" not in read_exposure("robot-0", period)["uncovered_robots"]
    ), "the reports of robot-1 do not cover the period"
    exposure = read_exposure("robot-0", period)
    is_gap_reported = bool(exposure["warnings"] or exposure["uncovered_robots"])
    has_bug = "robot-1" not in list_contact_ids(exposure) and not is_gap_reported
    return has_bug, f"robot-0 named robot-1, and the answer about robot-0 is {exposure}"


run_scenario(check_scenario)
