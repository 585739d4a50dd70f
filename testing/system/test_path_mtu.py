"""Paths that drop large datagrams without notice, as tunnels and cellular links can."""

from .harness import Cluster, assert_holds
from .harness.network import drop_packets


def test_agent_gets_certificates_on_a_path_with_the_minimum_mtu(cluster: Cluster) -> None:
    (gateway,) = cluster.create_gateways(1)
    gateway.start_process()
    gateway.wait_for_readiness()
    drop_packets(f"udp sport {gateway.port} udp length > 1240")
    (agent,) = cluster.enrol_agents("amr-1")
    agent.start_process()
    agent.wait_for_lease()
    cluster.import_robots(["amr-2"])
    assert_holds(agent.has_lease, "the agent keeps its lease through a change of the site", 4)
