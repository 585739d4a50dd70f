"""One site with seven replicas, two gateways and many agents, at the addresses of `network`."""

import sys
from pathlib import Path

from system.harness import Agent, Cluster, Sandbox, Server, update_config, wait_until

from agents.network import GATEWAY_ADDRESSES, SERVER_HOST

Address = tuple[str, int]
SITE, ZONE = "north", "dock"


def format_address(address: Address) -> str:
    return f"{address[0]}:{address[1]}"


class Deployment(Cluster):
    """`program` creates the cluster and acts as the operator."""

    def __init__(self, sandbox: Sandbox, program: Path) -> None:
        super().__init__(sandbox, program=program)
        self.environment["QLEASE_TIMEOUT"] = "30"
        self.agents: dict[str, Agent] = {}

    def list_replica_addresses(self, host: str = "") -> list[str]:
        return super().list_replica_addresses(SERVER_HOST)

    def start_servers(self, is_previous_release: bool) -> None:
        self.start_replicas()
        self.create_site(SITE, ZONE)
        for gateway, address in zip(self.create_gateways(2), GATEWAY_ADDRESSES, strict=True):
            # With offload, the rate limit would charge one frame's overhead for a whole reply.
            udp = {"segmentation_offload": False}
            update_config(gateway.config_file, listen_address=format_address(address), udp=udp)
        if not is_previous_release:
            self.configure_forwarding()
        for gateway in self.gateways:
            gateway.start_process()

    def configure_forwarding(self) -> None:
        """Make the gateways forward syncs to each other, as those of the simulator do."""
        for gateway, address in zip(self.gateways, GATEWAY_ADDRESSES, strict=True):
            others = [format_address(other) for other in GATEWAY_ADDRESSES if other != address]
            update_config(gateway.config_file, forwarding_addresses=others)

    def enrol_fleet(self, addresses: dict[str, tuple[Address, list[Address]]]) -> None:
        """`addresses` maps each robot ID to its listen address and its gateways."""
        self.agents = dict(zip(addresses, self.enrol_agents(*addresses), strict=True))
        for robot_id, (address, gateways) in addresses.items():
            update_config(
                self.agents[robot_id].config_file,
                listen_address=format_address(address),
                gateways=list(map(format_address, gateways)),
            )

    def restart_server(self, server: Server) -> None:
        server.command[0] = self.program
        server.restart_process()

    def start_agent(self, robot_id: str) -> None:
        """Start or restart the agent, and return once it accepts connections."""
        agent = self.agents[robot_id]
        if agent.is_running():
            agent.stop_process()
        agent.command = [self.program, "agent", "run", "--config", agent.config_file]
        agent.start_process()
        wait_until(agent.get_status, f"{robot_id} accepts connections")
        agent.close_connection()

    def start_flood(self, host: str) -> None:
        self.sandbox.start_process("flood", sys.executable, "-m", "agents.flood", host)

    def list_exited_processes(self) -> list[str]:
        started = [process for process in self.sandbox.processes if hasattr(process, "popen")]
        return [process.log_file.stem for process in started if not process.is_running()]
