"""The C and Python libraries in applications with signals, threads, forks and several sensors."""

import collections
import ctypes
import json
import math
import multiprocessing
import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing.process import BaseProcess

import pytest
import qlease

from .harness import Agent, Cluster, assert_holds, wait_for_full_speed, wait_until
from .harness.library import LibraryClient


@pytest.fixture
def agent(shared_cluster: Cluster) -> Agent:
    return shared_cluster.start_agents(shared_cluster.sandbox.create_name("amr"))[0]


@contextmanager
def fork_process(function: Callable[[], object]) -> Iterator[BaseProcess]:
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    try:
        yield child
    finally:
        child.kill()
        child.join()


def list_contacts(agent: Agent) -> set[str]:
    return set(agent.get_status()["peers"])


def start_challenge(lift: LibraryClient, robot_id: str) -> tuple[ctypes.c_void_p, bytes] | None:
    """Returns the challenge and its nonce."""
    challenge, nonce = ctypes.c_void_p(), ctypes.create_string_buffer(32)
    status = lift.library.qlease_challenge_robot(
        lift.handle, robot_id.encode(), b"dock", ctypes.byref(challenge), nonce
    )
    return None if status else (challenge, nonce.raw)


def test_call_to_paused_agent_times_out_despite_timer_signals(agent: Agent) -> None:
    def call_paused_agent() -> None:
        client = LibraryClient(agent)
        client.begin_contact("amr-2")
        os.kill(agent.popen.pid, signal.SIGSTOP)
        time.sleep(0.2)
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        assert client.begin_contact("amr-3") != 0

    with fork_process(call_paused_agent) as child:
        child.join(5)
        assert child.exitcode == 0


def test_forked_child_frees_inherited_client(agent: Agent) -> None:
    inherited_client = LibraryClient(agent)

    def replace_client() -> None:
        # `client = qlease.Client(path)` does the same in Python, by dropping the previous value.
        LibraryClient(agent)
        inherited_client.free_client()

    with fork_process(replace_client) as child:
        child.join(15)
        assert child.exitcode == 0


def test_forked_child_keeps_no_contact(agent: Agent) -> None:
    client = LibraryClient(agent)
    wait_until(lambda: client.begin_contact("amr-2") == 0 and list_contacts(agent), "the contact")
    with fork_process(signal.pause):
        client.free_client()
        wait_until(lambda: not list_contacts(agent), "the end of the contact", 10)


def test_contacts_that_threads_end_during_a_pause_stay_ended(agent: Agent) -> None:
    client, robot_ids = LibraryClient(agent), [f"peer-{index}" for index in range(40)]
    assert not any(map(client.begin_contact, [*robot_ids, "retained"]))
    agent.pause_process()
    with ThreadPoolExecutor(10) as executor:
        executor.map(client.end_contact, robot_ids)
        time.sleep(7)
        agent.resume_process()
    # The library reconnects and restores its contacts within this time.
    time.sleep(5)
    wait_until(lambda: list_contacts(agent) == {"retained"}, "the end of the contacts", 10)


def test_second_check_of_each_cycle_is_reported(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    client, reported_count = qlease.Client(agent.socket_path), 0
    for _ in range(150):
        client.check_surroundings("dock", [])
        assert client.check_surroundings("dock", [None]).speed_limit_m_s < math.inf
        time.sleep(0.11)
        reported_count += agent.get_status().get("limit_reason") == "unidentified_neighbour"
    assert reported_count >= 50


def test_third_check_of_each_cycle_is_answered(site: Cluster) -> None:
    agent, *neighbours = site.start_agents("amr-1", "amr-2", "amr-3", "amr-4")
    client, trusted_counts = LibraryClient(agent), collections.Counter[str]()
    for _ in range(150):
        for other in neighbours:
            trusted_counts[other.robot_id] += client.get_speed_limit(other.robot_id) == math.inf
        time.sleep(0.1)
    assert min(trusted_counts.values()) >= 135, trusted_counts


def test_lift_accepts_response_that_outlasts_a_lease(site: Cluster) -> None:
    robot, lift = map(LibraryClient, site.start_agents("amr-1", "lift-1"))
    challenge, nonce = wait_until(lambda: start_challenge(lift, "amr-1"), "the challenge")
    library, response = lift.library, ctypes.create_string_buffer(24)
    wait_until(
        lambda: library.qlease_answer_challenge(robot.handle, b"lift-1", nonce, response) == 0,
        "the response",
    )
    time.sleep(3.2)
    status = library.qlease_verify_response(challenge, response, None)
    assert status == 0, library.qlease_get_last_error()


def test_wait_for_zone_names_counts_towards_the_challenge_timeout(site: Cluster) -> None:
    (agent,) = site.enrol_agents("lift-1")
    for gateway in site.gateways:
        gateway.pause_process()
    agent.start_process()
    wait_until(agent.get_status, "the agent answers")
    lift = LibraryClient(agent)
    with ThreadPoolExecutor() as executor:
        challenge = executor.submit(start_challenge, lift, "absent")
        time.sleep(1.5)
        for gateway in site.gateways:
            gateway.resume_process()
        # Separate timeouts of 3 s for the names and for the robot would end after this.
        assert challenge.result(timeout=2.8) is None


def test_lift_without_zones_is_not_reported_as_slowed(site: Cluster) -> None:
    _, agent = site.start_agents("amr-1", "lift-1")
    site.submit_change("robot remove-zones lift-1 --from-zone dock")
    wait_until(lambda: agent.get_status().get("zones") == [], "a grant without zones")
    lift = LibraryClient(agent)
    for _ in range(3):
        challenge, _ = wait_until(lambda: start_challenge(lift, "amr-1"), "a challenge")
        lift.library.qlease_free_challenge(challenge)
        time.sleep(1.5)

    def list_finding_codes() -> list[str]:
        return [item["code"] for item in site.read_json("robot explain lift-1")["findings"]]

    assert_holds(lambda: "limited" not in list_finding_codes(), "no slowdown is reported", 12, 0.5)


def test_duplicate_neighbour_id_is_distrusted(shared_cluster: Cluster) -> None:
    observer, neighbour = shared_cluster.start_agents("observer", "duplicated")
    wait_for_full_speed([observer, neighbour])
    assert not observer.has_full_speed(["duplicated", "duplicated"])


def test_zone_ids_are_found_by_name(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    python_client, c_client = qlease.Client(agent.socket_path), LibraryClient(agent)
    zone_id = ctypes.c_uint16()
    for zone in site.read_json("zone list --site north"):
        assert python_client.find_zone(zone["name"]) == zone["id"]
        status = c_client.library.qlease_find_zone(
            c_client.handle, zone["name"].encode(), ctypes.byref(zone_id)
        )
        assert (status, zone_id.value) == (0, zone["id"])
    with pytest.raises(ValueError, match="unknown"):
        python_client.find_zone("yard")
    assert c_client.library.qlease_find_zone(c_client.handle, b"yard", ctypes.byref(zone_id)) == 1
    assert zone_id.value == 0xFFFF
    assert json.loads(site.run_qlease("agent status -o json --config", agent.config_file).stdout)[
        "zones"
    ] == [0]
