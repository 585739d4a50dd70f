"""The servers of a local run, and the faults that they suffer."""

import math
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from audit.history import HistoryWriter, read_clock_us
from audit.recorder.deployment import GATEWAYS, NODES, REPLICAS, Deployment, run_qlease
from audit.recorder.network import Network
from audit.recorder.operators import CommandLine
from audit.recorder.processes import Loops, Processes
from audit.recorder.schedule import Fault
from audit.recorder.workload import CONTENDED_IDS

# A restarted Byzantine replica is correct for at least this long, so that it recovers and has
# state to sign.
BYZANTINE_RECOVERY_S = 1


@dataclass
class Servers:
    deployment: Deployment
    processes: Processes
    loops: Loops
    network: Network
    cli: CommandLine
    writer: HistoryWriter
    byzantine_replicas: list[str]

    def start_servers(self, names: list[str]) -> None:
        """Start or restart `names` as correct servers."""
        for name in names:
            role = "gateway" if name in GATEWAYS else "replica"
            config = self.deployment.get_config_path(name)
            self.processes.start_process(name, ["qlease", role, "--config", config])

    def restart_byzantine_replicas(self, behaviours: list[str]) -> None:
        """Return at the moment when the Byzantine replicas begin `behaviours`."""
        start_at = math.ceil(time.time()) + BYZANTINE_RECOVERY_S
        options = [f"--start-at={start_at}", *(f"--behaviours={name}" for name in behaviours)]
        for byzantine_replica in self.byzantine_replicas:
            config = f"--config={self.deployment.get_config_path(byzantine_replica)}"
            self.processes.start_process(
                byzantine_replica, ["qlease-chaos", "replica", config, *options]
            )
        time.sleep(max(0, start_at - time.time()))

    def inject_fault(self, fault: Fault) -> None:
        if "partition" in fault.kind:
            injection = self._partition_nodes(fault)
        elif "pause" in fault.kind:
            injection = self._pause_nodes(fault)
        elif "disk" in fault.kind:
            injection = self._lose_disk(fault)
        elif fault.kind == "replace_replica":
            injection = self._replace_replica(fault)
        else:
            injection = self._kill_nodes(fault)
        with injection:
            start_us = read_clock_us()
            # Most clients are blocked in a request by now, so these two begin during the fault.
            self.loops.start_task(self.cli.read_robots)
            self.loops.start_task(lambda: self.cli.change_status(CONTENDED_IDS[-1], "revoke"))
            time.sleep(fault.duration_s)
            self.writer.record_event("fault", start_us, vars(fault), {})

    def copy_disks(self) -> None:
        """Keep a crash-consistent copy of each data directory for `old_disk` faults."""
        for replica in REPLICAS:
            directory = self.deployment.directory / replica
            self.processes.pause_process(replica)
            shutil.copytree(directory / "data", directory / "old-data")
            self.processes.resume_process(replica)

    @contextmanager
    def _kill_nodes(self, fault: Fault) -> Iterator[None]:
        for node in fault.nodes:
            self.processes.kill_process(node)
        yield
        for node in fault.nodes:
            self.processes.start_process(node)

    @contextmanager
    def _pause_nodes(self, fault: Fault) -> Iterator[None]:
        for node in fault.nodes:
            self.processes.pause_process(node)
        yield
        for node in fault.nodes:
            self.processes.resume_process(node)

    @contextmanager
    def _partition_nodes(self, fault: Fault) -> Iterator[None]:
        bridges = self.byzantine_replicas if fault.kind == "bridged_partition" else []
        others = [node for node in NODES if node not in fault.nodes + bridges]
        self.network.block_traffic(others, fault.nodes)
        if fault.kind != "one_way_partition":
            self.network.block_traffic(fault.nodes, others)
        yield
        self.network.heal_partition()

    @contextmanager
    def _lose_disk(self, fault: Fault) -> Iterator[None]:
        [replica] = fault.nodes
        directory = self.deployment.directory / replica
        self.processes.kill_process(replica)
        shutil.rmtree(directory / "data")
        if fault.kind == "old_disk":
            shutil.copytree(directory / "old-data", directory / "data")
        self.processes.start_process(replica)
        yield
        # The replica has faced the Byzantine replicas. It is a third fault, and R6 lets it
        # rejoin only with five working peers, so recovery is not promised until they are correct.
        self.start_servers(self.byzantine_replicas)

    @contextmanager
    def _replace_replica(self, fault: Fault) -> Iterator[None]:
        """Follow docs/deployment.md, which requires five working replicas among the other six."""
        [replica] = fault.nodes
        directory = self.deployment.directory / replica
        self.start_servers(self.byzantine_replicas)
        self.processes.kill_process(replica)
        shutil.rmtree(directory / "data")
        for path in [*directory.glob("*.key*"), directory / "replica.pub"]:
            path.unlink()
        run_qlease("keygen", "replica", "--out-dir", directory)
        command = ["cluster", "replace-replica", str(REPLICAS.index(replica)), "--timeout=30"]
        command += [f"--public-key={directory}/replica.pub"]
        with self.cli.epoch_lock:
            self.cli.export_bundle()
            target = f"replica {REPLICAS.index(replica)}"
            outcome = self.cli.submit_decision(target, {"action": fault.kind}, *command)
            if outcome != "acknowledged":
                raise RuntimeError(f"outcome of replacing {replica} is {outcome}")
            (directory / "trust-bundle.toml").write_text(self.cli.export_bundle())
        config = self.deployment.get_config_path(replica)
        config.write_text(config.read_text().replace("../trust-bundle", "trust-bundle"))
        self.processes.start_process(replica)
        yield
