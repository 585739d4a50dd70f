#!/usr/bin/env python3
"""The gateway is killed after it has written a contact report. --control leaves it running."""

from datetime import datetime
from pathlib import Path

from exposure_harness import check_surroundings, list_contact_ids, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    publish_gateways,
    run_scenario,
    start_agents,
    start_qlease,
    stop_processes,
    wait_until,
)

# `RobotIdHash` of robot-1, as the file holds it.
CONTACT_HASH = bytes.fromhex("56dc51fd")


def has_written_contact() -> bool:
    return any(CONTACT_HASH in path.read_bytes() for path in Path("north-0").glob("*.contacts"))


def list_contact_times() -> list[float]:
    return [
        datetime.fromisoformat(contact["first_at"].replace("Z", "+00:00")).timestamp()
        for contact in read_exposure("robot-0")["contacts"]
    ]


def check_scenario(_replicas: object) -> tuple[bool, str]:
    gateway = Gateway(0)
    publish_gateways(gateway.address)
    suspect, _ = start_agents(2)
    assert wait_until(lambda: check_surroundings(suspect, neighbours=["robot-1"]))
    assert wait_until(lambda: list_contact_ids(read_exposure("robot-0")), 120), "no contact report"
    # The agent must not report the contact again.
    stop_processes([suspect.process])
    (expected_time,) = list_contact_times()
    if not IS_CONTROL:
        wait_until(has_written_contact, 15)
        stop_processes([gateway.process])
        start_qlease(f"gateway --config {gateway.config_file}")
        assert wait_until(lambda: gateway.open_endpoint("readyz")), "the gateway is not ready"
    if not wait_until(list_contact_times, 15):
        return True, "the contact is lost"
    shift_s = list_contact_times()[0] - expected_time
    return abs(shift_s) > 30, f"the contact is listed, and its time has moved by {shift_s:.1f} s"


run_scenario(check_scenario)
