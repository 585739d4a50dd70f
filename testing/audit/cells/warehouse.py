"""Two cells with their agents, vehicles and simulated fleets."""

import json
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from system.harness import Agent, Cell, Cells, OffsetClock, Process, poll_until
from system.harness.proxied import ProxiedSite

from audit.cells.floor import create_tracks
from audit.cells.robots import (
    CHANGED_AGENTS,
    LANES,
    MOVED_AGENTS,
    SITES,
    STEADY_AGENTS,
    VEHICLE_VERSIONS,
    FleetManager,
    Planners,
    Vehicle,
)
from audit.history import HistoryWriter, read_clock_us

# Not a speed target. A wait can span many faults of both cells, the proxy and an agent.
LIVENESS_TIMEOUT_S = 180
# Time for a simulated fleet to derive its keys and boot.
FLEET_START_S = 10


class Warehouse:
    """The constructor returns once every robot is enrolled and every process runs."""

    def __init__(self, cells: Cells, seed: int, writer: HistoryWriter) -> None:
        self.cells, self.seed, self.writer = cells, seed, writer
        generator = random.Random(f"{seed}/warehouse")
        self.tracks = create_tracks(LANES, generator)
        self.planners = Planners(self.tracks, writer)
        self.faults_ended = threading.Event()
        # Held while a robot's agent is stopped or restarted.
        self.agent_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        self.agents: dict[str, Agent] = {}
        self.initial_sites = dict.fromkeys(VEHICLE_VERSIONS, "north")
        with ThreadPoolExecutor() as executor:
            tasks = [executor.submit(self._start_agents, site) for site in SITES]
            tasks.append(executor.submit(self._start_vehicles, generator))
            cells.submit_change("cell register")
            for task in tasks:
                task.result()

    def _start_agents(self, site: str) -> None:
        generator = random.Random(f"{self.seed}/{site}/clocks")
        robots = STEADY_AGENTS[site] + CHANGED_AGENTS[site] + MOVED_AGENTS[SITES.index(site) :: 2]
        for agent in self.cells[site].enrol_agents(*robots, zones="dock;aisle"):
            # A slow wall clock must extend neither a lease nor a grant (R7).
            clock = OffsetClock(self.cells.sandbox, generator.choice([0, -1, -5]))
            agent.environment |= clock.environment
            agent.start_process()
            self.agents[agent.robot_id], self.initial_sites[agent.robot_id] = agent, site

    def _start_vehicles(self, generator: random.Random) -> None:
        north, sandbox = self.cells["north"], self.cells.sandbox
        with north.network.enter_namespace():
            site = ProxiedSite(north, [robot.partition(".")[2] for robot in VEHICLE_VERSIONS])
            self.fleet_manager = FleetManager(sandbox, self.writer)
            self.vehicles = {
                robot: Vehicle(sandbox, robot, self.tracks[robot], self.writer)
                for robot in VEHICLE_VERSIONS
            }
            for vehicle in self.vehicles.values():
                vehicle.clock_offset_s = generator.uniform(-3600, 3600)
            self.broker, self.proxies = site.broker, [site.start_proxy()]
            site.approve_robots(list(VEHICLE_VERSIONS))
            # The standby needs the key that the first proxy has created.
            self.proxies.append(site.start_proxy())
        north.submit_change("robot admit --to-zone aisle", *VEHICLE_VERSIONS)

    def carry_robot(self, robot: str, site: str) -> None:
        """Restart the robot's agent in the network of `site`."""
        with self.agent_locks[robot]:
            agent = self.agents[robot]
            self.kill_process(agent)
            agent.network = self.cells[site].network
            agent.start_process()

    def record_exit(self, process: Process) -> None:
        """Record an event if `process`, which should be running, has ended."""
        if not process.is_running():
            response = {"code": process.popen.returncode, "log": process.read_log()[-500:]}
            self.writer.record_event(
                "exit", read_clock_us(), {"log": process.log_file.name}, response
            )

    def kill_process(self, process: Process) -> None:
        self.record_exit(process)
        process.kill_process()

    def record_liveness(self, kind: str, subject: str, condition: Callable[[], object]) -> bool:
        start_us = read_clock_us()
        is_met = bool(poll_until(condition, LIVENESS_TIMEOUT_S, 0.1))
        self.writer.record_event(kind, start_us, {"subject": subject}, {"is_met": is_met})
        return is_met

    def record_trust(self, site: str, robot: str, cause: str, delay_s: float = 0) -> bool:
        """Wait until a steady agent of `site` trusts `robot`, at least `delay_s` from now."""
        start_us = read_clock_us() + delay_s * 1e6
        return self.record_liveness(
            "recovery",
            f"trust in {robot} in {site} for {cause}",
            lambda: self.planners.trusted_at_us[site, robot] > start_us,
        )


class Fleet:
    """The background load of one cell: simulated robots, decisions, and a burst of revocations."""

    def __init__(self, cell: Cell, seed: int, robot_count: int, duration_s: int) -> None:
        self._cell, self._processes = cell, list[Process]()
        self._scenario_file, site = cell.directory / "scenario.toml", cell.default_site
        self._scenario_file.write_text(f"""\
seed = {seed * len(SITES) + SITES.index(site)}
duration_s = {duration_s}
network = "warehouse"
sites = [{{ name = "{site}", robot_count = {robot_count}, zone_count = 2 }}]
clocks = {{ robot_offset_ms = [-250, 250] }}

[decisions]
rate_per_minute = 50
bursts = [{{ at_s = {duration_s // 3}, duration_s = 5, count = {robot_count // 4} }}]
""")
        cell.run_qlease("sim enrol --allow-other-robots", self._scenario_file)

    def start_processes(self) -> None:
        directory, start_at = self._cell.directory, int(time.time()) + FLEET_START_S
        (directory / "shards.txt").write_text(f"{self._cell.ip}:3000\n")
        for name, options in (
            ("shard", f"--shards {directory}/shards.txt --index 0"),
            ("decide", ""),
        ):
            command = f"sim {name} {options} --start-at {start_at} --out {directory}/{name}.part"
            self._processes.append(self._cell.start_qlease(command, self._scenario_file))

    def record_report(self, writer: HistoryWriter) -> None:
        for process in self._processes:
            assert process.wait_for_exit(LIVENESS_TIMEOUT_S) == 0, process.read_log()
        directory, command = self._cell.directory, "sim merge --clock-error-ms 0 --report"
        files = self._scenario_file, *directory.glob("*.part")
        # A violation gives a non-zero exit code and still a report, which the checker judges.
        self._cell.run_qlease(command, directory / "fleet.json", *files, check=False)
        report = json.loads((directory / "fleet.json").read_text())
        writer.record_event("fleet", read_clock_us(), {"site": self._cell.default_site}, report)
