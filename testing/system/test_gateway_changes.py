"""Robots while their site's gateways restart, fail or get new addresses."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from .harness import (
    Agent,
    Cluster,
    UdpProxy,
    measure_limits,
    run_command,
    update_config,
    wait_for_full_speed,
    wait_until,
)
from .harness.fleet import list_limit_reasons, measure_change, measure_revocation, start_fleet
from .harness.sites import read_site_file

# Samples are counted instead of seconds, so that a stall of the host adds none.
SAMPLE_INTERVAL_S = 0.05


def lacks_key_proof(agents: list[Agent]) -> bool:
    time.sleep(SAMPLE_INTERVAL_S)
    return "no_key_proof" in list_limit_reasons(agents)


def test_rolling_restart_slows_no_robot(site: Cluster) -> None:
    agents = start_fleet(site, 6)

    def restart_gateways() -> None:
        for _ in range(4):
            for gateway in site.gateways:
                gateway.restart_process()
                gateway.wait_for_readiness()
            time.sleep(6)

    with ThreadPoolExecutor() as executor:
        restarts = executor.submit(restart_gateways)
        limited_s, description = measure_limits(agents, 55)
        restarts.result()
    assert limited_s <= 0.1, description


def test_replacement_does_not_split_site(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    agents = start_fleet(cluster, 6)
    (new_gateway,) = cluster.create_gateways(1)
    new_gateway.start_process()
    new_gateway.wait_for_readiness()
    measure_limits(agents, 20)
    # The measurement lasts until the robots have left the former gateway, which keeps running.
    command = f"site set-gateways north {new_gateway.address}"
    limited_s, description = measure_change(cluster, agents, 130, command)
    assert limited_s <= 1, description


def test_second_port_of_a_gateway_ends_no_trust(cluster: Cluster) -> None:
    for gateway in cluster.create_gateways(2):
        gateway.start_process()
        gateway.wait_for_readiness()
    run_command(
        "nft",
        "add table ip ports; add chain ip ports output { type nat hook output priority -100; };"
        "add rule ip ports output meta l4proto { tcp, udp } th dport { 7600, 7601 } "
        f"dnat to {cluster.gateways[0].address}",
    )
    cluster.submit_change("site set-gateways north 127.0.0.1:7600")
    agents = start_fleet(cluster, 2)
    cluster.submit_change("site set-gateways north 127.0.0.1:7601")
    untrusted_count = updated_count = 0
    for _ in range(2400):
        untrusted_count += lacks_key_proof(agents)
        assert untrusted_count <= 100
        updated_count += all("127.0.0.1:7601" in agent.read_log() for agent in agents)
        if updated_count == 240:
            return
    pytest.fail("the agents did not adopt the new address")


def test_joined_robot_follows_ipv6_gateway(cluster: Cluster) -> None:
    (old_gateway,) = cluster.start_gateways(1)
    (agent,) = start_fleet(cluster, 1)
    (new_gateway,) = cluster.create_gateways(1)
    address = f"[::1]:{new_gateway.port}"
    update_config(new_gateway.config_file, listen_address=address)
    new_gateway.start_process()
    new_gateway.wait_for_readiness()
    cluster.submit_change("site set-gateways north", address)
    wait_until(lambda: address in str(agent.get_status()), "the new address", 120)
    old_gateway.stop_process()
    # The old gateway's last lease ends in this time.
    time.sleep(4)
    agent.wait_for_lease(10)


def test_directory_is_accepted_after_replacement_of_its_signer(cluster: Cluster) -> None:
    (old_gateway,) = cluster.start_gateways(1)
    (agent,) = start_fleet(cluster, 1)
    agent.stop_process()
    cluster.start_gateways(1)
    # The gateway fetches a directory that replica 0 has signed in this time.
    time.sleep(12)
    cluster.replicas[0].stop_process()
    cluster.replace_replica(0)
    agent.start_process()
    agent.wait_for_lease()
    wait_until(lambda: cluster.gateways[1].address in str(agent.get_status()), "the directory", 60)
    measure_limits([agent], 5)
    old_gateway.stop_process()
    limited_s, description = measure_limits([agent], 12)
    assert limited_s <= 3, description


def test_unwritable_site_file_is_reported_and_written_later(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    (agent,) = start_fleet(cluster, 1)
    site_file = agent.state_directory / "sites.toml"
    wait_until(site_file.exists, "the first directory", 120)
    site_file.unlink()
    site_file.mkdir()
    (gateway,) = cluster.start_gateways(1)
    wait_until(lambda: gateway.address in str(agent.get_status()), "the new gateway", 120)
    wait_until(lambda: agent.get_status().get("storage_error"), "storage_error", 20)
    site_file.rmdir()
    wait_until(
        lambda: (
            gateway.address in read_site_file(agent) and not agent.get_status().get("storage_error")
        ),
        "the stored directory",
        20,
    )


@pytest.mark.parametrize("jitter_s", [0, 0.04])
def test_long_round_trip_ends_no_trust(site: Cluster, jitter_s: float) -> None:
    proxy = UdpProxy(site.sandbox, *(gateway.port for gateway in site.gateways))
    agents = start_fleet(site, 4)
    proxy.round_trip_s, proxy.jitter_s = 0.3, jitter_s
    assert sum(lacks_key_proof(agents) for _ in range(1000)) <= 60


def test_past_overload_delays_no_failover(site: Cluster) -> None:
    proxy = UdpProxy(site.sandbox, *(gateway.port for gateway in site.gateways))
    agents = start_fleet(site, 6)
    for gateway in site.gateways:
        proxy.round_trip_s = 0.3
        time.sleep(9)
        proxy.round_trip_s = 0.12
        gateway.kill_process()
        expired_count = 0
        for _ in range(160):
            time.sleep(SAMPLE_INTERVAL_S)
            list_limit_reasons(agents)
            expired_count += not all(agent.has_lease() for agent in agents)
        assert expired_count <= 15
        proxy.round_trip_s = 0
        gateway.start_process()
        gateway.wait_for_readiness()
        wait_for_full_speed(agents, 3)


def test_removal_notice_arrives_although_name_has_an_unused_ipv6_address(cluster: Cluster) -> None:
    cluster.sandbox.set_host_names({"gateway.test": "127.0.0.1"})
    with Path("hosts").open("a") as hosts:
        hosts.write("::1 gateway.test\n")
    (gateway,) = cluster.create_gateways(1)
    gateway.start_process()
    gateway.wait_for_readiness()
    cluster.submit_change(f"site set-gateways north gateway.test:{gateway.port}")
    (agent,) = start_fleet(cluster, 1, listen_address="[::]:0")
    remaining_times_s = []
    for _ in range(5):
        remaining_times_s.append(measure_revocation(cluster, agent))
        cluster.submit_change("robot reinstate", agent.robot_id)
        wait_for_full_speed([agent], 3)
    assert max(remaining_times_s) >= 0.1


def test_restarted_agent_takes_no_notice_from_other_keys_at_its_gateways(site: Cluster) -> None:
    def measure_revocations(count: int) -> float:
        remaining_times_s = []
        for _ in range(count):
            wait_for_full_speed([agent], 3)
            remaining_times_s.append(measure_revocation(site, agent))
            site.submit_change("robot reinstate", agent.robot_id)
        return max(remaining_times_s)

    (agent,) = start_fleet(site, 1)
    agent.stop_process()
    # With the other's key, each gateway is a stranger to the robot.
    for gateway, other in zip(site.gateways, reversed(site.gateways), strict=True):
        update_config(gateway.config_file, key_file=str(other.directory / "gateway.key"))
        gateway.restart_process()
    agent.start_process()
    assert measure_revocations(2) < 0.1
    agent.stop_process()
    (agent.state_directory / "gateway-pins.bin").unlink()
    agent.start_process()
    assert measure_revocations(3) >= 0.1


def test_explanation_uses_report_behind_shared_name(cluster: Cluster) -> None:
    """One of the two addresses of the name has no gateway."""
    (gateway,) = cluster.start_gateways(1)
    (agent,) = start_fleet(cluster, 1)
    cluster.sandbox.set_host_names({"gateways.test": "127.0.0.1"})
    with Path("hosts").open("a") as hosts:
        hosts.write("127.0.0.77 gateways.test\n")
    update_config(cluster.config_file, gateways={"north": [f"gateways.test:{gateway.port}"]})

    def explain_slowdown() -> Any:
        agent.get_limit_reason(zone="aisle")
        explanation = cluster.read_json("robot explain --timeout 40", agent.robot_id)
        report = explanation["report"]
        return (
            "zone_not_admitted" in json.dumps(report) and report["age_ms"] < 10_000 and explanation
        )

    findings = wait_until(explain_slowdown, "the robot's report", interval_s=0.5)["findings"]
    assert "limited" in [finding["code"] for finding in findings]
