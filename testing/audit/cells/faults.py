"""The faults of each cell's servers, and of the agents, the proxy and the broker."""

import itertools
import random
import shutil
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from system.harness import (
    REPLICA_COUNT,
    UPLINK_IP,
    Process,
    drop_packets,
    limit_uplink,
    remove_packet_filters,
    run_command,
    wait_until,
)

from audit.cells.robots import CHANGED_AGENTS, MOVED_AGENTS, STEADY_AGENTS
from audit.cells.warehouse import Warehouse
from audit.history import read_clock_us
from audit.recorder.schedule import choose_behaviours

SERVER_FAULTS = [
    *("pause_quorum", "kill_quorum", "restart_all", "empty_disk", "block_replicas"),
    *("kill_gateways", "pause_gateways", "cut_wan", "cut_uplink", "cut_radio", "lossy_radio"),
    "congest_radio",
]
CLIENT_FAULTS = [
    *("pause_agent", "kill_agent", "wipe_agent", "pause_proxy", "kill_proxy"),
    *("pause_broker", "kill_broker", "delay_vehicles"),
]
# These last longer than a lease and a command's timeout.
LONG_FAULTS = ("pause_quorum", "kill_quorum", "cut_wan")
LEASE_LIFETIME_S = 3.05
# A restarted Byzantine replica is correct for this long, so that it has state to sign.
BYZANTINE_RECOVERY_S = 1


def is_stopped(process: Process) -> bool:
    try:
        paths = Path(f"/proc/{process.popen.pid}/task").glob("*/status")
        return all("State:\tT" in path.read_text() for path in paths)
    except OSError:  # A thread ended during the scan.
        return False


@contextmanager
def pause_processes(processes: Sequence[Process]) -> Iterator[None]:
    for process in processes:
        process.pause_process()
    wait_until(lambda: all(map(is_stopped, processes)), "the processes have stopped")
    yield
    for process in processes:
        process.resume_process()


@contextmanager
def kill_processes(
    warehouse: Warehouse, processes: Sequence[Process], deleted_paths: Sequence[Path] = ()
) -> Iterator[None]:
    for process in processes:
        warehouse.kill_process(process)
    for path in deleted_paths:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
    yield
    for process in processes:
        process.start_process()


@contextmanager
def filter_packets(*matches: str) -> Iterator[None]:
    for match in matches:
        drop_packets(match)
    yield
    remove_packet_filters()


class ServerFaults:
    """One fault at a time in the cell `site`, which also has two Byzantine replicas."""

    def __init__(self, warehouse: Warehouse, site: str) -> None:
        self._warehouse, self._site, self._cell = warehouse, site, warehouse.cells[site]
        self._generator = random.Random(f"{warehouse.seed}/{site}/faults")
        replicas = self._generator.sample(self._cell.replicas, REPLICA_COUNT)
        self._byzantine_replicas, self._correct_replicas = replicas[:2], replicas[2:]
        self._cell.import_robots([f"{site}-probe"])

    def inject_faults(self, first_kinds: list[str], end_s: float) -> None:
        """Inject `first_kinds`, and then random faults until the monotonic time `end_s`."""
        with self._cell.network.enter_namespace():
            for kind in first_kinds:
                self._inject_fault(kind)
            while time.monotonic() < end_s:
                # A Byzantine replica's forgeries are valid only in the first epoch.
                if end_s - time.monotonic() < 60:
                    self._cell.submit_change("cluster rotate-keys", check=False)
                self._inject_fault(self._generator.choice(SERVER_FAULTS))

    def _inject_fault(self, kind: str) -> None:
        behaviours = choose_behaviours(self._generator)
        duration_s = self._generator.uniform(*((4, 6) if kind in LONG_FAULTS else (1, 4)))
        self._restart_byzantine_replicas(behaviours)
        with self._create_fault(kind):
            start_us = read_clock_us()
            time.sleep(duration_s)
            if kind == "cut_wan":
                self._record_recovery("the duration of cut_wan", 0)
            request = {"kind": kind, "site": self._site, "behaviours": behaviours}
            self._warehouse.writer.record_event("fault", start_us, request, {})
        if kind == "empty_disk":
            # It is a third fault, and R6 lets it rejoin only beside five working replicas.
            time.sleep(1)
            self._restart_byzantine_replicas([])
        self._record_recovery(f"the end of {kind}", LEASE_LIFETIME_S)

    def _restart_byzantine_replicas(self, behaviours: list[str]) -> None:
        program = self._cell.program.with_name("qlease-chaos")
        options = [f"--start-at={time.time() + BYZANTINE_RECOVERY_S}"]
        options += [f"--behaviours={name}" for name in behaviours]
        for replica in self._byzantine_replicas:
            self._warehouse.kill_process(replica)
            replica.command = [program, "replica", "--config", replica.config_file, *options]
            if not behaviours:
                replica.command = [self._cell.program, *replica.command[1:4]]
            replica.start_process()
        time.sleep(BYZANTINE_RECOVERY_S)

    def _create_fault(self, kind: str) -> AbstractContextManager[None]:
        warehouse, cell, generator = self._warehouse, self._cell, self._generator
        three_replicas = generator.sample(cell.replicas, 3)
        correct_replicas = generator.sample(self._correct_replicas, generator.randint(1, 2))
        gateways = generator.sample(cell.gateways, generator.randint(1, 2))
        ports = f"{{ {', '.join(str(gateway.port) for gateway in gateways)} }}"
        match kind:
            case "pause_quorum":
                return pause_processes(three_replicas)
            case "kill_quorum":
                return kill_processes(warehouse, three_replicas)
            case "restart_all":
                return kill_processes(warehouse, [*cell.replicas, *cell.gateways])
            case "empty_disk":
                replica = correct_replicas[0]
                return kill_processes(warehouse, [replica], [replica.directory / "data"])
            case "block_replicas":
                ports = f"{{ {', '.join(str(replica.port) for replica in correct_replicas)} }}"
                return filter_packets(f"th dport {ports}", f"th sport {ports}")
            case "kill_gateways":
                return kill_processes(warehouse, gateways)
            case "pause_gateways":
                return pause_processes(gateways)
            case "cut_wan":
                return self._cut_wan()
            case "cut_uplink":
                return filter_packets(f"ip daddr {UPLINK_IP}", f"ip saddr {UPLINK_IP}")
            case "cut_radio":
                return filter_packets(f"udp {generator.choice(['sport', 'dport'])} {ports}")
            case "lossy_radio":
                loss = "numgen random mod 100 < 40"
                return filter_packets(f"udp sport {ports} {loss}", f"udp dport {ports} {loss}")
            case "congest_radio":
                return self._congest_radio(generator.choice(["sport", "dport"]))
        raise ValueError(f"unknown fault kind {kind}")

    @contextmanager
    def _cut_wan(self) -> Iterator[None]:
        self._cell.cut_wan()
        yield
        self._cell.restore_wan()

    @contextmanager
    def _congest_radio(self, direction: str) -> Iterator[None]:
        """Queue one direction of the radio, so that poses arrive later and later."""
        both_gateways = f"ip {direction} {self._cell.gateways[0].port} 0xfffe"
        limit_uplink(self._generator.randint(100, 400), both_gateways)
        yield
        run_command("tc qdisc delete dev lo root")

    def _record_recovery(self, cause: str, delay_s: float) -> None:
        """Wait for trust that began after `delay_s`, a decision, and the correct replicas."""
        warehouse, site = self._warehouse, self._site
        command = f"robot revoke {site}-probe"
        is_recovered = (
            warehouse.record_trust(site, STEADY_AGENTS[site][0], cause, delay_s)
            and warehouse.record_liveness(
                "recovery",
                f"a decision in {site} for {cause}",
                lambda: self._cell.submit_change(command, check=False).returncode == 0,
            )
            and warehouse.record_liveness(
                "recovery",
                f"ready replicas in {site} for {cause}",
                lambda: all(replica.is_ready() for replica in self._correct_replicas),
            )
        )
        assert is_recovered, f"{site} has not recovered for {cause}"


class ClientFaults:
    """One fault at a time, which overlaps the servers' faults at random."""

    def __init__(self, warehouse: Warehouse) -> None:
        self._warehouse = warehouse
        self._generator = random.Random(f"{warehouse.seed}/client-faults")

    def inject_faults(self, end_s: float) -> None:
        """Inject each kind once, and then continue until the monotonic time `end_s`."""
        kinds = self._generator.sample(CLIENT_FAULTS, len(CLIENT_FAULTS))
        for index, kind in enumerate(itertools.cycle(kinds)):
            if index >= len(kinds) and time.monotonic() > end_s:
                return
            robots = [*itertools.chain(*CHANGED_AGENTS.values())]
            # A moved robot needs its stored cell.
            robot = self._generator.choice(robots + ([] if kind == "wipe_agent" else MOVED_AGENTS))
            with self._warehouse.agent_locks[robot], self._create_fault(kind, robot):
                start_us = read_clock_us()
                time.sleep(self._generator.uniform(0.3, 3))
                request = {"kind": kind, "robot": robot}
                self._warehouse.writer.record_event("fault", start_us, request, {})
            time.sleep(self._generator.uniform(2, 5))

    def _create_fault(self, kind: str, robot: str) -> AbstractContextManager[None]:
        warehouse, agent = self._warehouse, self._warehouse.agents[robot]
        if kind == "delay_vehicles":
            return self._delay_vehicles()
        if kind == "wipe_agent":
            paths = [path for path in agent.state_directory.iterdir() if path.name != "robot.key"]
            return kill_processes(warehouse, [agent], paths)
        action, target = kind.split("_")
        proxies = self._generator.sample(warehouse.proxies, self._generator.randint(1, 2))
        processes: list[Process] = {"proxy": proxies, "broker": [warehouse.broker]}.get(
            target, [agent]
        )
        if action == "pause":
            return pause_processes(processes)
        return kill_processes(warehouse, processes)

    @contextmanager
    def _delay_vehicles(self) -> Iterator[None]:
        for vehicle in self._warehouse.vehicles.values():
            vehicle.delay_s = self._generator.uniform(0.1, 0.8)
        yield
        for vehicle in self._warehouse.vehicles.values():
            vehicle.delay_s = 0
