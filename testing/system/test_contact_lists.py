"""The contacts, times and gaps in `robot explain --contacts`."""

import time
from datetime import datetime
from typing import Any

from .harness import Agent, Cluster, assert_holds, wait_until
from .harness.contacts import START_GAP_S, format_time, list_contact_ids, read_exposure


def name_neighbours(agent: Agent, *neighbours: str, approaching: tuple[str, ...] = ()) -> None:
    assert agent.check_surroundings(neighbours, approaching)["type"] == "surroundings"


def test_paused_agent_does_not_cover_its_pause(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    witness, _ = cluster.start_agents("witness", "suspect")
    time.sleep(START_GAP_S)
    witness.pause_process()
    period = "--since", format_time(2), "--until", format_time(4)
    time.sleep(45)
    witness.resume_process()
    witness.wait_for_lease()

    def is_uncovered() -> bool:
        return "witness" in read_exposure(cluster, "suspect", *period)["uncovered_robots"]

    assert_holds(is_uncovered, "the pause is a gap", 20, 0.5)


def test_unreported_contact_of_killed_suspect_is_a_gap(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    suspect, _ = cluster.start_agents("suspect", "witness")
    time.sleep(START_GAP_S)
    since = format_time()
    name_neighbours(suspect, "witness")
    suspect.kill_process()
    period = "--since", since, "--until", format_time(2)

    def read_final_exposure() -> Any:
        exposure = read_exposure(cluster, "suspect", *period)
        is_recent = "may not have been reported yet" in str(exposure["warnings"])
        return None if is_recent or "witness" in exposure["uncovered_robots"] else exposure

    exposure = wait_until(read_final_exposure, "the witness covers the period", 100, 1)
    assert "witness" in list_contact_ids(exposure) or exposure["uncovered_robots"] == ["suspect"]


def test_quick_restart_of_an_agent_is_a_gap(cluster: Cluster) -> None:
    def read_stored_size() -> int:
        return sum(path.stat().st_size for path in gateway.directory.glob("*.contacts"))

    (gateway,) = cluster.start_gateways(1)
    cluster.import_robots(["suspect"])
    (witness,) = cluster.start_agents("witness")
    # The agent restarts just after a report, so it loses only a fraction of a second.
    first_size = wait_until(read_stored_size, "the first report")
    wait_until(lambda: read_stored_size() > first_size, "the second report", interval_s=0.01)
    since = format_time(-2)
    name_neighbours(witness, "suspect")
    witness.restart_process()
    period = "--since", since, "--until", format_time(1)

    def read_final_exposure() -> Any:
        exposure = read_exposure(cluster, "suspect", *period)
        return None if "may not have been reported yet" in str(exposure["warnings"]) else exposure

    exposure = wait_until(read_final_exposure, "the period is reported", interval_s=1)
    assert "witness" in list_contact_ids(exposure) + exposure["uncovered_robots"]


def test_approaching_robot_is_no_contact(cluster: Cluster) -> None:
    # The contact ends 2 s after its last call, and its times are accurate to 30 s.
    period_start_s = 42
    cluster.start_gateways(1)
    witness, _ = cluster.start_agents("witness", "suspect")
    name_neighbours(witness, "suspect")
    # The report that covers the start of the period has arrived 36 s later.
    since, deadline = format_time(period_start_s), time.monotonic() + period_start_s + 36
    while time.monotonic() < deadline:
        name_neighbours(witness, approaching=("suspect",))
        time.sleep(0.2)
    assert list_contact_ids(read_exposure(cluster, "suspect")) == ["witness"]
    assert not read_exposure(cluster, "suspect", "--since", since)["contacts"]


def test_contact_in_previous_site_is_listed(cluster: Cluster) -> None:
    def list_contacts() -> list[str]:
        return list_contact_ids(read_exposure(cluster, "suspect"))

    cluster.create_site("south")
    cluster.start_gateways(1)
    (south,) = cluster.start_gateways(1, "south")
    (witness,) = cluster.start_agents("witness")
    name_neighbours(witness, "suspect")
    name_neighbours(witness)
    labels = f"note={'x' * 220}"
    cluster.import_robots(["suspect"], labels=labels)
    cluster.import_robots((f"s-{index}" for index in range(3000)), "south", labels=labels)
    cluster.submit_change("robot move suspect --to-site south --to-zone dock")
    wait_until(lambda: list_contacts() == ["witness"], "the contact is listed")

    operator = cluster.copy_operator("south", gateways={"south": [south.address]})
    assert "site north are missing" in str(read_exposure(operator, "suspect")["warnings"])
    # These large decisions end the suspect's history before its move.
    for index in range(12):
        cluster.submit_change(f"robot label --site south --set shift={index}")
    assert list_contacts() == ["witness"]


def test_pause_of_gateway_does_not_shift_contacts(cluster: Cluster) -> None:
    def list_all_contacts() -> Any:
        contacts = read_exposure(cluster, "robot-0")["contacts"]
        return contacts if len(contacts) == len(witnesses) else None

    (gateway,) = cluster.start_gateways(1)
    # The reports have different phases, so some are sent in the first seconds of the pause.
    _, *witnesses = cluster.start_agents(*(f"robot-{index}" for index in range(12)))
    time.sleep(3)
    for witness in witnesses:
        name_neighbours(witness, "robot-0")
        name_neighbours(witness)
    contact_time = time.time()
    gateway.pause_process()
    time.sleep(60)
    gateway.resume_process()
    for contact in wait_until(list_all_contacts, "all contacts are listed"):
        assert datetime.fromisoformat(contact["first_at"]).timestamp() - contact_time <= 30, contact
