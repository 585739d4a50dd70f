#!/usr/bin/env python3
# expected-failure
"""Two gateways share a state directory. The first is removed, and the second restarts.
In the control each has its own directory.
"""

from pathlib import Path

from exposure_harness import check_surroundings, list_contact_ids, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    configure_gateways,
    publish_gateways,
    run_scenario,
    start_agents,
    start_qlease,
    stop_processes,
    wait_until,
)


def restart_gateway(gateway: Gateway) -> None:
    gateway.process.terminate()
    gateway.process.wait()
    gateway.process = start_qlease(f"gateway --config {gateway.config_file}")
    assert wait_until(lambda: gateway.open_endpoint("readyz")), "the gateway is not ready"


def start_gateway(index: int) -> Gateway:
    gateway = Gateway(index)
    with Path(gateway.config_file).open("a") as config:
        config.write(f'state_directory = "state-{index if IS_CONTROL else 0}"\n')
    restart_gateway(gateway)
    assert wait_until(lambda: len(list(Path().glob("state-*/*.contacts"))) > index)
    return gateway


def has_contact() -> bool:
    return "robot-1" in list_contact_ids(read_exposure("robot-0"))


def check_scenario(_replicas: object) -> tuple[bool, str]:
    first, second = start_gateway(0), start_gateway(1)
    configure_gateways(north=[second.address])
    publish_gateways(second.address)
    first.process.terminate()
    first.process.wait()
    suspect, _ = start_agents(2)
    assert wait_until(lambda: check_surroundings(suspect, neighbours=["robot-1"]))
    assert wait_until(has_contact, 120), "no contact report"
    # The agent must not report the contact again.
    stop_processes([suspect.process])
    restart_gateway(second)
    is_lost = not wait_until(has_contact, 8)
    return is_lost, f"the answer about robot-0 is {read_exposure('robot-0')}"


run_scenario(check_scenario)
