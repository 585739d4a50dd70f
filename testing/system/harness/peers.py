"""A proxy on each link between replicas. Operators and gateways connect directly."""

import itertools
import threading
import time
from collections.abc import Iterable

from .cluster import REPLICA_COUNT, Cluster
from .config import update_config
from .proxies import TcpProxy

REPLICA_IDS = range(REPLICA_COUNT)


class PeerNetwork:
    """Routes the connections of each replica that starts after this constructor."""

    def __init__(self, cluster: Cluster) -> None:
        self.blocked_directions: set[tuple[int, int]] = set()
        self.inbound_bytes_per_s: dict[int, int] = {}
        self.inbound_byte_counts = dict.fromkeys(REPLICA_IDS, 0)
        self.next_send_times = dict.fromkeys(REPLICA_IDS, 0.0)
        self.lock = threading.Lock()
        for client_id, replica in enumerate(cluster.replicas):
            proxies = [PeerProxy(self, cluster, client_id, server_id) for server_id in REPLICA_IDS]
            update_config(replica.config_file, replica_addresses=[p.address for p in proxies])

    def block_links(self, left_ids: Iterable[int], right_ids: Iterable[int]) -> None:
        for left, right in itertools.product(left_ids, right_ids):
            if left != right:
                self.blocked_directions |= {(left, right), (right, left)}

    def transfer_bytes(self, source_id: int, destination_id: int, byte_count: int) -> None:
        """Waits for the destination's rate limit. On a blocked link, ends the connection."""
        if (source_id, destination_id) in self.blocked_directions:
            raise ConnectionResetError
        with self.lock:
            rate, now = self.inbound_bytes_per_s.get(destination_id), time.monotonic()
            start_time = max(now, self.next_send_times[destination_id])
            send_time = start_time + byte_count / rate if rate else now
            self.next_send_times[destination_id] = send_time
            self.inbound_byte_counts[destination_id] += byte_count
        time.sleep(send_time - now)


class PeerProxy(TcpProxy):
    def __init__(
        self, network: PeerNetwork, cluster: Cluster, client_id: int, server_id: int
    ) -> None:
        self.network, self.ids = network, (client_id, server_id)
        super().__init__(cluster.sandbox, cluster.replicas[server_id].port)

    def filter_bytes(self, data: bytes, is_response: bool, connection_age_s: float) -> bytes:
        source_id, destination_id = reversed(self.ids) if is_response else self.ids
        self.network.transfer_bytes(source_id, destination_id, len(data))
        return data
