"""Contact reports through restarts, removals and disk faults of gateways."""

import os
from datetime import datetime

import pytest

from .harness import Agent, Cluster, Gateway, run_command, update_config, wait_until
from .harness.contacts import list_contact_ids, read_exposure

# The `RobotIdHash` of robot-1 starts with these bytes.
CONTACT_HASH_PREFIX = bytes.fromhex("56dc51fd")


def has_contact(cluster: Cluster, *gateways: Gateway) -> bool:
    addresses = [gateway.address for gateway in gateways]
    operator = cluster.copy_operator("reader", gateways={"north": addresses})
    return "robot-1" in list_contact_ids(read_exposure(operator, "robot-0"))


def report_contact(cluster: Cluster, *gateways: Gateway) -> Agent:
    """Returns the agent of robot-0 once `gateways` list its short contact with robot-1."""
    cluster.import_robots(["robot-1"])
    (suspect,) = cluster.enrol_agents("robot-0")
    suspect.start_process()
    wait_until(lambda: suspect.check_surroundings(["robot-1"]), "the agent answers")
    suspect.check_surroundings()
    wait_until(lambda: has_contact(cluster, *gateways), "the contact is reported")
    return suspect


def wait_for_stored_contact(gateway: Gateway) -> None:
    def is_stored() -> bool:
        paths = gateway.directory.rglob("*.contacts")
        return any(CONTACT_HASH_PREFIX in path.read_bytes() for path in paths)

    wait_until(is_stored, f"{gateway.directory} has the contact")


def test_each_gateway_has_the_contact_without_the_other(site: Cluster) -> None:
    suspect = report_contact(site, *site.gateways)
    for gateway in site.gateways:
        wait_for_stored_contact(gateway)
    suspect.kill_process()
    for removed, remaining in (site.gateways, reversed(site.gateways)):
        removed.stop_process()
        wait_until(lambda: has_contact(site, *site.gateways), f"{remaining.address} lists it", 8)
        removed.start_process()


@pytest.mark.parametrize("is_killed", [False, True])
def test_restart_keeps_the_contact_and_its_time(cluster: Cluster, is_killed: bool) -> None:
    def read_contact_time() -> float:
        (contact,) = read_exposure(cluster, "robot-0")["contacts"]
        return datetime.fromisoformat(contact["first_at"]).timestamp()

    (gateway,) = cluster.start_gateways(1)
    report_contact(cluster, gateway).kill_process()
    expected_time = read_contact_time()
    if is_killed:
        wait_for_stored_contact(gateway)
        gateway.kill_process()
    else:
        gateway.stop_process()
    gateway.start_process()
    wait_until(lambda: has_contact(cluster, gateway), "the contact is loaded", 15)
    assert abs(read_contact_time() - expected_time) < 3


def test_robot_repeats_the_report_that_a_read_only_gateway_lost(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    gateway.stop_process()
    cluster.sandbox.mount_read_only(gateway.directory)
    gateway.start_process()
    report_contact(cluster, gateway)
    gateway.kill_process()
    run_command("umount", gateway.directory)
    gateway.start_process()
    wait_until(lambda: has_contact(cluster, gateway), "the robot repeats its report", 90, 1)


@pytest.mark.parametrize("remaining_index", [0, 1])
def test_shared_directory_hides_no_contact(cluster: Cluster, remaining_index: int) -> None:
    gateways = cluster.start_gateways()
    for gateway in gateways:
        update_config(gateway.config_file, state_directory=os.path.abspath("state"))
        gateway.restart_process()
        gateway.wait_for_readiness()
    # Only the second gateway gets the report.
    cluster.submit_change("site set-gateways north", gateways[1].address)
    gateways[0].stop_process()
    update_config(cluster.config_file, gateways={"north": [gateways[1].address]})
    report_contact(cluster, gateways[1]).kill_process()
    gateways[1].stop_process()
    remaining = gateways[remaining_index]
    remaining.start_process()
    wait_until(lambda: has_contact(cluster, remaining), "the contact is loaded", 15)
