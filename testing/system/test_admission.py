"""Real agents behind a kernel rate limit, whose queue only the gateway's datagrams enter."""

import re
import time
from collections.abc import Callable, Sequence

from .harness import Agent, Cluster, expect_known_bug, wait_until
from .harness.agent import wait_for_full_speed
from .harness.network import limit_uplink
from .harness.process import run_command

AGENT_COUNT = 12
SAMPLE_COUNT = 40
LEASE_DURATION_S = 3


def wait_for_chain(cluster: Cluster, duration_s: float) -> None:
    """Waits until the replicas' current hash chains last for `duration_s` more."""
    lease_file = cluster.directory / "chain.lease"

    def has_long_chain() -> bool:
        cluster.run_qlease(f"lease fetch amr-0 --out {lease_file}")
        # An entry's expiry, and its chain with a step of 25 ms; see docs/protocol/leases.md.
        entry = re.search(rb"(?s)(.{8})\x01\x19\x00(..)", lease_file.read_bytes())
        assert entry
        lease_file.unlink()
        expiry_us, length = (int.from_bytes(field, "little") for field in entry.groups())
        return expiry_us / 1e6 - LEASE_DURATION_S + length * 0.025 > time.time() + duration_s

    wait_until(has_long_chain, "new hash chains", interval_s=1)


def wait_for_renewals(agents: Sequence[Agent]) -> None:
    """Waits until each of `agents` has a lease that was issued after this call."""
    deadline_us = (time.clock_gettime(time.CLOCK_BOOTTIME) + LEASE_DURATION_S) * 1e6
    wait_until(
        lambda: all(
            agent.get_status()["motion"]["valid_until_us"] > deadline_us for agent in agents
        ),
        "all agents have renewed",
    )


def limit_downlink(port: int) -> None:
    """The replies need about 45 kbit/s with proofs, and 12 without. The queue holds 500 ms."""
    limit_uplink(24, f"ip sport {port} 0xffff")
    run_command("tc qdisc replace dev lo parent 1:1 bfifo limit 1500")


def test_overload_sheds_proofs_and_keeps_leases(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    agents = cluster.start_agents(*(f"amr-{index}" for index in range(AGENT_COUNT)))
    wait_for_full_speed(agents)

    def measure_percentages() -> tuple[float, float]:
        """Returns how much of 8 s the agents have a lease, and full speed."""
        lease_count = full_speed_count = 0
        for _ in range(SAMPLE_COUNT):
            time.sleep(0.2)
            for agent in agents:
                neighbours = [other.robot_id for other in agents if other is not agent]
                full_speed_count += agent.has_full_speed(neighbours)
                lease_count += agent.has_lease()
        total = SAMPLE_COUNT * AGENT_COUNT
        return 100 * lease_count / total, 100 * full_speed_count / total

    # New chains need 43 kB of certificates within a lease, which no policy can send at this rate.
    wait_for_chain(cluster, 22)
    wait_for_renewals(agents)
    limit_downlink(gateway.port)
    measure_percentages()
    lease_percent, full_speed_percent = measure_percentages()
    assert full_speed_percent < 80
    run_command("tc qdisc del dev lo root")
    wait_for_full_speed(agents)
    assert lease_percent >= 80


def change_site_behind_limit(cluster: Cluster, agent_count: int) -> Callable[[], int]:
    """Returns a function that counts the agents which have downloaded the new certificate.

    The gateway sends a certificate's fragments as one buffer, which exceeds the queue.
    """
    (gateway,) = cluster.start_gateways(1)
    agents = cluster.start_agents(*(f"amr-{index}" for index in range(agent_count)))
    wait_for_full_speed(agents)
    site_version = max(agent.get_status()["site_version"] for agent in agents)
    limit_downlink(gateway.port)
    cluster.enrol_agents("amr-new")
    return lambda: sum(agent.get_status()["site_version"] > site_version for agent in agents)


def test_outstanding_certificates_pass_the_limit(cluster: Cluster) -> None:
    count_downloads = change_site_behind_limit(cluster, AGENT_COUNT)
    wait_until(lambda: count_downloads() >= AGENT_COUNT / 2, "half have the new certificate", 150)


def test_outstanding_certificates_of_few_agents_pass_the_limit(cluster: Cluster) -> None:
    count_downloads = change_site_behind_limit(cluster, 6)
    # The certificates need 7 s of the link.
    with expect_known_bug("narrow-downlink-ends-all-leases"):
        wait_until(lambda: count_downloads() == 6, "all have the new certificate", 20)
