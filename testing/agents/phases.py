"""The measured phases of a run, and the same phases in the emulator."""

import asyncio
import hashlib
import json
import time
from collections import Counter
from collections.abc import Awaitable
from pathlib import Path

from agents import network
from agents.deployment import SITE, Deployment
from agents.fleet import (
    BOOT_SPREAD_S,
    MEAN_CONTACT_S,
    NEIGHBOUR_COUNT,
    POOL_SIZE,
    Robot,
    Workload,
    count_checks,
    read_clock_s,
)

Figures = dict[str, float]
WARM_UP_S, STEADY_S, BURST_S, INCIDENT_S = 10, 6, 5, 12
REVOKED_SHARE = 0.2
FRAME_RATE_KEY, BYTE_RATE_KEY = "radio_frames_per_robot_s", "radio_bytes_per_robot_s"

# The replicas' defaults, and a bound on the duration of a run with its set-up.
ATTESTATION_INTERVAL_S, CHAIN_DURATION_S, RUN_DURATION_MAX_S = 0.025, 60, 45


def wait_for_new_chains() -> None:
    """Wait until the site's hash chains outlast a run.

    Every robot downloads a certificate when they end. That adds 30% to the frames of `STEADY_S`,
    so two runs are comparable only if neither has it.
    """
    encoded_site = len(SITE).to_bytes(4, "little") + SITE.encode()
    site_id = int.from_bytes(hashlib.sha256(b"qlease/site\0" + encoded_site).digest()[:4], "little")
    remaining_s = -(time.time() + site_id * ATTESTATION_INTERVAL_S) % CHAIN_DURATION_S
    if remaining_s < RUN_DURATION_MAX_S:
        time.sleep(remaining_s)


async def measure_phase(
    robots: list[Robot], phase: Awaitable[Figures | None], capacity_mbit_s: float
) -> Figures:
    counts: Counter[str] = Counter()
    start_s, start_counts = read_clock_s(), network.read_channel_counts()
    checks = asyncio.create_task(count_checks(robots, counts))
    figures = await phase or {}
    checks.cancel()
    if channel := network.read_channel_counts() - start_counts:
        duration_s = read_clock_s() - start_s
        overhead_bytes = channel["packets"] * network.compute_overhead_bytes(capacity_mbit_s)
        figures[BYTE_RATE_KEY] = (channel["bytes"] - overhead_bytes) / len(robots) / duration_s
        figures[FRAME_RATE_KEY] = channel["packets"] / len(robots) / duration_s
    for key in ("limited", "degraded", "conservative"):
        figures[f"{key}_percent"] = 100 * counts[key] / counts["eligible"]
    figures["generator_late_percent"] = 100 * counts["late_rounds"] / counts["rounds"]
    return figures | {"neighbour_count": counts["peer_checks"] / counts["eligible"]}


async def run_incident(
    deployment: Deployment, robots: list[Robot], workload: Workload | None
) -> Figures:
    """Revoke `REVOKED_SHARE` of `robots` over `BURST_S`, each in a decision of its own."""
    targets = robots[:: round(1 / REVOKED_SHARE)]
    if workload:
        targets = [robots[decision["robot"]] for decision in workload["decisions"]]
    acknowledged_at_s: dict[str, float] = {}

    async def revoke_robot(index: int, robot: Robot) -> None:
        await asyncio.sleep(BURST_S * index / len(targets))
        robot.is_admitted = False
        await asyncio.to_thread(
            deployment.run_qlease, f"robot revoke {robot.robot_id} --reason incident --yes"
        )
        acknowledged_at_s[robot.robot_id] = read_clock_s()

    await asyncio.gather(
        asyncio.sleep(INCIDENT_S), *(revoke_robot(*target) for target in enumerate(targets))
    )
    trust_s = max(
        robot.trusted_until_max_s.get(target, 0) - time_s
        for robot in robots
        for target, time_s in acknowledged_at_s.items()
    )
    return {"verdict_validity_after_ack_max_ms": 1e3 * max(0, trust_s)}


async def start_agents(deployment: Deployment, robots: list[Robot], interval_s: float) -> None:
    """Start or restart the agents of `robots`, `interval_s` apart."""

    async def start_agent(index: int, robot: Robot) -> None:
        await asyncio.sleep(index * interval_s)
        await robot.disconnect()
        await asyncio.to_thread(deployment.start_agent, robot.robot_id)
        await robot.connect(deployment.agents[robot.robot_id].socket_path)

    await asyncio.gather(*(start_agent(*entry) for entry in enumerate(robots)))


def emulate_phases(
    deployment: Deployment, robot_count: int, capacity_mbit_s: float, seed: int
) -> tuple[dict[str, Figures], Workload]:
    """Run `steady` and `incident` in the simulator, on a radio with only a capacity limit."""
    Path("scenario.toml").write_text(f"""\
seed = {seed}
duration_s = {STEADY_S + INCIDENT_S}
sites = [{{ name = "{SITE}", robot_count = {robot_count}, zone_count = 1 }}]
fleet.boot_spread_s = {BOOT_SPREAD_S}
fleet.warm_up_s = {WARM_UP_S}
fleet.workload_file = "workload.json"
windows = [
  {{ name = "steady", from_s = 0, to_s = {STEADY_S} }},
  {{ name = "incident", from_s = {STEADY_S}, to_s = {STEADY_S + INCIDENT_S} }},
]

[neighbours]
mean_count = {NEIGHBOUR_COUNT}
mean_contact_s = {MEAN_CONTACT_S}
pool_size = {POOL_SIZE}
pair_keys = "cold"

[network.radio]
robots_per_access_point = {robot_count}
capacity_mbit_s = {capacity_mbit_s}
frame_overhead_us = {network.FRAME_OVERHEAD_US}
queue_ms = {network.QUEUE_MS}

[[decisions.bursts]]
at_s = {STEADY_S}
duration_s = {BURST_S}
count = {round(robot_count * REVOKED_SHARE)}
""")
    wait_for_new_chains()
    deployment.run_qlease("sim run scenario.toml --report report.json")
    report = json.loads(Path("report.json").read_text())
    keys = (
        BYTE_RATE_KEY,
        FRAME_RATE_KEY,
        "limited_percent",
        "degraded_percent",
        "conservative_percent",
    )
    windows = report["windows"].items()
    figures = {name: {key: window[key] for key in keys} for name, window in windows}
    return figures, json.loads(Path("workload.json").read_text())
