"""Overlapping stalls, failovers and changes, beside two Byzantine replicas. `-s` prints times."""

import shutil
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import pytest

from .harness import (
    QLEASE,
    Agent,
    Cluster,
    Process,
    assert_holds,
    limit_uplink,
    wait_for_full_speed,
    wait_until,
)
from .harness.contacts import list_contact_ids, read_exposure

REVOCATION_BOUND_S = 2.5


@dataclass
class Site:
    cluster: Cluster
    agents: list[Agent]
    suspect: Agent

    def wait_for_recovery(self, cause: str) -> None:
        def has_full_speed(agent: Agent) -> bool:
            others = [other.robot_id for other in self.agents if other is not agent]
            return agent.has_full_speed(others)

        start_time = time.monotonic()
        wait_until(lambda: all(map(has_full_speed, self.agents)), f"recovery from {cause}", 60)
        print(f"recovery from {cause}: {time.monotonic() - start_time:.2f} s")
        wait_for_full_speed(self.agents)

    def is_suspect_trusted(self) -> bool:
        return any(agent.has_full_speed([self.suspect.robot_id]) for agent in self.agents)

    def assert_suspect_is_distrusted(self) -> None:
        """Call it after the acknowledgement of its revocation (P3)."""
        time.sleep(REVOCATION_BOUND_S)
        assert_holds(lambda: not self.is_suspect_trusted(), "the suspect is distrusted", 1)
        assert not self.suspect.has_lease()

    def wait_for_slowdown(self) -> None:
        wait_until(lambda: not any(map(Agent.has_lease, self.agents)), "all leases have ended")


@pytest.fixture
def faulty_site(cluster: Cluster) -> Site:
    """Every lease needs replicas 2 to 6."""
    cluster.start_gateways()
    suspect, *agents = cluster.start_agents("suspect", "amr-1", "amr-2", "amr-3")
    for replica in cluster.replicas[:2]:
        replica.kill_process()
        replica.command[0] = f"{QLEASE}-chaos"
        replica.command.append("--behaviours=sign_stale_state,equivocate")
        replica.start_process()
    wait_for_full_speed([suspect, *agents])
    return Site(cluster, agents, suspect)


@contextmanager
def pause_processes(processes: Sequence[Process]) -> Iterator[None]:
    for process in processes:
        process.pause_process()
    yield
    for process in processes:
        process.resume_process()


def test_gateway_dies_in_a_stall_with_a_waiting_revocation(faulty_site: Site) -> None:
    cluster = faulty_site.cluster
    with pause_processes(cluster.replicas[2:5]):
        revocation = cluster.start_change("robot revoke suspect")
        faulty_site.wait_for_slowdown()
        cluster.gateways[0].kill_process()
        time.sleep(2)
    faulty_site.wait_for_recovery("a stall without a gateway")
    assert revocation.wait_for_exit() == 0
    faulty_site.assert_suspect_is_distrusted()


def test_everything_restarts_in_a_stall(faulty_site: Site) -> None:
    cluster = faulty_site.cluster
    cluster.submit_change("robot revoke suspect")
    with pause_processes(cluster.replicas):
        faulty_site.wait_for_slowdown()
        for process in [*cluster.gateways, faulty_site.agents[0], faulty_site.suspect]:
            process.kill_process()
            process.start_process()
        time.sleep(5)
    faulty_site.wait_for_recovery("restarts in a stall")
    faulty_site.assert_suspect_is_distrusted()


def test_paused_gateway_takes_over_after_an_import_rotations_and_a_pruning(
    faulty_site: Site,
) -> None:
    cluster = faulty_site.cluster
    with pause_processes(cluster.gateways[:1]):
        cluster.import_robots(f"bulk-{number}" for number in range(10_000))
        cluster.rotate_keys(2)
        cluster.submit_change("robot revoke suspect")
        cluster.run_qlease("audit export --out archive --timeout 60")
        cluster.submit_change("audit prune --archive archive")
        faulty_site.wait_for_recovery("changes beside a paused gateway")
        cluster.gateways[1].kill_process()
    # Every lease of the killed gateway has then ended.
    time.sleep(3)
    faulty_site.wait_for_recovery("a failover to an outdated gateway")
    faulty_site.assert_suspect_is_distrusted()


def test_paused_site_misses_a_rotation_and_resumes_without_a_quorum(faulty_site: Site) -> None:
    cluster = faulty_site.cluster
    with pause_processes([*cluster.gateways, faulty_site.agents[0], faulty_site.suspect]):
        cluster.submit_change("robot revoke suspect")
        cluster.rotate_keys(1)
        faulty_site.agents[1].kill_process()
        for replica in cluster.replicas[2:]:
            replica.kill_process()
    faulty_site.agents[1].start_process()
    faulty_site.assert_suspect_is_distrusted()
    for replica in cluster.replicas[2:]:
        replica.start_process()
    faulty_site.wait_for_recovery("a restart of the correct replicas")
    faulty_site.assert_suspect_is_distrusted()


def test_only_gateway_restarts_on_a_thin_uplink_between_an_import_and_a_stall(
    faulty_site: Site,
) -> None:
    cluster = faulty_site.cluster
    limit_uplink(1000)
    cluster.gateways[0].kill_process()
    cluster.import_robots(f"bulk-{number}" for number in range(10_000))
    cluster.gateways[1].restart_process()
    cluster.rotate_keys(1)
    cluster.submit_change("robot revoke suspect")
    with pause_processes(cluster.replicas):
        time.sleep(4)
    faulty_site.wait_for_recovery("a stall during the download of 10,000 grants")
    faulty_site.assert_suspect_is_distrusted()


def test_grant_ends_in_a_stall_and_is_extended_during_a_failover(faulty_site: Site) -> None:
    cluster = faulty_site.cluster
    cluster.submit_change("robot set-end suspect --until 6s")
    with pause_processes(cluster.replicas):
        time.sleep(6)
    faulty_site.wait_for_recovery("a stall in which a grant ends")
    assert not faulty_site.is_suspect_trusted()
    cluster.gateways[0].kill_process()
    cluster.submit_change("robot set-end suspect --until 1h")
    faulty_site.agents.append(faulty_site.suspect)
    faulty_site.wait_for_recovery("an extension during a failover")


def test_contacts_outlast_a_stall_a_rotation_and_the_loss_of_a_gateway(faulty_site: Site) -> None:
    def has_contacts() -> bool:
        contact_ids = list_contact_ids(read_exposure(cluster, "suspect"))
        return sorted(contact_ids) == [agent.robot_id for agent in faulty_site.agents]

    cluster = faulty_site.cluster
    lost, remaining = cluster.gateways
    with pause_processes([*cluster.replicas, remaining]):
        faulty_site.wait_for_slowdown()
    cluster.rotate_keys(1)
    cluster.submit_change("robot revoke suspect")
    faulty_site.suspect.kill_process()
    lost.kill_process()
    shutil.rmtree(lost.directory)
    wait_until(has_contacts, "the remaining gateway lists the contacts", 90, 1)
    remaining.stop_process()
    for agent in faulty_site.agents:
        agent.kill_process()
    remaining.start_process()
    start_time = time.monotonic()
    wait_until(has_contacts, "the restarted gateway lists the contacts", 30)
    print(f"contacts after a restart: {time.monotonic() - start_time:.2f} s")
