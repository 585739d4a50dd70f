"""Blocked, slow and distant links between replicas."""

import queue
import shutil
import socket
import time
from contextlib import suppress
from pathlib import Path

import pytest

from .harness import (
    Cluster,
    Replica,
    Sandbox,
    TcpProxy,
    poll_until,
    update_config,
    wait_until,
)
from .harness.peers import REPLICA_IDS, PeerNetwork
from .harness.proxies import start_thread
from .harness.replicas import (
    import_numbered_robots,
    read_status,
    replace_disk,
    start_servers,
    stop_servers,
    wait_for_gauge,
    wait_for_ready_count,
)

MINIMUM_LINK_BYTES_PER_S = 5_000_000 // 8


class DelayProxy(TcpProxy):
    """Delays the client's bytes by `delay_s`."""

    delay_s = 0.0

    def forward_bytes(
        self, source: socket.socket, destination: socket.socket, is_response: bool
    ) -> None:
        chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def receive_chunks() -> None:
            with suppress(OSError):
                while data := source.recv(65536):
                    chunks.put((time.monotonic() + (0 if is_response else self.delay_s), data))
            chunks.put((0, b""))

        start_thread(receive_chunks)
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for send_time, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def start_cluster(sandbox: Sandbox, robot_count: int = 10) -> tuple[Cluster, PeerNetwork]:
    cluster = Cluster(sandbox)
    network = PeerNetwork(cluster)
    cluster.start_cluster()
    import_numbered_robots(cluster, robot_count)
    return cluster, network


def extend_audit_log(cluster: Cluster, decision_count: int) -> None:
    """Each decision adds about 300 bytes for each robot."""
    processes = []
    for index in range(decision_count):
        processes.append(cluster.start_change(f"robot label --site north --set note={index:0240}"))
        time.sleep(0.15)
        if index >= 6:
            processes[index - 6].wait_for_exit()
    # Exit code 3 is a version conflict between two of these decisions. Both are in the log.
    assert {process.wait_for_exit() for process in processes} <= {0, 3}


def test_isolated_replicas_are_not_ready(sandbox: Sandbox) -> None:
    cluster, network = start_cluster(sandbox)
    network.block_links([5, 6], REPLICA_IDS)
    wait_until(lambda: read_status(cluster)["tolerable_failure_count"] == 0, "no fault margin", 15)
    network.block_links([4], REPLICA_IDS)
    wait_until(lambda: not read_status(cluster)["has_quorum"], "no quorum", 15)
    wait_until(lambda: not any(r.is_ready() for r in cluster.replicas[4:]), "none is ready", 15)


def test_status_does_not_say_that_a_partition_slows_robots(sandbox: Sandbox) -> None:
    def has_valid_lease() -> bool:
        Path("lease").unlink(missing_ok=True)
        commands = "lease fetch robot-1 --site north --out lease --timeout 2", "lease verify lease"
        return not any(cluster.run_qlease(command, check=False).returncode for command in commands)

    cluster, network = start_cluster(sandbox)
    cluster.start_gateways(1)
    network.block_links(REPLICA_IDS[:4], REPLICA_IDS[4:])
    wait_until(lambda: not any(r.is_ready() for r in cluster.replicas), "no replica is ready")
    # Every lease from before the partition expires.
    time.sleep(6)
    message = cluster.run_qlease("status", check=False).stderr.strip().splitlines()[-1]
    wait_until(has_valid_lease, "a new lease", 10)
    assert "robots slow down" not in message


@pytest.mark.parametrize("round_trip_s", [0.44, 1.1])
def test_replica_with_a_distant_fourth_peer_becomes_ready(
    sandbox: Sandbox, round_trip_s: float
) -> None:
    cluster, network = start_cluster(sandbox)
    replicas = cluster.replicas
    proxy = DelayProxy(sandbox, replicas[1].port)
    proxy.delay_s = round_trip_s
    addresses = cluster.list_replica_addresses()
    addresses[1] = proxy.address
    update_config(replicas[0].config_file, replica_addresses=addresses)
    stop_servers([replicas[0], *replicas[5:]])
    # Otherwise the connection that replica 1 opens bypasses the delay.
    network.block_links([0], [1])
    replicas[0].start_process()
    wait_for_ready_count(cluster, 5, 25)


@pytest.mark.cores(2)
def test_rolling_disk_replacement_keeps_the_audit_log(sandbox: Sandbox) -> None:
    def replace_disk_on_slow_link(replica_id: int, replica: Replica) -> None:
        def can_continue() -> bool:
            return replica.is_ready() and read_status(cluster).get("ready_count") == 7

        network.inbound_bytes_per_s[replica_id] = MINIMUM_LINK_BYTES_PER_S
        replace_disk(replica)
        if not poll_until(can_continue, 10):
            # The wait includes the audit log, so the rate limit would only lengthen the test.
            del network.inbound_bytes_per_s[replica_id]
            wait_until(can_continue, f"replica {replica_id} is ready")

    cluster, network = start_cluster(sandbox, 1000)
    extend_audit_log(cluster, 80)
    cluster.run_qlease("audit export --out before.archive --timeout 60")
    for replica_id, replica in enumerate(cluster.replicas):
        replace_disk_on_slow_link(replica_id, replica)
    network.inbound_bytes_per_s.clear()
    for replica in cluster.replicas:
        wait_for_gauge(replica, "audit_log_complete", 45)
    cluster.run_qlease("audit export --out after.archive")
    cluster.run_qlease("backup create --out backup.archive")


@pytest.mark.cores(2)
def test_state_download_resumes_after_65_s(sandbox: Sandbox) -> None:
    def measure_download() -> int:
        byte_counts[0] = 0
        wait_for_gauge(replica, "height")
        return byte_counts[0]

    cluster, network = start_cluster(sandbox, 100_000)
    replica, byte_counts = cluster.replicas[0], network.inbound_byte_counts
    network.inbound_bytes_per_s[0] = 20_000_000 // 8
    replace_disk(replica)
    state_size = measure_download()
    replace_disk(replica)
    byte_counts[0] = 0
    wait_until(lambda: byte_counts[0] > 0.7 * state_size, "replica 0 has 70% of the state")
    replica.kill_process()
    cluster.submit_change("robot revoke robot-1")
    # This exceeds the 60 s for which peers keep a snapshot at least.
    time.sleep(65)
    replica.start_process()
    assert measure_download() <= 0.9 * state_size


def test_manifest_of_outdated_peers_leaves_no_audit_gap(sandbox: Sandbox) -> None:
    cluster, network = start_cluster(sandbox, 1000)
    replica, rolled_back = cluster.replicas[0], cluster.replicas[4:6]
    stop_servers(rolled_back)
    for peer in rolled_back:
        shutil.copytree(peer.directory / "data", peer.directory / "copy")
    cluster.start_replicas()
    network.block_links([6], REPLICA_IDS)
    extend_audit_log(cluster, 15)
    cluster.submit_change("robot revoke robot-1")
    network.inbound_bytes_per_s[0] = MINIMUM_LINK_BYTES_PER_S
    replace_disk(replica)
    wait_for_gauge(replica, "active")
    replica.kill_process()
    network.inbound_bytes_per_s.clear()

    # Replica 0 now reaches one current peer, one that lags and two that are rolled back.
    stop_servers(rolled_back)
    network.blocked_directions -= {(0, 6), (6, 0)}
    network.block_links([4, 5], [1, 2, 3])
    network.block_links([0], [2, 3])
    for peer in rolled_back:
        shutil.rmtree(peer.directory / "data")
        (peer.directory / "copy").rename(peer.directory / "data")
    start_servers([replica, *rolled_back])
    poll_until(lambda: replica.read_metric("qlease_replica_audit_log_complete"), 15)
    network.blocked_directions = set()
    wait_for_ready_count(cluster, 7)
    replica.restart_process()
    wait_for_ready_count(cluster, 7)
    wait_for_gauge(replica, "audit_log_complete")
    for robot_id in "robot-2", "robot-3":
        cluster.submit_change("robot revoke", robot_id)
    wait_for_ready_count(cluster, 7)
    replica.stop_process()
    options = "--trust-bundle", cluster.trust_bundle_file, "--data-dir", replica.directory / "data"
    cluster.run_qlease("backup create --out offline.archive", *options)
