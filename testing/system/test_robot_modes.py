"""The modes and reasons that agents, gateways and the console report."""

import re
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from .harness import (
    Agent,
    Cluster,
    Console,
    Gateway,
    TcpProxy,
    update_config,
    wait_until,
)
from .harness.fleet import start_fleet

ModeReader = Callable[[], dict[str, int]]
SHARED_ADDRESS = "north.test:7500"


def count_gateway_modes(gateway: Gateway) -> dict[str, int]:
    counts: Counter[str] = Counter()
    pattern = r'(?m)^qlease_gateway_robots\{.*mode="(\w+)".*\} (\d+)'
    for mode, count in re.findall(pattern, gateway.read_endpoint("metrics")[1]):
        counts[mode] += int(count)
    return dict(+counts)


def read_console_modes(console: Console) -> tuple[int, dict[str, int]]:
    """Returns the time of the console's poll, and the modes with a count."""
    status, overview = console.call_api("/overview")
    assert status == 200, overview
    modes = next(site["modes"] for site in overview["sites"] if site["name"] == "north")
    return overview["time_ms"], {mode: count for mode, count in modes.items() if count}


def start_robots(cluster: Cluster, count: int) -> list[Agent]:
    return cluster.start_agents(*(f"robot-{index}" for index in range(count)))


def wait_for_normal_modes(agents: Sequence[Agent], *readers: ModeReader) -> None:
    expected = {"normal": len(agents)}
    wait_until(lambda: all(read() == expected for read in readers), "all robots are normal", 90)


def assert_none_is_silent(agents: Sequence[Agent], duration_s: float, *readers: ModeReader) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        wait_until(lambda: all(agent.has_lease() for agent in agents), "all have leases", 10)
        assert [read().get("silent", 0) for read in readers] == [0] * len(readers)
        time.sleep(1)


def count_reasons(agents: Sequence[Agent], duration_s: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        counts.update(agent.send_request("get_motion")["reason"] for agent in agents)
        time.sleep(0.1)
    return counts


def start_gateways_with_one_name(cluster: Cluster) -> list[Gateway]:
    """Both answer at `SHARED_ADDRESS`, which is the operator's only gateway address."""
    cluster.sandbox.set_host_names(
        {"a.test north.test": "127.0.0.1", "b.test north.test": "127.0.0.2"}
    )
    cluster.environment["RESOLV_MULTI"] = "on"
    gateways = cluster.create_gateways(2)
    for index, gateway in enumerate(gateways):
        update_config(gateway.config_file, listen_address=f"127.0.0.{index + 1}:7500")
        gateway.environment["RESOLV_MULTI"] = "on"
        gateway.start_process()
    for gateway in gateways:
        gateway.wait_for_readiness()
    update_config(cluster.config_file, gateways={"north": [SHARED_ADDRESS]})
    return gateways


def test_gateway_that_the_operator_does_not_list_makes_no_robot_silent(site: Cluster) -> None:
    agents = start_robots(site, 12)
    wait_for_normal_modes(agents, partial(count_gateway_modes, site.gateways[0]))
    console = Console(site.copy_operator("one", gateways={"north": [site.gateways[0].address]}))
    assert_none_is_silent(agents, 40, lambda: read_console_modes(console)[1])


def test_replacement_of_a_gateway_makes_no_robot_silent(cluster: Cluster) -> None:
    (old,) = cluster.start_gateways(1)
    agents = start_robots(cluster, 6)
    (new,) = cluster.create_gateways(1)
    new.start_process()
    readers = [partial(count_gateway_modes, gateway) for gateway in (old, new)]
    wait_for_normal_modes(agents, *readers)
    assert_none_is_silent(agents, 30, *readers)
    cluster.submit_change("site set-gateways north", new.address)
    # A robot counts as silent after 35 s, and gateways poll each other every 5 s.
    assert_none_is_silent(agents, 55, *readers)


def test_one_name_for_two_gateways_makes_no_robot_silent(cluster: Cluster) -> None:
    gateways = start_gateways_with_one_name(cluster)
    cluster.submit_change("site set-gateways north", SHARED_ADDRESS)
    agents = cluster.enrol_agents(*(f"robot-{index}" for index in range(12)))
    for agent in agents:
        agent.environment["RESOLV_MULTI"] = "on"
        agent.start_process()
    for agent in agents:
        agent.wait_for_lease()
    console = Console(cluster)
    readers: list[ModeReader] = [partial(count_gateway_modes, gateway) for gateway in gateways]
    readers.append(lambda: read_console_modes(console)[1])
    wait_for_normal_modes(agents, *readers)
    assert_none_is_silent(agents, 40, *readers)


def test_paused_gateway_behind_one_name_does_not_hide_the_modes(cluster: Cluster) -> None:
    gateways = start_gateways_with_one_name(cluster)
    # The gateway that keeps running has every report.
    cluster.submit_change("site set-gateways north 127.0.0.1:7500")
    agents, console = start_fleet(cluster, 2), Console(cluster)
    # A stall of the host can fail a single poll, and can shorten one attempt.
    for _ in range(2):
        wait_for_normal_modes(agents, lambda: read_console_modes(console)[1])
        gateways[1].pause_process()
        modes_by_time: dict[int, dict[str, int]] = {}
        while len(modes_by_time) < 8:
            modes_by_time.update([read_console_modes(console)])
            time.sleep(0.2)
        gateways[1].resume_process()
        assert sum("unknown" in modes for modes in modes_by_time.values()) < 3, modes_by_time


def test_agent_that_starts_without_quorum_does_not_keep_saying_starting(site: Cluster) -> None:
    (agent,) = start_robots(site, 1)
    for replica in site.replicas[:3]:
        replica.kill_process()
    wait_until(lambda: not any(g.is_ready() for g in site.gateways), "no gateway is ready")
    agent.kill_process()
    agent.start_process()

    def has_cause() -> bool:
        return bool(agent.send_request("get_motion").get("reason", "starting") != "starting")

    wait_until(has_cause, "the agent names a cause", 10)
    assert count_reasons([agent], 20)["starting"] == 0


def test_revoked_robot_does_not_blame_the_gateway_without_uplink(cluster: Cluster) -> None:
    connected, isolated = cluster.start_gateways()
    proxies = [TcpProxy(cluster.sandbox, replica.port) for replica in cluster.replicas]
    update_config(isolated.config_file, replica_addresses=[proxy.address for proxy in proxies])
    isolated.restart_process()
    isolated.wait_for_readiness()
    agents = start_robots(cluster, 4)
    for proxy in proxies:
        proxy.set_connected(False)
    wait_until(lambda: not isolated.is_ready(), "the second gateway has no certificate")
    wait_until(lambda: all(agent.has_lease() for agent in agents), "all have leases")
    cluster.submit_change("robot revoke", *(agent.robot_id for agent in agents))
    count_reasons(agents, 6)
    counts = count_reasons(agents, 25)
    assert connected.is_ready()
    assert counts["no_quorum"] <= 0.1 * counts.total(), counts
