"""`robot explain --contacts` lists each contact, or names the robot whose reports have a gap."""

import time
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

import qlease

from .harness import Agent, Cluster, assert_holds, wait_until
from .harness.contacts import START_GAP_S

REPORT_INTERVAL_S = 30
# The command checks the coverage only of times that are older than 40 s.
REPORT_DELAY_S = 42


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat()


def read_exposure(cluster: Cluster, robot_id: str, *period: float) -> Any:
    """`period` has the Unix times for --since and --until, if any."""
    options = [
        f"--{name}={format_time(t)}" for name, t in zip(("since", "until"), period, strict=False)
    ]
    return cluster.read_json("robot explain --contacts", robot_id, *options)["exposure"]


def list_contact_ids(cluster: Cluster, robot_id: str, *period: float) -> list[str]:
    exposure = read_exposure(cluster, robot_id, *period)
    return sorted(contact["id"] for contact in exposure["contacts"])


def wait_for_coverage_check(contact_time: float) -> None:
    time.sleep(max(contact_time + REPORT_DELAY_S - time.time(), 0))


def wait_for_report(cluster: Cluster, witness: Agent, robot_id: str) -> None:
    """Names `robot_id` until it is listed. The gateways then have all earlier reports too."""
    wait_until(
        lambda: witness.check_surroundings([robot_id]) and list_contact_ids(cluster, robot_id),
        f"the report of {robot_id}",
        90,
        0.5,
    )


def assert_listed_or_uncovered(cluster: Cluster, witness: Agent, contact_time: float) -> None:
    assert witness.check_surroundings(["marker"])
    wait_for_coverage_check(contact_time)
    wait_until(lambda: list_contact_ids(cluster, "marker"), "the report of marker", 90, 1)
    exposure = read_exposure(cluster, "suspect", contact_time, contact_time)
    assert list_contact_ids(cluster, "suspect") or "witness" in exposure["uncovered_robots"]


def test_contact_that_only_a_killed_suspect_sensed(site: Cluster) -> None:
    site.start_agents("amr-1")
    (suspect,) = site.start_agents("suspect")
    time.sleep(START_GAP_S)
    since = int(time.time())
    wait_until(lambda: suspect.has_full_speed(["amr-1"]), "the contact")
    suspect.kill_process()
    until = int(time.time()) + 3
    wait_for_coverage_check(until + 1)
    exposure = read_exposure(site, "suspect", since, until)
    assert (
        "amr-1" in [contact["id"] for contact in exposure["contacts"]]
        or "suspect" in exposure["uncovered_robots"]
        or any("suspect" in warning for warning in exposure["warnings"])
    ), exposure


def test_contact_of_revoked_witness(site: Cluster) -> None:
    site.import_robots(["suspect"])
    (witness,) = site.enrol_agents("witness")
    site.submit_change("robot revoke witness")
    witness.start_process()
    wait_until(lambda: witness.check_surroundings(["suspect"]), "the first check")
    instant = time.time() + 2
    wait_for_coverage_check(instant)

    def is_listed_or_uncovered() -> bool:
        exposure = read_exposure(site, "suspect", instant, instant)
        return bool(exposure["contacts"]) or "witness" in exposure["uncovered_robots"]

    wait_until(is_listed_or_uncovered, "the witness", 5, 1)


def test_contact_just_before_a_move(two_sites: Cluster) -> None:
    two_sites.import_robots(["marker"])
    (witness,) = two_sites.start_agents("witness")
    wait_for_report(two_sites, witness, "marker")

    def check_move(site: str) -> None:
        suspect_id = f"suspect-{site}"
        two_sites.import_robots([suspect_id, f"marker-{site}"])
        assert witness.check_surroundings([suspect_id]) and witness.check_surroundings()
        # The contact ends 2 s after its last call.
        time.sleep(3)
        two_sites.submit_change(f"robot move witness --to-site {site} --to-zone dock")
        wait_until(lambda: site in str(witness.get_status()), "the move")
        wait_for_report(two_sites, witness, f"marker-{site}")
        wait_until(lambda: list_contact_ids(two_sites, suspect_id), "the contact", 3, 1)

    # If a stall delays one move beyond the end of the report interval, that move shows nothing.
    check_move("south")
    check_move("north")


def test_revoked_and_moved_neighbours_stay_listed(two_sites: Cluster) -> None:
    robot_ids = ["amr-1", "amr-2", "amr-3"]
    two_sites.import_robots(robot_ids)
    (suspect,) = two_sites.start_agents("suspect")

    def sense_and_list() -> list[str]:
        suspect.check_surroundings(robot_ids)
        return list_contact_ids(two_sites, "suspect")

    wait_until(lambda: sense_and_list() == robot_ids, "the suspect's report", interval_s=1)
    two_sites.submit_change("robot revoke amr-1")
    two_sites.submit_change("robot move amr-2 --to-site south --to-zone dock")
    # An empty list means that the gateway did not answer.
    assert_holds(lambda: sense_and_list() in (robot_ids, []), "the list is complete", 15, 1)


def test_witness_of_another_site_is_listed(two_sites: Cluster) -> None:
    two_sites.import_robots(["suspect"])
    two_sites.submit_change("robot move suspect --to-site south --to-zone dock")
    (witness,) = two_sites.start_agents("witness")
    time.sleep(2)
    since = int(time.time())
    # The default period includes the enrolment, so the command asks the gateways of all sites.
    wait_for_report(two_sites, witness, "suspect")
    assert list_contact_ids(two_sites, "suspect", since) == ["witness"]


def test_truncated_neighbour_list_is_a_gap(site: Cluster) -> None:
    robot_ids = [f"amr-{index}" for index in range(257)]
    site.import_robots(robot_ids)
    (suspect,) = site.start_agents("suspect")
    assert suspect.check_surroundings(robot_ids)
    instant = time.time() + START_GAP_S

    def sense_and_read() -> Any:
        suspect.check_surroundings(robot_ids)
        if time.time() < instant + REPORT_DELAY_S:
            return None
        exposure = read_exposure(site, "suspect", instant, instant)
        return exposure["contacts"] and exposure

    exposure = wait_until(sense_and_read, "the suspect's report", 120, 0.5)
    assert len(exposure["contacts"]) == 257 or "suspect" in exposure["uncovered_robots"]


def test_idle_planner_prolongs_no_contact(site: Cluster) -> None:
    site.import_robots(["suspect", "marker"])
    (witness,) = site.start_agents("witness")
    # The suspect is named early in an interval, so the next one ends almost 60 s later.
    for robot_id in "marker", "suspect":
        assert witness.check_surroundings([robot_id])
        contact_time = time.time()
        wait_until(partial(list_contact_ids, site, robot_id), f"the report of {robot_id}", 90, 1)

    def measure_lateness_s() -> float:
        contacts = read_exposure(site, "suspect")["contacts"]
        end_times = [datetime.fromisoformat(c["last_at"]).timestamp() for c in contacts]
        return max(end_times, default=0) - contact_time

    # The limit is the interval, the 2 s for which a contact outlasts its call, and a margin.
    assert_holds(lambda: measure_lateness_s() <= 45, "the contact's end", REPORT_INTERVAL_S + 4, 1)


def test_contact_during_agent_pause(site: Cluster) -> None:
    site.import_robots(["suspect", "marker"])
    (witness,) = site.start_agents("witness")
    client = qlease.Client(witness.socket_path)

    def run_cycles(cycle_count: int, neighbours: list[str | None]) -> None:
        for _ in range(cycle_count):
            client.check_surroundings("dock", neighbours)
            time.sleep(0.1)

    run_cycles(10 * START_GAP_S, [])
    witness.pause_process()
    # The library sends one request to the paused agent, and queues the later ones.
    run_cycles(1, [None])
    run_cycles(1, [None, None])
    contact_time = time.time()
    run_cycles(10, ["suspect"])
    run_cycles(8, [])
    witness.resume_process()
    run_cycles(10, [])
    assert_listed_or_uncovered(site, witness, contact_time)


def test_contact_beside_malformed_id(site: Cluster) -> None:
    site.import_robots(["suspect", "marker"])
    (witness,) = site.start_agents("witness")
    client = qlease.Client(witness.socket_path)
    for _ in range(10 * START_GAP_S):
        contact_time = time.time()
        with suppress(ValueError):
            client.check_surroundings("dock", ["suspect", "amr 7"])
        time.sleep(0.1)
    assert_listed_or_uncovered(site, witness, contact_time)
