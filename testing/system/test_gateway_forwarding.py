"""The wired path between a site's gateways, and the documents that they serve."""

import json

import pytest

from .harness import Cluster, assert_holds, update_config, wait_for_full_speed, wait_until

FORWARDED_METRIC = 'qlease_gateway_requests_total{outcome="forwarded"}'


def count_forwarded_datagrams(cluster: Cluster) -> float:
    return sum(gateway.read_metric(FORWARDED_METRIC) or 0 for gateway in cluster.gateways)


@pytest.mark.parametrize("listen_ip", ["127.0.0.1", "0.0.0.0", "[::]"])
def test_gateways_find_each_other_in_the_directory(cluster: Cluster, listen_ip: str) -> None:
    gateways = cluster.create_gateways(2)
    for gateway in gateways:
        update_config(gateway.config_file, listen_address=f"{listen_ip}:{gateway.port}")
        gateway.start_process()
    addresses = [f"localhost:{gateway.port}" for gateway in gateways]
    cluster.submit_change("site set-gateways north --skip-check", *addresses)
    agents = cluster.start_agents("amr-1", "amr-2")
    wait_for_full_speed(agents)
    wait_until(lambda: count_forwarded_datagrams(cluster) >= 4, "the gateways forward syncs")


def test_robots_keep_full_speed_without_forwarding(cluster: Cluster) -> None:
    gateways = cluster.create_gateways(2)
    for gateway in gateways:
        update_config(gateway.config_file, forwarding_addresses=["127.0.0.1:9"])
        gateway.start_process()
    agents = cluster.start_agents(*(f"amr-{index}" for index in range(6)))
    wait_for_full_speed(agents, 4)
    assert count_forwarded_datagrams(cluster) == 0
    gateways[0].kill_process()
    wait_for_full_speed(agents, 4)


def test_agent_downloads_each_map_once(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    map_file = site.directory / "floor.json"
    for download_count, vertex_count in enumerate([4, 15_000], 1):
        vertices = [{"x": index / 100, "y": index % 2} for index in range(vertex_count)]
        zones = [{"zoneId": "dock", "vertices": vertices}]
        map_file.write_text(json.dumps({"mapId": "ground", "zones": zones}))
        site.submit_change("site set-map north", map_file)
        wait_until(
            lambda: agent.read_log().count("verified the site's map") == download_count,  # noqa: B023
            f"the agent has map {download_count}",
        )
    assert "conservative mode" not in agent.read_log().split("verified the site's map", 1)[1]
    agent.restart_process()
    agent.wait_for_lease()
    assert_holds(
        lambda: agent.read_log().count("verified the site's map") == 2, "the stored map is used", 3
    )
