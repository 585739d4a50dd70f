"""A site whose feeds are slow, interrupted or behind."""

import json
import re
import time

import pytest

from .harness import (
    UPLINK_IP,
    Cluster,
    Gateway,
    Process,
    assert_holds,
    drop_packets,
    limit_uplink,
    measure_limits,
    poll_until,
    remove_packet_filters,
    run_command,
    update_config,
    wait_for_full_speed,
    wait_until,
)
from .harness.fleet import list_limit_reasons, measure_change, start_fleet

SITE_VERSION = "qlease_gateway_site_version"


def import_robots(cluster: Cluster, count: int) -> None:
    cluster.import_robots(f"robot-{index}" for index in range(count))


def format_admission(index: int) -> str:
    return f"robot admit robot-{index} --to-zone aisle"


def block_uplink() -> None:
    drop_packets(f"ip saddr {UPLINK_IP}")
    drop_packets(f"ip daddr {UPLINK_IP}")


def test_gateway_restart_on_slow_uplink_slows_no_robot(site: Cluster) -> None:
    import_robots(site, 1400)
    agents = start_fleet(site, 6)
    limit_uplink(500)
    measure_limits(agents, 5)
    site.gateways[1].stop_process()
    wait_for_full_speed(agents, 3)
    site.gateways[1].start_process()
    # One decision in 3 s is the rate for which the deployment guide gives 0.5 Mbit/s.
    results = [measure_change(site, agents, 3, format_admission(index)) for index in range(10)]
    assert sum(limited_s for limited_s, _ in results) <= 0.5, results


def test_outage_of_slow_uplink_costs_one_snapshot(site: Cluster) -> None:
    import_robots(site, 4000)
    agents = start_fleet(site, 2)
    limit_uplink(500)
    block_uplink()
    time.sleep(6)
    site.submit_change(format_admission(0))
    time.sleep(3)
    remove_packet_filters()
    # Two gateways need 13 s of this uplink for their handshakes and one snapshot each.
    wait_until(lambda: all(agent.has_lease() for agent in agents), "the leases", 20)


def interrupt_uplink(
    cluster: Cluster, gateway: Gateway, reference: Gateway, first_index: int
) -> None:
    """Makes two decisions in an outage. The feed of replica 0 resumes first, as TCP allows."""

    def admit_robot(index: int) -> None:
        version = reference.read_metric(SITE_VERSION)
        cluster.start_change(format_admission(index))
        wait_until(lambda: reference.read_metric(SITE_VERSION) != version, "the admission")

    def is_current() -> bool:
        return gateway.read_metric(SITE_VERSION) == reference.read_metric(SITE_VERSION)

    block_uplink()
    admit_robot(first_index)
    admit_robot(first_index + 1)
    run_command(
        "nft",
        "flush chain inet faults input; add rule inet faults input "
        f"ip saddr {UPLINK_IP} tcp sport != {cluster.first_port} ip length > 100 drop",
    )
    poll_until(is_current, 1.5)
    remove_packet_filters()
    wait_until(is_current, "the current version")


def test_short_outage_starts_no_snapshot_loop(cluster: Cluster) -> None:
    gateway, reference = cluster.create_gateways(2)
    update_config(reference.config_file, replica_addresses=cluster.list_replica_addresses())
    reference.start_process()
    reference.wait_for_readiness()
    import_robots(cluster, 4000)
    run_command(
        "nft",
        "add table ip uplink; add counter ip uplink tcp_bytes;"
        "add chain ip uplink input { type filter hook input priority 1; };"
        f"add rule ip uplink input ip saddr {UPLINK_IP} ip protocol tcp counter name tcp_bytes",
    )

    def read_tcp_size() -> int:
        output = run_command("nft --json list counter ip uplink tcp_bytes").stdout
        return int(json.loads(output)["nftables"][1]["counter"]["bytes"])

    def has_udp_feeds() -> bool:
        udp_feeds = re.findall(r'state="udp"\S* 1', gateway.read_endpoint("metrics")[1])
        return gateway.read_metric("qlease_gateway_grants") == 4000 and len(udp_feeds) >= 5

    # On a loaded machine an outage can exceed 3 s, which closes the connections.
    for attempt_index in range(4):
        # Attestations use TCP only until a connection's first lost datagram.
        gateway.start_process()
        wait_until(has_udp_feeds, "feeds on UDP")
        interrupt_uplink(cluster, gateway, reference, 2 * attempt_index)
        time.sleep(4)
        start_size = read_tcp_size()
        time.sleep(4)
        # A snapshot of 4,000 robots has 230 kB, and idle feeds carry under 10 kB on TCP.
        assert read_tcp_size() - start_size <= 150_000
        gateway.stop_process()


def test_udp_failure_hides_no_attestation(site: Cluster) -> None:
    """The feeds' UDP fails from the first attestation of a new version on. TCP keeps working."""
    # The symptom lasts as long as the replaced chain had been in use.
    chain_age_s, measurement_s = 8, 7
    import_robots(site, 2)
    agents = start_fleet(site, 2)
    datagrams = f"ip saddr {UPLINK_IP} ip protocol udp"
    # For 5 minutes after a lost datagram, attestations use UDP.
    drop_packets(f"{datagrams} numgen inc mod 13 0")
    time.sleep(1)
    remove_packet_filters()
    # Each chain ends at a whole minute of the wall clock, and the next one ends the symptom.
    if (remaining_s := -time.time() % 60) < chain_age_s + measurement_s + 6:
        time.sleep(remaining_s)
    site.submit_change(format_admission(0))
    time.sleep(chain_age_s)
    # Only the fragments of an attestation exceed 600 bytes.
    run_command(
        "nft",
        "add table ip uplink; add set ip uplink blocked { type ipv4_addr; flags dynamic; };"
        "add chain ip uplink input { type filter hook input priority 0; };"
        f"add rule ip uplink input {datagrams} udp length > 600 add @blocked {{ ip saddr }};"
        "add rule ip uplink input ip saddr @blocked ip protocol udp drop",
    )
    limited_s, description = measure_change(site, agents, measurement_s, format_admission(1))
    assert limited_s <= 2, description


def test_restarted_gateway_does_not_suspend_resumed_replica(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    import_robots(cluster, 80)
    cluster.replicas[6].pause_process()
    changes = []
    for index in range(80):
        changes.append(cluster.start_change(format_admission(index)))
        time.sleep(0.3)
    assert {change.wait_for_exit() for change in changes} == {0}
    gateway.restart_process()
    gateway.wait_for_readiness()
    log_offset = len(gateway.read_log())
    cluster.replicas[6].resume_process()
    cluster.replicas[6].wait_for_readiness()
    assert_holds(lambda: "is suspended" not in gateway.read_log()[log_offset:], "no suspension", 2)


def test_neighbour_sees_admission_after_many_label_changes(cluster: Cluster) -> None:
    change_count = 245
    cluster.start_gateways(1)
    agents = start_fleet(cluster, 2)
    cluster.submit_change("robot admit amr-0 --to-zone aisle")
    changes: list[Process] = []
    # Concurrent changes can conflict and exit with 3, so only those that exit with 0 count.
    while (exit_codes := [change.popen.poll() for change in changes]).count(0) < change_count:
        assert set(exit_codes) <= {None, 0, 3}
        running_count = exit_codes.count(None)
        if exit_codes.count(0) + running_count < change_count and running_count < 10:
            changes.append(cluster.start_change(f"robot label amr-1 --set job={len(changes)}"))
        list_limit_reasons(agents)
        time.sleep(0.18)
    wait_for_full_speed(agents, 3)
    cluster.submit_change("robot admit amr-1 --to-zone aisle")
    wait_until(lambda: not any(list_limit_reasons(agents, "aisle")), "full speed in aisle", 20)


def test_both_gateways_report_large_site_on_slow_link(site: Cluster) -> None:
    import_robots(site, 10_000)
    limit_uplink(500, f"ip sport {site.gateways[0].port} 0xfffe")
    # A stall of the machine can end one attempt. The bug ends all.
    for _ in range(3):
        exposure = site.read_json("robot explain robot-0 --contacts --timeout=60")["exposure"]
        warnings = str(exposure["warnings"])
        if len(exposure["uncovered_robots"]) >= 10_000 and "holds are missing" not in warnings:
            return
    pytest.fail(warnings)


def test_zone_names_follow_return_of_quorum(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    agents = start_fleet(cluster, 10)
    for process in *agents, gateway, *cluster.replicas:
        process.stop_process()
    for server in *cluster.replicas[:4], gateway:
        server.start_process()
    for agent in agents:
        time.sleep(2)
        agent.start_process()
    cluster.start_replicas()
    wait_until(lambda: all(agent.has_lease() for agent in agents), "the leases")
    limited_s, description = measure_limits(agents, 17)
    assert limited_s <= 7, description


def test_zone_names_follow_return_of_uplink(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    agents = start_fleet(cluster, 10)
    for agent in agents:
        agent.stop_process()
    gateway.restart_process()
    gateway.wait_for_readiness()
    route = f"unreachable {UPLINK_IP}/32 table local"
    run_command(f"ip route add {route}")
    drop_packets(f"ip saddr {UPLINK_IP}")
    time.sleep(4)
    for agent in agents:
        agent.start_process()
        time.sleep(2)
    remove_packet_filters()
    run_command(f"ip route delete {route}")
    wait_until(lambda: all(agent.has_lease() for agent in agents), "the leases")
    limited_s, description = measure_limits(agents, 25)
    assert limited_s <= 4, description
