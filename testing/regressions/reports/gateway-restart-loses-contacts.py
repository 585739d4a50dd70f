#!/usr/bin/env python3
"""The gateway restarts after it has received a contact report. --control leaves it running."""

from exposure_harness import check_surroundings, list_contact_ids, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    publish_gateways,
    run_scenario,
    start_agents,
    start_qlease,
    wait_until,
)


def check_scenario(_replicas: object) -> tuple[bool, str]:
    gateway = Gateway(0)
    publish_gateways(gateway.address)
    suspect, _ = start_agents(2)
    assert wait_until(lambda: check_surroundings(suspect, neighbours=["robot-1"]))
    assert wait_until(lambda: list_contact_ids(read_exposure("robot-0")), 120), "no contact report"
    if not IS_CONTROL:
        gateway.process.terminate()
        gateway.process.wait()
        start_qlease(f"gateway --config {gateway.config_file}")
        assert wait_until(lambda: gateway.open_endpoint("readyz")), "the gateway is not ready"
    exposure = read_exposure("robot-0")
    return "robot-1" not in list_contact_ids(exposure), f"the answer about robot-0 is {exposure}"


run_scenario(check_scenario)
