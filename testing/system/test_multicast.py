"""Certificates that gateways multicast to agents."""

from .harness import Cluster, assert_holds, update_config, wait_until
from .harness.network import drop_packets

GROUP = "239.255.74.1:7410"


def test_agent_follows_site_changes_without_downloading_signatures(cluster: Cluster) -> None:
    (gateway,) = cluster.create_gateways(1)
    update_config(gateway.config_file, multicast_group="10.0.0.1:7410")
    result = cluster.run_qlease("gateway --config", gateway.config_file, check=False)
    assert result.returncode and "expected an IPv4 multicast address" in result.stderr

    update_config(gateway.config_file, multicast_group=GROUP)
    gateway.start_process()
    gateway.wait_for_readiness()
    listener, other = cluster.enrol_agents("amr-1", "amr-2")
    update_config(listener.config_file, multicast_group=GROUP)
    for agent in listener, other:
        agent.start_process()
        agent.wait_for_lease()
    # Only a download of signatures has datagrams of this size.
    drop_packets(f"udp sport {gateway.port} udp length > 1200")
    cluster.import_robots(["amr-3"])
    wait_until(lambda: not other.has_lease(), "the agent without multicast gets no certificate")
    listener.wait_for_lease()
    assert_holds(listener.has_lease, "the agent with multicast has a lease", 3)
