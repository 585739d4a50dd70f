"""The phases of one recorded run: set-up, load with faults, and the final reads."""

import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from system.harness import Cells, Process, wait_until

from audit.cells.faults import (
    CLIENT_FAULTS,
    SERVER_FAULTS,
    ClientFaults,
    ServerFaults,
    kill_processes,
)
from audit.cells.limited_keys import LimitedKeys
from audit.cells.operators import COMMAND_TIMEOUT, Cycles, record_command
from audit.cells.robots import CHANGED_AGENTS, LANES, MOVED_AGENTS, SITES, STEADY_AGENTS
from audit.cells.warehouse import LIVENESS_TIMEOUT_S, Fleet, Warehouse
from audit.history import HistoryWriter, Json, read_clock_us
from audit.recorder.processes import Loops

LOCAL_CYCLES = ["revocation", "grant_end", "zone_removal", "zone_end"]
MOVE_CYCLES = ["move", "revoked_move", "killed_move", "ending_move"]


def record_history(cells: Cells, path: Path, seed: int, duration_s: int, fleet_size: int) -> None:
    """Inject faults for `duration_s`, or until each kind has occurred.

    Each cell also serves `fleet_size` simulated robots.
    """
    with closing(HistoryWriter(path)) as writer, closing(Loops(writer)) as loops:
        stream = cells.start_qlease("audit list --follow --from 1 --output json")
        warehouse = Warehouse(cells, seed, writer)
        with ThreadPoolExecutor() as executor:
            keys_task = executor.submit(LimitedKeys, cells["south"], writer)
            fleets = list(
                executor.map(lambda site: Fleet(cells[site], seed, fleet_size, duration_s), SITES)
            )
            server_faults = list(executor.map(partial(ServerFaults, warehouse), SITES))
        limited_keys = keys_task.result()
        settings = limited_keys.settings | {
            "seed": seed,
            "sites": warehouse.initial_sites,
            "tracks": {robot: vars(track) for robot, track in warehouse.tracks.items()},
            "fault_kinds": SERVER_FAULTS + CLIENT_FAULTS,
        }
        writer.record_event("run", read_clock_us(), settings, {})
        for fleet in fleets:
            fleet.start_processes()
        start_clients(warehouse, limited_keys, loops)
        for robot in LANES:
            warehouse.record_trust(warehouse.initial_sites[robot], robot, "the start")
        final_sites = run_faults(warehouse, server_faults, time.monotonic() + duration_s)
        for fleet in fleets:
            fleet.record_report(writer)
        record_final_state(warehouse, final_sites, stream)
        # Their threads must not write to a closed history.
        clients = [vehicle.client for vehicle in warehouse.vehicles.values()]
        for client in warehouse.fleet_manager.client, *clients:
            client.disconnect()
            client.loop_stop()


def start_clients(warehouse: Warehouse, limited_keys: LimitedKeys, loops: Loops) -> None:
    def start_loop(name: str, action: Callable[[random.Random], None], interval_s: float) -> None:
        loops.start_loop(partial(action, random.Random(f"{warehouse.seed}/{name}")), interval_s)

    cells, planners = warehouse.cells, warehouse.planners
    for robot in warehouse.agents:
        # A second object, whose connection no restart closes from another thread.
        client = cells[warehouse.initial_sites[robot]].create_agent(robot)
        start_loop(f"{robot}/scans", partial(planners.check_scan, client), 0.1)
    for site in SITES:
        client = cells[site].create_agent(STEADY_AGENTS[site][1])
        start_loop(f"{site}/surroundings", partial(planners.check_surroundings, client), 0.1)
        start_loop(f"{site}/leases", partial(verify_lease, warehouse, site), 0.3)
    for index, name in enumerate(["ending", "hourly", "hourly", "hourly"]):
        start_loop(f"key-{index}", partial(limited_keys.revoke_robot, name), 2)
    command = f"robot list {' '.join(LANES)} {COMMAND_TIMEOUT}"
    loops.start_loop(partial(record_command, warehouse.writer, cells, "read", command), 0.5)


def verify_lease(warehouse: Warehouse, site: str, generator: random.Random) -> None:
    """Fetch a lease, and verify it at once or close to its expiry."""
    cell, robot = warehouse.cells[site], generator.choice(CHANGED_AGENTS[site] + MOVED_AGENTS)
    lease_file = cell.directory / "robot.lease"
    command = f"lease fetch {robot} --site {site} --timeout 1 --out {lease_file}"
    if cell.run_qlease(command, check=False).returncode == 0:
        time.sleep(generator.choice([0, 0, generator.uniform(0, 3)]))
        start_us = read_clock_us()
        response = {"code": cell.run_qlease("lease verify", lease_file, check=False).returncode}
        request = {"robot": robot, "site": site}
        warehouse.writer.record_event("verification", start_us, request, response)


def run_faults(
    warehouse: Warehouse, server_faults: list[ServerFaults], end_s: float
) -> dict[str, str]:
    """Run the operators' cycles beside the faults, and return each changed robot's last site."""
    generator = random.Random(f"{warehouse.seed}/schedule")
    cycle_kinds = {"acme.revoked": ["revocation"], "acme.ending": ["grant_end"]}
    # The proxy must never pause this one.
    cycle_kinds["acme.admitted"] = ["zone_removal", "zone_end"]
    local_robots = [*CHANGED_AGENTS["north"], *CHANGED_AGENTS["south"]]
    # Each kind is the first cycle of one robot, so even the shortest run has all of them.
    for robots, kinds in (local_robots, LOCAL_CYCLES), (MOVED_AGENTS, MOVE_CYCLES):
        for index, robot in enumerate(generator.sample(robots, len(robots))):
            cycle_kinds[robot] = kinds[index:] + kinds[:index]
    on_site_robots = [robots[0] for robots in CHANGED_AGENTS.values()]
    cycles = {robot: Cycles(warehouse, robot, robot not in on_site_robots) for robot in cycle_kinds}
    fault_kinds = generator.sample(SERVER_FAULTS, len(SERVER_FAULTS))
    with ThreadPoolExecutor(len(cycles) + len(SITES) + 1) as executor:
        operators = [executor.submit(cycles[id_].run_cycles, cycle_kinds[id_]) for id_ in cycles]
        injectors = [executor.submit(ClientFaults(warehouse).inject_faults, end_s)]
        for index, faults in enumerate(server_faults):
            first_kinds = fault_kinds[index :: len(SITES)]
            injectors.append(executor.submit(faults.inject_faults, first_kinds, end_s))
        try:
            for task in injectors:
                task.result()
        finally:
            warehouse.faults_ended.set()
        for task in operators:
            task.result()
    return {robot: cycle.site for robot, cycle in cycles.items()}


def record_final_state(warehouse: Warehouse, final_sites: dict[str, str], stream: Process) -> None:
    """Restart every server, so that the final reads come from what the disks hold."""
    cells, writer = warehouse.cells, warehouse.writer
    servers = [server for site in SITES for server in cells[site].replicas + cells[site].gateways]
    with kill_processes(warehouse, servers):
        pass

    def record_output(kind: str, command: str) -> list[Json]:
        def read_output() -> list[Json] | None:
            response = record_command(writer, cells, kind, command)
            return None if response["code"] else list(response["output"])

        return wait_until(read_output, f"{command} succeeds", LIVENESS_TIMEOUT_S)

    def list_streamed_entries() -> list[Json]:
        lines = stream.read_log().split("\n")[:-1]
        events = [json.loads(line) for line in lines if line.startswith("{")]
        return [event for event in events if event["type"] == "entry"]

    record_output("final_read", f"robot list {' '.join(LANES)}")
    decisions = record_output("final_log", "audit list --from 1")
    expected = {(item["cell"], item["sequence"], len(item["entries"]) - 1) for item in decisions}
    warehouse.record_liveness(
        "recovery",
        "the audit stream",
        lambda: (
            expected
            <= {(item["cell"], item["sequence"], item["index"]) for item in list_streamed_entries()}
        ),
    )
    writer.record_event("stream", read_clock_us(), {}, {"entries": list_streamed_entries()})
    for robot, site in final_sites.items():
        warehouse.record_trust(site, robot, "the end")
    for process in *servers, *warehouse.agents.values(), *warehouse.proxies, warehouse.broker:
        warehouse.record_exit(process)
