"""Run real agents through an incident, and check that they keep their leases and their trust."""

import argparse
import asyncio
import math
import shutil
import signal
import sys
from collections.abc import Awaitable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from system.harness import Sandbox

from agents import network, phases, upgrade
from agents.deployment import Deployment
from agents.fleet import (
    BOOT_SPREAD_S,
    NEIGHBOUR_COUNT,
    POOL_SIZE,
    Robot,
    Workload,
    replay_meetings,
    run_contacts,
    run_planners,
)
from agents.phases import Figures

CASES = ["direct", "shared-address", "nat", "isolated", "rate-limit"]
FIRST_AGENT_PORT, FLOODER_ID = 8000, "flooder"
DEGRADED_PERCENT_MAX, REVOCATION_BOUND_MS, RESTART_SLOWDOWN_MAX_S = 0.1, 2500, 5
# The emulator agrees if each of these figures is within the relative or the absolute tolerance.
TOLERANCES = {
    phases.FRAME_RATE_KEY: (0.1, 0),
    phases.BYTE_RATE_KEY: (0.1, 0),
    "degraded_percent": (0.3, 0.5),
}


def parse_arguments() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser("testing/agents/run", description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("binary", type=resolve_path, help="the `qlease` command to test")
    parser.add_argument("--agents", type=int, default=200, help="default: %(default)s")
    parser.add_argument("--seed", type=int, default=1, help="determines the contacts")
    parser.add_argument("--flood", action="store_true", help="add a flooding robot")
    parser.add_argument("--capacity-mbit-s", type=float, default=50, help="for `rate-limit`")
    parser.add_argument(
        "--upgrade-to",
        type=resolve_path,
        metavar="BINARY",
        help="carry out the upgrade procedure of CHANGELOG.md",
    )
    parser.add_argument(
        "--begin-contacts", action="store_true", help="call begin_contact, not check_surroundings"
    )
    arguments = parser.parse_args()
    if arguments.agents <= POOL_SIZE:
        parser.error(f"--agents is {arguments.agents}, expected more than {POOL_SIZE}")
    return arguments


def create_fleet(
    deployment: Deployment, arguments: argparse.Namespace, workload: Workload | None
) -> list[Robot]:
    def get_address(index: int) -> tuple[str, int]:
        host_index = 0 if arguments.case == "shared-address" else index
        return str(network.ROBOT_HOSTS[1 + host_index]), FIRST_AGENT_PORT + index

    # An ID determines the times of a robot's contact reports and of its epoch preview's download.
    robot_ids = workload["robot_ids"] if workload else map("amr-{}".format, range(arguments.agents))
    robots = [Robot(robot_id, get_address(index)) for index, robot_id in enumerate(robot_ids)]
    agents = {robot.robot_id: (robot.address, network.GATEWAY_ADDRESSES) for robot in robots}
    flood_host, flood_port = get_address(len(robots))
    proxies = [(flood_host, port) for _, port in network.GATEWAY_ADDRESSES]
    deployment.enrol_fleet(agents | {FLOODER_ID: ((flood_host, flood_port), proxies)})
    if arguments.flood:
        deployment.start_flood(flood_host)
        deployment.start_agent(FLOODER_ID)
    return robots


async def run_phases(
    deployment: Deployment,
    robots: list[Robot],
    arguments: argparse.Namespace,
    workload: Workload | None,
) -> dict[str, Figures]:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(len(robots)))
    results = {}

    async def run_phase(name: str, phase: Awaitable[Figures | None]) -> None:
        results[name] = await phases.measure_phase(robots, phase, arguments.capacity_mbit_s)
        print_figures(name, results[name])

    planners = asyncio.create_task(run_planners(robots, arguments.seed, arguments.begin_contacts))
    contacts = asyncio.create_task(
        replay_meetings(robots, workload, phases.WARM_UP_S)
        if workload
        else run_contacts(robots, arguments.seed)
    )
    await phases.start_agents(deployment, robots, BOOT_SPREAD_S / len(robots))
    await asyncio.sleep(phases.WARM_UP_S)
    await run_phase("steady", asyncio.sleep(phases.STEADY_S))
    if binary := arguments.upgrade_to:
        for name, start_phase in upgrade.plan_phases(deployment, robots, binary):
            await run_phase(name, start_phase())
    else:
        await run_phase("incident", phases.run_incident(deployment, robots, workload))
    planners.cancel()
    contacts.cancel()
    await asyncio.gather(*(robot.disconnect() for robot in robots))
    return results


def print_figures(name: str, figures: Figures) -> None:
    print(f"{name}:", ", ".join(f"{key}={value:.4g}" for key, value in figures.items()), flush=True)


def iter_failures(results: dict[str, Figures], emulated: dict[str, Figures]) -> Iterator[str]:
    for name, figures in results.items():
        if figures["neighbour_count"] < NEIGHBOUR_COUNT / 2:
            yield f"{name}: robots checked fewer than half of their neighbours"
        if figures.get("verdict_validity_after_ack_max_ms", 0) > REVOCATION_BOUND_MS:
            yield f"{name}: a revoked robot was trusted for more than {REVOCATION_BOUND_MS} ms"
        if "restart_slowdown_s" in figures:
            if figures["restart_slowdown_s"] > RESTART_SLOWDOWN_MAX_S:
                yield f"{name}: robots were degraded for more than {RESTART_SLOWDOWN_MAX_S} s"
        elif name in emulated:
            print_figures(f"{name} in the emulator", emulated[name])
            for key, (share, points) in TOLERANCES.items():
                if not math.isclose(
                    figures[key], emulated[name][key], rel_tol=share, abs_tol=points
                ):
                    yield f"{name}: {key} differs from the emulator's"
        elif figures["degraded_percent"] > DEGRADED_PERCENT_MAX:
            yield f"{name}: degraded_percent exceeds {DEGRADED_PERCENT_MAX}"
        elif figures["conservative_percent"] > 0:
            yield f"{name}: a lease lapsed"


def run_case(sandbox: Sandbox, arguments: argparse.Namespace) -> list[str]:
    """Return the failures."""
    network.create_hosts()
    match arguments.case:
        case "nat":
            network.translate_robot_addresses()
        case "isolated":
            network.isolate_robots()
        case "rate-limit":
            network.limit_channel(arguments.capacity_mbit_s)
    deployment = Deployment(sandbox, arguments.binary)
    emulated: dict[str, Figures] = {}
    workload = None
    if arguments.case == "rate-limit":
        emulated, workload = phases.emulate_phases(
            deployment, arguments.agents, arguments.capacity_mbit_s, arguments.seed
        )
    deployment.start_servers(is_previous_release=arguments.upgrade_to is not None)
    robots = create_fleet(deployment, arguments, workload)
    if arguments.case == "rate-limit":
        phases.wait_for_new_chains()
    results = asyncio.run(run_phases(deployment, robots, arguments, workload))
    failures = [f"{name} exited" for name in deployment.list_exited_processes()]
    for process in sandbox.processes:
        process.kill_process()
    return [*failures, *iter_failures(results, emulated)]


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with Sandbox(should_keep_files=True) as sandbox, sandbox.enter_namespaces():
        failures = run_case(sandbox, arguments)
    if failures:
        sys.exit("\n".join([*failures, f"FAILED; the logs are in {sandbox.directory}"]))
    shutil.rmtree(sandbox.directory)


if __name__ == "__main__":
    main()
