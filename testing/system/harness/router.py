"""A router between the replicas' host and a site's host."""

import re
from pathlib import Path

from .cluster import Cluster, Gateway
from .config import update_config
from .namespace import NetworkNamespace
from .process import run_command
from .sandbox import Sandbox

REPLICA_IP, SITE_IP = "10.0.1.2", "10.0.2.2"
ROUTE_TO_SITE, ROUTE_TO_REPLICAS = "10.0.2.0/24 via 10.0.1.1", "10.0.1.0/24 via 10.0.2.1"


class RoutedCluster(Cluster):
    """A running cluster whose own commands do not cross the router.

    The test, `remote`, the gateways and the agents are on the site's host. The link's queues are on
    the router, where the senders' kernels cannot see and limit them.
    """

    def __init__(self, sandbox: Sandbox, route_options: str = "") -> None:
        self.router, replica_host = (NetworkNamespace.create_namespace() for _ in range(2))
        self.connect_host(replica_host, "to-replicas", 1, f"{ROUTE_TO_SITE} {route_options}")
        self.connect_host(sandbox.network, "to-site", 2, f"{ROUTE_TO_REPLICAS} {route_options}")
        self.run_on_router("sysctl -w net.ipv4.ip_forward=1")
        with replica_host.enter_namespace():
            super().__init__(sandbox)
        self.start_cluster()
        addresses = self.list_replica_addresses(REPLICA_IP)
        self.remote = self.copy_operator("remote", replica_addresses=addresses)

    def connect_host(self, host: NetworkNamespace, device: str, subnet: int, route: str) -> None:
        with self.router.enter_namespace():
            run_command(f"ip link add name {device} up type veth peer name uplink netns", host.path)
            run_command(f"ip address add 10.0.{subnet}.1/24 dev {device}")
        with host.enter_namespace():
            run_command("ip link set lo up")
            run_command(f"ip address add 10.0.{subnet}.2/24 dev uplink")
            # Packets stay within the MTU, so that the router's queue behaves like a physical one.
            run_command("ip link set uplink gso_max_segs 1 up")
            run_command(f"ip route add {route}")

    def create_gateways(self, count: int, site: str = "") -> list[Gateway]:
        gateways = super().create_gateways(count, site)
        for gateway in gateways:
            addresses = self.list_replica_addresses(REPLICA_IP)
            update_config(gateway.config_file, replica_addresses=addresses)
        update_config(self.remote.config_file, gateways=self.gateway_addresses)
        return gateways

    def run_on_router(self, command: str, *arguments: object) -> str:
        with self.router.enter_namespace():
            return run_command(command, *arguments).stdout

    def add_forward_rule(self, rule: str) -> None:
        chain = "add chain ip link forward { type filter hook forward priority 0; }"
        self.run_on_router("nft", f"add table ip link; {chain}; add rule ip link forward {rule}")

    def limit_latency(self, rate_mbit_s: int, queue_ms: int) -> None:
        """Limits both directions, with a queue that holds `queue_ms` of traffic."""
        burst_kb = max(min(32, 2 * rate_mbit_s), rate_mbit_s)
        options = f"rate {rate_mbit_s}mbit burst {burst_kb}kb latency {queue_ms}ms"
        for device in "to-site", "to-replicas":
            self.run_on_router(f"tc qdisc replace dev {device} root tbf {options}")

    def limit_link(self, rate_kbit_s: int) -> None:
        """Limits both directions, with the queue size of docs/deployment.md."""
        for device in "to-site", "to-replicas":
            self.limit_device(device, rate_kbit_s, 65536)

    def limit_device(self, device: str, rate_kbit_s: int, queue_size: int) -> None:
        with self.router.enter_namespace():
            run_command(
                f"tc qdisc replace dev {device} root "
                f"tbf rate {rate_kbit_s}kbit burst 8192 limit {queue_size}"
            )

    def set_route_to_site(self, is_present: bool) -> None:
        with self.network.enter_namespace():
            run_command(f"ip route {'add' if is_present else 'delete'} {ROUTE_TO_SITE}")

    @staticmethod
    def read_received_size() -> int:
        """Returns the bytes that the site's host has received from the router."""
        (size,) = re.findall(r"uplink:\s*(\d+)", Path("/proc/thread-self/net/dev").read_text())
        return int(size)
