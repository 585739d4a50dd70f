"""Backward steps of all replicas' clocks."""

import json
import time

import pytest

from .harness import (
    Agent,
    Cluster,
    OffsetClock,
    Sandbox,
    assert_holds,
    limit_uplink,
    measure_limits,
    run_command,
    update_config,
    wait_for_full_speed,
    wait_until,
)

LEASE_DURATION_S = 3


def start_site(sandbox: Sandbox, clock: OffsetClock, is_clock_shared: bool = False) -> Cluster:
    """Gives the replicas `clock`, and with `is_clock_shared` also the gateway."""
    cluster = Cluster(sandbox)
    for replica in cluster.replicas:
        replica.environment |= clock.environment
    cluster.start_cluster()
    (gateway,) = cluster.create_gateways(1)
    if is_clock_shared:
        gateway.environment |= clock.environment
    gateway.start_process()
    cluster.submit_change("site set-gateways north", gateway.address)
    gateway.wait_for_readiness()
    return cluster


def start_agents(
    cluster: Cluster, count: int, clock: OffsetClock, **settings: object
) -> list[Agent]:
    agents = cluster.enrol_agents(*(f"amr-{index}" for index in range(count)))
    for agent in agents:
        update_config(agent.config_file, **settings)
        agent.environment |= clock.environment
        agent.start_process()
    wait_for_full_speed(agents, 3)
    return agents


@pytest.mark.parametrize(("step_s", "robot_offset_s"), [(5, 0), (15, 0), (5, -60)])
def test_robots_regain_full_speed_after_correction(
    sandbox: Sandbox, step_s: int, robot_offset_s: int
) -> None:
    clock = OffsetClock(sandbox, step_s)
    cluster = start_site(sandbox, clock)
    agents = start_agents(cluster, 4, OffsetClock(sandbox, robot_offset_s))
    clock.set_offset(0)
    time.sleep(LEASE_DURATION_S)
    cluster.start_replicas()
    wait_until(lambda: not measure_limits(agents, 1)[0], "all robots have full speed", 25)


def test_robot_starts_after_long_step_only_with_new_keys(sandbox: Sandbox) -> None:
    clock = OffsetClock(sandbox, 3600)
    cluster = start_site(sandbox, clock)
    (agent,) = start_agents(cluster, 1, OffsetClock(sandbox))
    clock.set_offset(0)
    cluster.replicas[0].wait_for_log("rotate-keys")
    # A new gateway process serves the attestations from after the step.
    for process in *cluster.replicas, *cluster.gateways, agent:
        process.restart_process()
    cluster.start_replicas()
    assert_holds(lambda: not agent.has_lease(), "the robot gets no quorum time", 8)
    cluster.rotate_keys(1)
    agent.wait_for_lease()


def test_peers_trust_each_other_after_shared_step(sandbox: Sandbox) -> None:
    clock = OffsetClock(sandbox)
    cluster = start_site(sandbox, clock, is_clock_shared=True)
    agents = start_agents(cluster, 2, clock, robot={"quorum_time_interval_s": 5})
    clock.set_offset(-1)
    measure_limits(agents, 20)
    limited_s, description = measure_limits(agents, 20)
    assert limited_s <= 10, description


def test_feeds_keep_their_rate_after_shared_step(sandbox: Sandbox) -> None:
    def read_packet_count() -> int:
        qdiscs = json.loads(run_command("tc -s -j qdisc show dev lo").stdout)
        return next(int(qdisc["packets"]) for qdisc in qdiscs if qdisc["kind"] == "bfifo")

    def has_full_rate() -> bool:
        start_time, initial_count = time.monotonic(), read_packet_count()
        time.sleep(2)
        # Seven feeds have 280 chain values a second, or 70 if they are throttled.
        return (read_packet_count() - initial_count) / (time.monotonic() - start_time) >= 160

    clock = OffsetClock(sandbox)
    cluster = start_site(sandbox, clock, is_clock_shared=True)
    limit_uplink(100_000)
    wait_until(has_full_rate, "the feeds are not throttled")
    clock.set_offset(-1)
    time.sleep(5)
    cluster.gateways[0].wait_for_readiness()
    wait_until(has_full_rate, "the feeds are not throttled after the step", 20)
