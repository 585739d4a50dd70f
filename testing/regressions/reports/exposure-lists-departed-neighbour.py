#!/usr/bin/env python3
"""robot-0 names robot-1 as a neighbour once, and from then on only as approaching.
--control omits robot-1 from both lists for 5 s in between.
"""

import time

from exposure_harness import check_surroundings, format_time, list_contact_ids, read_exposure
from reports_harness import IS_CONTROL, Gateway, publish_gateways, run_scenario, start_agents

# The contact ends 2 s after its last call, and its times are accurate to 30 s.
PERIOD_START_S = 42
# The report that covers the start of the period has arrived by then.
DURATION_S = PERIOD_START_S + 36


def check_scenario(replicas):
    publish_gateways(Gateway(0).address)
    witness, _ = start_agents(2)
    assert check_surroundings(witness, neighbours=["robot-1"])
    since, start_time = format_time(PERIOD_START_S), time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < DURATION_S:
        approaching = [] if IS_CONTROL and elapsed_s < 5 else ["robot-1"]
        assert check_surroundings(witness, approaching=approaching)
        time.sleep(0.2)
    assert list_contact_ids(read_exposure("robot-1")) == ["robot-0"], "the real contact is missing"
    contacts = read_exposure("robot-1", f"--since {since}")["contacts"]
    return bool(contacts), f"contacts from {PERIOD_START_S} s after the only one: {contacts}"


run_scenario(check_scenario)
