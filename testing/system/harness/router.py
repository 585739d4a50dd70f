"""A router between the replicas' host and a site's host."""

import re
from pathlib import Path

from .cluster import Cluster, Gateway
from .config import update_config
from .namespace import NetworkNamespace
from .process import run_command
from .sandbox import Sandbox

REPLICA_IP = "10.0.1.2"
ROUTE_TO_SITE, ROUTE_TO_REPLICAS = "10.0.2.0/24 via 10.0.1.1", "10.0.1.0/24 via 10.0.2.1"


class RoutedCluster(Cluster):
    """A running cluster whose own commands do not cross the router.

    The test, `remote`, the gateways and the agents are on the site's host. The link's queues are on
    the router, where the senders' kernels cannot see and limit them.
    """

    def __init__(self, sandbox: Sandbox) -> None:
        self.router, replica_host = (NetworkNamespace.create_namespace() for _ in range(2))
        self.connect_host(replica_host, "to-replicas", 1, ROUTE_TO_SITE)
        self.connect_host(sandbox.network, "to-site", 2, ROUTE_TO_REPLICAS)
        with self.router.enter_namespace():
            run_command("sysctl -w net.ipv4.ip_forward=1")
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

    def create_gateways(self, count: int, site: str = "north") -> list[Gateway]:
        gateways = super().create_gateways(count, site)
        for gateway in gateways:
            addresses = self.list_replica_addresses(REPLICA_IP)
            update_config(gateway.config_file, replica_addresses=addresses)
        update_config(self.remote.config_file, gateways=self.gateway_addresses)
        return gateways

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
