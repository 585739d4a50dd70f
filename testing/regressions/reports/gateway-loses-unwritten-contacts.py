#!/usr/bin/env python3
# expected-failure
"""The gateway acknowledges a contact report while its state directory is read-only, and restarts.
In the control the directory is writable.
"""

import subprocess
from pathlib import Path

from exposure_harness import check_surroundings, list_contact_ids, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    mount_points,
    publish_gateways,
    run_scenario,
    start_agents,
    start_qlease,
    wait_until,
)


def restart_gateway(gateway: Gateway) -> None:
    gateway.process.terminate()
    gateway.process.wait()
    gateway.process = start_qlease(f"gateway --config {gateway.config_file}")
    assert wait_until(lambda: gateway.open_endpoint("readyz")), "the gateway is not ready"


def check_scenario(_replicas: object) -> tuple[bool, str]:
    gateway = Gateway(0)
    Path("state").mkdir()
    options = "rw" if IS_CONTROL else "ro"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", "state"], check=True)
    mount_points.append("state")
    with Path(gateway.config_file).open("a") as config:
        config.write('state_directory = "state"\n')
    restart_gateway(gateway)
    publish_gateways(gateway.address)
    suspect, _ = start_agents(2)
    assert wait_until(lambda: check_surroundings(suspect, neighbours=["robot-1"]))
    assert wait_until(lambda: list_contact_ids(read_exposure("robot-0")), 120), "no contact report"
    restart_gateway(gateway)
    exposure = read_exposure("robot-0")
    return "robot-1" not in list_contact_ids(exposure), f"the answer about robot-0 is {exposure}"


run_scenario(check_scenario)
