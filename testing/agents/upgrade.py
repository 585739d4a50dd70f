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
RECOVERY_TIMEOUT_S = 90
LOAD_ROBOT_ID = "decision-load"


def plan_phases(
    deployment: Deployment, robots: list[Robot], binary: Path
) -> list[tuple[str, Phase]]:
    return [
        ("client upgrade", partial(upgrade_client, deployment, binary)),
        ("first replica", partial(run_with_decisions, deployment, restart_first_replica)),
        ("joint restart", partial(run_with_decisions, deployment, partial(restart_others, robots))),
        ("after the restart", partial(asyncio.sleep, STEADY_S)),
        ("incident", partial(run_incident, deployment, robots, None)),
        ("upgraded", partial(verify_backups, deployment, "after")),
    ]


async def restart_first_replica(deployment: Deployment) -> Figures:
    await asyncio.to_thread(deployment.restart_server, deployment.replicas[0])
    await asyncio.sleep(STEADY_S)
    return {}


async def restart_others(robots: list[Robot], deployment: Deployment) -> Figures:
    """Restart all other processes together, and measure the time until no robot is degraded."""
    deployment.configure_forwarding()
    start_s, servers = read_clock_s(), [*deployment.replicas[1:], *deployment.gateways]
    await asyncio.gather(
        *(asyncio.to_thread(deployment.restart_server, server) for server in servers),
        start_agents(deployment, robots, 0),
    )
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


async def run_with_decisions(
    deployment: Deployment, restart_processes: Callable[[Deployment], Awaitable[Figures]]
) -> Figures:
    """Run `restart_processes` while decisions are made, and check that each applied once."""

    async def read_record_version() -> int:
        [output] = await run_commands(deployment, f"robot list {LOAD_ROBOT_ID} --output json")
        return int(json.loads(output)[0]["version"])

    first_version, decision_count = await read_record_version(), 0
    restarts = asyncio.ensure_future(restart_processes(deployment))
    while not restarts.done():
        for action in ("revoke", "reinstate --all-revocations"):
            command = f"robot {action} {LOAD_ROBOT_ID} --reason load --yes"
            result = await asyncio.to_thread(deployment.run_qlease, command, check=False)
            if result.returncode == 0:
                decision_count += 1
            # Until the last replica is upgraded, the new client only removes trust.
            elif action == "revoke" or "upgrade is not complete" not in result.stderr:
                raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
    figures = await restarts
    applied_count = await read_record_version() - first_version
    if applied_count != decision_count:
        raise RuntimeError(f"{applied_count} decisions were applied, expected {decision_count}")
    return figures | {"decision_count": decision_count}


async def verify_backups(deployment: Deployment, name: str) -> None:
    """Verify the old build's backup, and create and verify the backup `name`."""
    commands = ["backup verify old.archive", f"backup create --out {name}.archive"]
    await asyncio.gather(run_commands(deployment, *commands), asyncio.sleep(STEADY_S))
