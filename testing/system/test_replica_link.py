"""One replica behind a rate-limited router. With `-s`, the tests print their figures."""

import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from .harness import Agent, Gateway, Replica, Sandbox, wait_until
from .harness.assertions import assert_figure
from .harness.cluster import Cluster
from .harness.router import REPLICA_IP, SITE_IP, RoutedCluster

RATE_MBIT_S = int(os.environ.get("QLEASE_LINK_RATE_MBIT_S", 20))
QUEUE_MS = int(os.environ.get("QLEASE_LINK_QUEUE_MS", 50))
EPOCH_COUNT = int(os.environ.get("QLEASE_EPOCH_COUNT", 24))
SLOW_INDEX = 6

pytestmark = pytest.mark.cores(2)


class SlowReplicaCluster(RoutedCluster):
    """Only the replica `SLOW_INDEX` is behind the router."""

    def list_replica_addresses(self, host: str = "") -> list[str]:
        addresses = super().list_replica_addresses(REPLICA_IP)
        addresses[SLOW_INDEX] = addresses[SLOW_INDEX].replace(REPLICA_IP, SITE_IP)
        return addresses

    def create_replica(self, index: int, name: str | None = None) -> Replica:
        replica = super().create_replica(index, name)
        if index == SLOW_INDEX:
            replica.network = self.sandbox.network
        return replica

    def enrol_site(self) -> tuple[Gateway, Agent]:
        with self.network.enter_namespace():
            return self.create_gateways(1)[0], self.enrol_agents("robot")[0]


@pytest.fixture
def cluster(sandbox: Sandbox) -> SlowReplicaCluster:
    cluster = SlowReplicaCluster(sandbox, "congctl cubic")
    cluster.limit_latency(RATE_MBIT_S, QUEUE_MS)
    cluster.create_site("south", "dock")
    return cluster


def time_command(cluster: Cluster, command: str) -> float:
    """Returns the seconds that `command` takes, with its default timeout."""
    start_time = time.monotonic()
    cluster.run_qlease(command, timeout_s=300)
    return time.monotonic() - start_time


def wait_for_match(replica: Replica, pattern: str) -> re.Match[str]:
    return wait_until(lambda: re.search(pattern, replica.read_log()), pattern, 120)


def test_import_delays_no_revocation_or_lease(cluster: SlowReplicaCluster) -> None:
    """Every block and every lease needs the slow replica."""
    gateway, agent = cluster.enrol_site()
    cluster.import_robots(f"north-{index}" for index in range(500))
    rows = (f"south-{index},south,dock,{os.urandom(32).hex()}\n" for index in range(100_000))
    csv_size = Path("south.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
    for replica in cluster.replicas[4:6]:
        replica.kill_process()
    gateway.start_process()
    agent.start_process()
    agent.wait_for_lease()
    initial_slowdown_ms = agent.get_status()["slowdown_duration_ms"]
    initial_size = cluster.read_received_size()
    with ThreadPoolExecutor(32) as executor:
        bulk_import = executor.submit(time_command, cluster, "robot import south.csv --yes")
        revocations = []
        for index in range(500):
            command = f"robot revoke north-{index} --reason test --yes"
            revocations.append(executor.submit(time_command, cluster, command))
            time.sleep(0.5)
            if bulk_import.done():
                break
    assert_figure("import (s)", bulk_import.result())
    assert agent.get_status()["slowdown_duration_ms"] == initial_slowdown_ms
    size_ratio = (cluster.read_received_size() - initial_size) / csv_size
    assert_figure("received bytes / CSV size", size_ratio, maximum=1.5)
    assert_figure("slowest revocation (s)", max(task.result() for task in revocations), maximum=3)


def test_catch_up_fills_the_link_once(cluster: SlowReplicaCluster) -> None:
    """The replica catches up by blocks, and then from an empty disk with a crash in the middle."""
    robot_count, label_count, label_size = 14_000, 10, 240
    replica = cluster.replicas[SLOW_INDEX]
    replica.kill_process()
    cluster.import_robots((f"south-{index}" for index in range(robot_count)), "south")
    for index in range(label_count):
        cluster.submit_change(f"robot label --site south --set note={index:0{label_size}}")
    # A lower bound: each entry's label, robot ID, version, tag and length prefixes.
    entry_size = len("note") + label_size + len("south-1000") + 8 + 1 + 5
    block_size = label_count * robot_count * entry_size

    def restart_replica() -> None:
        replica.kill_process()
        replica.log_file.unlink()
        replica.start_process()

    def download_blocks() -> int:
        restart_replica()
        wait_for_match(replica, "replica is active")
        return block_size

    def download_snapshots() -> int:
        crash_size = cluster.read_received_size() + block_size // 2
        replica.kill_process()
        shutil.rmtree(replica.directory / "data")
        restart_replica()
        state = wait_for_match(replica, r"installed a snapshot scope=State byte_count=(\d+)\s")
        wait_until(lambda: cluster.read_received_size() >= crash_size, "half of the log", 120)
        restart_replica()
        audit = wait_for_match(replica, r"installed a snapshot scope=Audit byte_count=(\d+)\s")
        return int(state[1]) + int(audit[1])

    for name, download_data in ("blocks", download_blocks), ("snapshot", download_snapshots):
        start_time, initial_size = time.monotonic(), cluster.read_received_size()
        data_size = download_data()
        duration_s = time.monotonic() - start_time
        size_ratio = (cluster.read_received_size() - initial_size) / data_size
        assert_figure(f"{name}: duration for {data_size} bytes (s)", duration_s)
        assert_figure(f"{name}: received bytes / data", size_ratio, 1, 1.2)
        assert_figure(f"{name}: link utilization", data_size * 8e-6 / duration_s / RATE_MBIT_S, 0.7)


def test_old_trust_bundles_catch_up(cluster: SlowReplicaCluster) -> None:
    gateway, agent = cluster.enrol_site()
    shutil.copytree(agent.directory, "initial-agent")
    cluster.limit_latency(1000, QUEUE_MS)
    cluster.rotate_keys(EPOCH_COUNT)
    cluster.run_qlease("cluster export-bundle --out current-bundle.toml")
    for path in cluster.directory.rglob("*newest-bundle*"):
        path.unlink()
    assert_figure("old client's first read (s)", time_command(cluster, "site list"), maximum=5)
    for bundle in "old", "current":
        if bundle == "current":
            shutil.copy("current-bundle.toml", cluster.trust_bundle_file)
        gateway.start_process()
        agent.start_process()
        start_time = time.monotonic()
        agent.wait_for_lease()
        name = f"old agent's first lease, from a gateway with the {bundle} bundle (s)"
        assert_figure(name, time.monotonic() - start_time, maximum=5)
        gateway.kill_process()
        agent.kill_process()
        shutil.rmtree(agent.directory)
        shutil.copytree("initial-agent", agent.directory)
