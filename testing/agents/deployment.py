"""The files and processes of one site with seven replicas, two gateways and many agents."""

import json
import socket
import subprocess
import sys
from pathlib import Path

from audit.recorder.deployment import REPLICAS, format_address, write_settings
from audit.recorder.processes import wait_until

from agents.network import GATEWAY_ADDRESSES, SERVER_HOST

Address = tuple[str, int]
GATEWAYS = ["gateway-0", "gateway-1"]
SITE, ZONE = "north", "dock"
FIRST_REPLICA_PORT = 7400
START_TIMEOUT_S = 60


class Deployment:
    """Every command runs in `directory`. `binary` creates the cluster and acts as the operator."""

    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory = directory
        self.binary = binary
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_qlease(self, command_line: str) -> str:
        command = [str(self.binary), *command_line.split()]
        environment = {"QLEASE_CONFIG": "admin/config.toml", "QLEASE_TIMEOUT": "30"}
        result = subprocess.run(
            command, cwd=self.directory, env=environment, capture_output=True, text=True
        )
        if result.returncode:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_servers(self) -> None:
        self.run_qlease("keygen operator --out-dir admin")
        self._write_config("admin", {"key_file": "operator.key"})
        options = "--admin admin=admin/operator.pub --out-dir ."
        for index, name in enumerate(REPLICAS):
            self.run_qlease(f"keygen replica --out-dir {name}")
            keys = {f"{kind}_key_file": f"{kind}.key" for kind in ("identity", "attestation")}
            address = f"{SERVER_HOST}:{FIRST_REPLICA_PORT + index}"
            self._write_config(
                name, {"id": index, "listen_address": address, "data_directory": "data", **keys}
            )
            options += f" --replica {name}/replica.pub"
        for name, gateway in zip(GATEWAYS, GATEWAY_ADDRESSES, strict=True):
            # With offload, the rate limit would charge one frame's overhead for a whole reply.
            settings: dict[str, object] = {
                "site": SITE,
                "key_file": "gateway.key",
                "listen_address": format_address(gateway),
                "udp.segmentation_offload": False,
            }
            self._write_config(name, settings)
            self.run_qlease(f"keygen gateway --site {SITE} --name {name} --out-dir {name}")
            options += f" --gateway {name}/gateway.pub"
        self.run_qlease(f"init cluster {options}")
        for name in REPLICAS:
            self.run_qlease(f"init replica --config {name}/config.toml --genesis genesis.bin")
            self.start_server(name, self.binary)
        self.run_qlease(f"site create {SITE} --zone {ZONE}")
        for name in GATEWAYS:
            self.start_server(name, self.binary)

    def enrol_agents(self, agents: dict[str, tuple[Address, list[Address]]]) -> None:
        """`agents` maps each robot ID to its listen address and its gateways."""
        rows = ["id,site,zones,key_hash"]
        for robot_id, (address, gateways) in agents.items():
            options = f"--site {SITE} --trust-bundle trust-bundle.toml --output json"
            options += f" --dir {robot_id} --listen {format_address(address)}"
            options += "".join(f" --gateway {format_address(gateway)}" for gateway in gateways)
            record = json.loads(self.run_qlease(f"agent init {robot_id} {options}"))
            rows.append(f"{robot_id},{SITE},{ZONE},{record['key_hash']}")
        (self.directory / "robots.csv").write_text("\n".join(rows))
        self.run_qlease("robot import robots.csv --reason fleet --yes")

    def start_server(self, name: str, binary: Path) -> None:
        self._start_process(name, [binary, name.split("-")[0], f"--config={name}/config.toml"])

    def start_agent(self, robot_id: str, binary: Path) -> None:
        """Start or restart the agent, and return once it accepts connections."""
        socket_path = self.get_socket_path(robot_id)

        def is_listening() -> bool:
            with socket.socket(socket.AF_UNIX) as client:
                return client.connect_ex(str(socket_path)) == 0

        self._start_process(robot_id, [binary, "agent", "run", f"--config={robot_id}/agent.toml"])
        if not wait_until(is_listening, START_TIMEOUT_S):
            raise TimeoutError(f"{socket_path} accepted no connection within {START_TIMEOUT_S} s")

    def start_flood(self, host: str) -> None:
        self._start_process("flood", [sys.executable, "-m", "agents.flood", host])

    def get_socket_path(self, robot_id: str) -> Path:
        return self.directory / robot_id / "agent.sock"

    def list_exited_processes(self) -> list[str]:
        return [name for name, process in self._processes.items() if process.poll() is not None]

    def close(self) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()

    def _start_process(self, name: str, command: list[str | Path]) -> None:
        self._stop_process(name)
        with (self.directory / f"{name}.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(
                command, cwd=self.directory, stdout=log, stderr=log
            )

    def _stop_process(self, name: str) -> None:
        if process := self._processes.get(name):
            process.terminate()
            process.wait(START_TIMEOUT_S)

    def _write_config(self, name: str, settings: dict[str, object]) -> None:
        ports = range(FIRST_REPLICA_PORT, FIRST_REPLICA_PORT + len(REPLICAS))
        write_settings(
            self.directory / name / "config.toml", settings, [(SERVER_HOST, port) for port in ports]
        )
