"""The phases of one recorded run: set-up, load with faults, and the final reads."""

import json
import random
import socket
import subprocess
import time
from dataclasses import dataclass

from audit.history import HistoryWriter, read_clock_us
from audit.recorder.agents import AGENT_IDS, Agent
from audit.recorder.batches import Batches
from audit.recorder.deployment import GATEWAYS, LATENCY_WINDOWS, REPLICAS, Deployment, run_qlease
from audit.recorder.operators import CommandLine, Console
from audit.recorder.processes import Loops, Processes, wait_until
from audit.recorder.schedule import (
    ALL_KINDS,
    EXTERNAL_KINDS,
    SMALL_KINDS,
    Fault,
    choose_behaviours,
    generate_faults,
)
from audit.recorder.servers import Servers
from audit.recorder.workload import CONTENDED_IDS, RETIRED_ID, STEADY_AGENT_COUNT, Workload

# A liveness timeout, not a speed target: recovery takes seconds even on a busy machine.
RECOVERY_TIMEOUT_S = 60
# Time for the simulated fleet to derive its keys, boot and warm up.
FLEET_START_S = 12
# A renewal is missing once the next is due, 2 s later, so no fault may follow a window sooner.
WINDOW_GAP_S = 2


@dataclass
class Run:
    """`servers` is None if the servers run on other hosts, where the caller injects faults."""

    deployment: Deployment
    writer: HistoryWriter
    processes: Processes
    loops: Loops
    cli: CommandLine
    servers: Servers | None

    def record_history(self, requested_start_at: int | None) -> None:
        """Begin the load at Unix time `requested_start_at`, or else as soon as possible."""
        deployment, servers = self.deployment, self.servers
        kinds = EXTERNAL_KINDS
        if servers:
            kinds = SMALL_KINDS if deployment.is_small else ALL_KINDS
            servers.start_servers(REPLICAS + GATEWAYS)
        if not wait_until(self._are_replicas_ready, RECOVERY_TIMEOUT_S):
            raise TimeoutError(f"replicas are not ready after {RECOVERY_TIMEOUT_S} s")
        start_at = self._start_fleet(requested_start_at)
        agents = [Agent(robot, deployment, self.processes, self.writer) for robot in AGENT_IDS]
        batches = Batches(deployment, self.cli, self.writer, self.loops)
        console = self._start_console()
        workload = Workload(deployment, self.cli, console, agents, self.loops, batches)
        workload.enrol_robots()
        workload.start_clients()
        behaviours = choose_behaviours(random.Random(f"{deployment.seed}/behaviours"))
        settings = {"seed": deployment.seed, "is_small": deployment.is_small, "fault_kinds": kinds}
        if servers:
            servers.copy_disks()
            servers.restart_byzantine_replicas(behaviours)
            settings |= {"byzantine_replicas": servers.byzantine_replicas, "behaviours": behaviours}
        else:
            workload.start_probes()
            settings["steady_agents"] = AGENT_IDS[:STEADY_AGENT_COUNT]
        sleep_until(start_at)
        self.writer.record_event("run", read_clock_us(), settings, {})

        pause_start_s, pause_end_s = LATENCY_WINDOWS["two_paused"]
        if not deployment.is_small:
            sleep_until(start_at + pause_start_s)
            if servers:
                servers.inject_fault(
                    Fault(
                        "pause_byzantine_replicas",
                        servers.byzantine_replicas,
                        pause_end_s - pause_start_s,
                        behaviours,
                    )
                )
            sleep_until(start_at + pause_end_s + WINDOW_GAP_S)
        workload.start_client_faults()
        if servers:
            self._inject_faults(servers, kinds, agents, start_at + deployment.duration_s)
        sleep_until(start_at + deployment.duration_s)
        self._record_recovery("end of load", agents)
        self.loops.close()
        self._record_fleet_report()
        if servers:
            for action in (self.processes.kill_process, self.processes.start_process):
                for replica in REPLICAS:  # The final reads must come from what the disks hold.
                    action(replica)
        self._record_final_state()
        batches.read_robots("final_batch_read")

    def _inject_faults(
        self, servers: Servers, kinds: list[str], agents: list[Agent], end_at: float
    ) -> None:
        for index, fault in enumerate(
            generate_faults(self.deployment.seed, kinds, servers.byzantine_replicas)
        ):
            if index >= len(kinds) and time.time() + fault.duration_s + WINDOW_GAP_S > end_at:
                return
            print(fault, flush=True)
            servers.restart_byzantine_replicas(fault.behaviours)
            servers.inject_fault(fault)
            if not self._record_recovery(fault.kind, agents):
                return

    def _are_replicas_ready(self) -> bool:
        health = self.cli.record_command("status", "status")["output"]
        if not health or not self.servers:
            return bool(health and health["has_quorum"])
        return all(
            replica["state"] == "ready" or name in self.servers.byzantine_replicas
            for name, replica in zip(REPLICAS, health["replicas"], strict=True)
        )

    def _record_recovery(self, cause: str, agents: list[Agent]) -> bool:
        start_us = read_clock_us()
        conditions = {
            "decision_acknowledged": lambda: (
                self.cli.change_status(CONTENDED_IDS[-1], "revoke") == "acknowledged"
            ),
            "replicas_ready": self._are_replicas_ready,
            # A deadline this late belongs to a lease that was issued after the fault.
            "agents_renewed": lambda: all(
                agent.normal_until_us > start_us + 2_750_000
                for agent in agents[:STEADY_AGENT_COUNT]
            ),
        }
        results = {name: wait_until(test, RECOVERY_TIMEOUT_S) for name, test in conditions.items()}
        self.writer.record_event("recovery", start_us, {"after": cause}, results)
        return all(results.values())

    def _start_console(self) -> Console:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        token_path = self.deployment.directory / "console-token"
        options = [f"--config={self.deployment.get_config_path('console')}", f"--port={port}"]
        self.processes.start_process(
            "console", ["qlease", "console", *options, "--token-file", token_path]
        )

        def is_listening() -> bool:
            with socket.socket() as client:
                return token_path.exists() and client.connect_ex(("127.0.0.1", port)) == 0

        if not wait_until(is_listening, RECOVERY_TIMEOUT_S):
            raise TimeoutError(f"the console does not listen on port {port}")
        return Console(port, token_path.read_text().strip(), self.writer)

    def _start_fleet(self, requested_start_at: int | None) -> int:
        """Start the background load and return the Unix time at which its measurement begins."""
        directory = self.deployment.directory
        common = [f"{directory}/scenario.toml", f"--config={directory}/fleet/config.toml"]
        run_qlease("sim", "enrol", "--allow-other-robots", *common)
        earliest_start_at = int(time.time()) + FLEET_START_S
        start_at = requested_start_at or earliest_start_at
        if start_at < earliest_start_at:
            raise TimeoutError(f"--start-at is {start_at}, but set-up ends at {earliest_start_at}")
        shard_options = [f"--shards={directory}/shards.txt", "--index=0"]
        for name, options in (("shard", shard_options), ("decide", [])):
            command = ["qlease", "sim", name, *common, *options, f"--start-at={start_at}"]
            self.processes.start_process(name, [*command, f"--out={directory}/{name}.part"])
        print(f"The load begins at Unix time {start_at}.", flush=True)
        return start_at

    def _record_fleet_report(self) -> None:
        for name in ("shard", "decide"):
            self.processes.wait_for_exit(name, RECOVERY_TIMEOUT_S)
        command = ["qlease", "sim", "merge", "scenario.toml", "shard.part", "decide.part"]
        command += ["--clock-error-ms=0", "--report=fleet.json"]
        # A violation gives a non-zero exit code and still a report, which the checker judges.
        subprocess.run(command, cwd=self.deployment.directory, stdout=subprocess.DEVNULL)
        report = json.loads((self.deployment.directory / "fleet.json").read_text())
        self.writer.record_event("fleet", read_clock_us(), {}, report)

    def _record_final_state(self) -> None:
        cli, directory = self.cli, self.deployment.directory
        # The revocation follows every pending decision, so the retirement expects the current
        # version, and the log is stable afterwards.
        wait_until(
            lambda: all(
                cli.change_status(CONTENDED_IDS[-1], action) == "acknowledged"
                for action in ("revoke", "retire")
            ),
            RECOVERY_TIMEOUT_S,
        )
        wait_until(
            lambda: cli.change_status(RETIRED_ID, "retire") == "acknowledged", RECOVERY_TIMEOUT_S
        )
        cli.export_bundle()
        cli.read_robots("final_read")
        cli.record_command("final_log", "audit", "list", "--from=1")
        archive, bundle = directory / "audit.archive", directory / "trust-bundle.toml"
        cli.record_command("archive_export", "audit", "export", "--out", archive)
        cli.record_command("archive", "audit", "verify", archive, "--trust-bundle", bundle)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))
