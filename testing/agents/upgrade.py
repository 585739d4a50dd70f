"""The upgrade procedure of CHANGELOG.md, as measured phases."""

import asyncio
import json
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from agents.deployment import SITE, ZONE, Deployment
from agents.fleet import CHECK_INTERVAL_S, Robot, read_clock_s
from agents.phases import STEADY_S, Figures, run_incident, start_agents

Phase = Callable[[], Awaitable[Figures | None]]
# Longer than a lease, so that the robots depend on a restarted server before the next one stops.
SERVER_RESTART_INTERVAL_S = 4
RECOVERY_TIMEOUT_S = 90
LOAD_ROBOT_ID = "decision-load"


def plan_phases(
    deployment: Deployment, robots: list[Robot], binary: Path
) -> list[tuple[str, Phase]]:
    return [
        ("client upgrade", partial(upgrade_client, deployment, binary)),
        ("replica upgrade", partial(restart_replicas, deployment)),
        ("site upgrade", partial(restart_site, deployment, robots)),
        ("incident", partial(run_incident, deployment, robots)),
        ("upgraded", partial(verify_backups, deployment, "after")),
    ]


async def restart_site(deployment: Deployment, robots: list[Robot]) -> Figures:
    """Restart the gateways and agents together, and measure the time until no robot is degraded."""
    start_s = read_clock_s()
    for gateway in deployment.gateways:
        await asyncio.to_thread(deployment.restart_server, gateway)
    await start_agents(deployment, robots, 0)
    degraded_at_s = read_clock_s()
    while (now_s := read_clock_s()) < min(degraded_at_s + STEADY_S, start_s + RECOVERY_TIMEOUT_S):
        if any(robot.is_degraded(now_s, set(robots)) for robot in robots):
            degraded_at_s = now_s
        await asyncio.sleep(CHECK_INTERVAL_S)
    return {"restart_slowdown_s": degraded_at_s + CHECK_INTERVAL_S - start_s}


async def run_commands(deployment: Deployment, *commands: str) -> list[str]:
    return [(await asyncio.to_thread(deployment.run_qlease, text)).stdout for text in commands]


async def upgrade_client(deployment: Deployment, binary: Path) -> None:
    enrolment = f"robot enrol {LOAD_ROBOT_ID} --site {SITE} --zone {ZONE} --yes"
    enrolment += f" --key-hash {'1' * 64}"
    await run_commands(deployment, enrolment, "backup create --out old.archive")
    deployment.program = binary
    await verify_backups(deployment, "before")


async def restart_replicas(deployment: Deployment) -> Figures:
    """Restart the replicas in turn while decisions are made, and check that each applied once."""

    async def read_record_version() -> int:
        [output] = await run_commands(deployment, f"robot list {LOAD_ROBOT_ID} --output json")
        return int(json.loads(output)[0]["version"])

    async def restart_each_server() -> None:
        for replica in deployment.replicas:
            await asyncio.to_thread(deployment.restart_server, replica)
            await asyncio.sleep(SERVER_RESTART_INTERVAL_S)

    first_version, decision_count = await read_record_version(), 0
    restarts = asyncio.create_task(restart_each_server())
    while not restarts.done():
        for action in ("revoke", "reinstate"):
            await run_commands(deployment, f"robot {action} {LOAD_ROBOT_ID} --reason load --yes")
            decision_count += 1
    await restarts
    applied_count = await read_record_version() - first_version
    if applied_count != decision_count:
        raise RuntimeError(f"{applied_count} decisions were applied, expected {decision_count}")
    return {"decision_count": decision_count}


async def verify_backups(deployment: Deployment, name: str) -> None:
    """Verify the old build's backup, and create and verify the backup `name`."""
    commands = ["backup verify old.archive", f"backup create --out {name}.archive"]
    await asyncio.gather(run_commands(deployment, *commands), asyncio.sleep(STEADY_S))
