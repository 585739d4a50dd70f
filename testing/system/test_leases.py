"""A robot's lease, through revocations and through faults of the servers."""

from .harness import (
    Cluster,
    Console,
    Sandbox,
    TcpProxy,
    UdpProxy,
    assert_holds,
    drop_packets,
    remove_packet_filters,
    wait_for_full_speed,
    wait_until,
)
from .harness.peers import REPLICA_IDS, PeerNetwork


def test_revocation_ends_lease_and_trust(shared_cluster: Cluster) -> None:
    suspect, witness = shared_cluster.start_agents("lease-suspect", "lease-witness")
    wait_for_full_speed([suspect, witness])
    shared_cluster.submit_change("robot revoke", suspect.robot_id)
    wait_until(lambda: not suspect.has_lease(), "the lease ends")
    wait_until(lambda: not witness.has_full_speed([suspect.robot_id]), "the trust ends")
    assert witness.has_lease()


def test_console_shows_imported_robot(shared_cluster: Cluster) -> None:
    shared_cluster.import_robots(["lease-imported"])
    status, body = Console(shared_cluster).call_api("/robots/lease-imported")
    assert status == 200, body


def test_lease_needs_five_replicas(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    site.replicas[0].kill_process()
    site.replicas[1].kill_process()
    site.replicas[2].pause_process()
    wait_until(lambda: not agent.has_lease(), "the lease ends")
    assert_holds(lambda: not agent.has_lease(), "the robot has no lease", 2)
    site.replicas[2].resume_process()
    agent.wait_for_lease()


def test_lease_returns_after_radio_outage(site: Cluster) -> None:
    UdpProxy(site.sandbox, *(gateway.port for gateway in site.gateways)).round_trip_s = 0.05
    (agent,) = site.enrol_agents("amr-1")
    agent.start_process()
    agent.wait_for_lease()
    drop_packets("udp dport { 7500, 7501 }")
    wait_until(lambda: not agent.has_lease(), "the lease ends")
    remove_packet_filters()
    agent.wait_for_lease()


def test_revocation_needs_reachable_replicas(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    proxies = [TcpProxy(cluster.sandbox, replica.port) for replica in cluster.replicas]
    remote = cluster.copy_operator("remote", replica_addresses=[p.address for p in proxies])
    assert remote.get_robot_statuses() == {"amr-1": "active"}
    for proxy in proxies:
        proxy.set_connected(False)
    result = remote.run_qlease("robot revoke amr-1 --reason test --yes --timeout 1", check=False)
    assert result.returncode != 0
    assert cluster.get_robot_statuses() == {"amr-1": "active"}


def test_revocation_ends_trust_before_its_block(sandbox: Sandbox) -> None:
    cluster = Cluster(sandbox)
    network = PeerNetwork(cluster)
    cluster.start_cluster()
    cluster.start_gateways(2)
    suspect, witness = cluster.start_agents("amr-1", "amr-2")
    wait_for_full_speed([suspect, witness])
    network.block_links(REPLICA_IDS[:4], REPLICA_IDS[4:])
    revocation = cluster.start_change("robot revoke", suspect.robot_id)
    wait_until(lambda: witness.get_limit_reason([suspect.robot_id]), "the trust ends")
    assert witness.get_limit_reason([suspect.robot_id]) == "grant_removed"
    assert not suspect.has_lease()
    network.blocked_directions = set()
    assert revocation.wait_for_exit() == 0
    cluster.submit_change("robot reinstate", suspect.robot_id)
    wait_for_full_speed([suspect, witness])
