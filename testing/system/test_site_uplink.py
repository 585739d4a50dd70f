"""A site's gateways behind a restrictive router. With `-s`, the tests print their figures."""

import fcntl
import json
import os
import re
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from .harness import QLEASE, Sandbox, run_command, update_config, wait_until
from .harness.assertions import assert_figure
from .harness.router import SITE_IP, RoutedCluster

ROBOT_COUNT = int(os.environ.get("QLEASE_UPLINK_ROBOT_COUNT", 200))
ROTATION_COUNT, ROTATION_INTERVAL_S = 4, 6
LEAD_TIME_S = 10
# From linux/if_tun.h.
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000

pytestmark = pytest.mark.cores(2)


@pytest.fixture
def cluster(sandbox: Sandbox) -> RoutedCluster:
    return RoutedCluster(sandbox, "congctl cubic")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def add_delay_and_loss(cluster: RoutedCluster) -> None:
    """Adds a round trip of 70 ms and 0.5% loss by a TUN device, as not every kernel has netem."""
    with cluster.router.enter_namespace(), open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TUN | IFF_NO_PI))
        delay = subprocess.Popen([f"{QLEASE}-bench-delay", "35000"], stdin=device)
    cluster.sandbox.enter_context(delay)
    cluster.sandbox.callback(delay.kill)
    for command in (
        "ip link set delay up",
        "sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.delay.rp_filter=0",
        "ip route add default dev delay table 1",
        "ip rule add iif to-replicas table 1",
        "ip rule add iif to-site table 1",
    ):
        cluster.run_on_router(command)
    cluster.add_forward_rule("iif delay numgen random mod 1000 < 5 drop")


def start_site(cluster: RoutedCluster, duration_s: int) -> None:
    """Enrols the robots of a scenario, and starts their two gateways behind 2 Mbit/s."""
    Path("scenario.toml").write_text(f"""
        duration_s = {duration_s}
        network = "warehouse"
        sites = [{{ name = "east", robot_count = {ROBOT_COUNT} }}]
        clocks = {{ robot_offset_ms = [-250, 250] }}
        fleet = {{ boot_spread_s = 4, iteration_ms = 2 }}
        decisions = {{ rate_per_minute = 20 }}""")
    cluster.run_qlease("sim enrol scenario.toml")
    cluster.limit_latency(2, 50)
    add_delay_and_loss(cluster)
    for gateway in cluster.create_gateways(2, "east"):
        gateway.start_process()


@contextmanager
def run_fleet(cluster: RoutedCluster) -> Iterator[int]:
    """Enters the block at the scenario's start, with that Unix time. No robot may slow down."""
    start_time = int(time.time()) + LEAD_TIME_S
    Path("shards.txt").write_text("127.0.0.1:8000\n")
    arguments = f"scenario.toml --start-at {start_time}"
    shard = f"sim shard {arguments} --out shard.part --shards shards.txt --index 0"
    processes = (
        cluster.start_qlease(f"sim decide {arguments} --out operator.part"),
        cluster.remote.start_qlease(shard),
    )
    sleep_until(start_time)
    yield start_time
    for process in processes:
        process.wait_for_exit(120)
    parts = "operator.part shard.part"
    cluster.run_qlease(f"sim merge scenario.toml {parts} --clock-error-ms 0 --report report.json")
    report = json.loads(Path("report.json").read_text())
    for key in "generator_late_percent", "degraded_percent", "renewal_p99_ms", "renewal_max_ms":
        print(f"{key}: {report[key]:.4g}")
    for gateway in cluster.gateways:
        assert re.findall(r"replica=[2-6] .*is suspended", gateway.read_log()) == []
    assert report["scheduled_renewal_count"] > 0
    assert report["slowdown_count"] == 0


def test_rotations_with_two_byzantine_replicas_slow_no_robot(cluster: RoutedCluster) -> None:
    start_site(cluster, ROTATION_COUNT * ROTATION_INTERVAL_S)
    for replica in cluster.replicas[:2]:
        replica.kill_process()
        replica.command[0] = f"{QLEASE}-chaos"
        replica.command.append("--behaviours=sign_stale_state,equivocate")
        replica.start_process()
    with run_fleet(cluster) as start_time:
        for index in range(ROTATION_COUNT):
            initial_size = cluster.read_received_size()
            cluster.run_qlease("cluster rotate-keys --yes")
            sleep_until(start_time + (index + 1) * ROTATION_INTERVAL_S)
            assert_figure("bytes during a rotation", cluster.read_received_size() - initial_size)


@pytest.mark.parametrize("behaviour", ["send_false_updates", "send_huge_frames"])
def test_false_updates_of_two_replicas_slow_no_robot(
    cluster: RoutedCluster, behaviour: str
) -> None:
    start_site(cluster, 15)
    for replica in cluster.replicas[:2]:
        replica.kill_process()
        replica.command[0] = f"{QLEASE}-chaos"
        replica.command += (
            f"--behaviours={behaviour}",
            f"--start-at={time.time() + LEAD_TIME_S + 2}",
        )
        replica.start_process()
    with run_fleet(cluster):
        pass
    for gateway in cluster.gateways:
        assert set(re.findall(r"replica=(.) .*is suspended", gateway.read_log())) == {"0", "1"}


@pytest.mark.skipif("QLEASE_UPLINK_FLOOD" not in os.environ, reason="runs only on request")
def test_two_flooding_replicas_slow_no_robot(cluster: RoutedCluster) -> None:
    start_site(cluster, 40)
    with run_fleet(cluster):
        # Without datagrams they ignore a standby, as a faulty replica would.
        cluster.add_forward_rule("udp sport 7400-7401 drop")
        for ports in "7400-7401", "7402-7406":
            cluster.add_forward_rule(f"oif to-site th sport {ports} counter")
        for replica in cluster.replicas[:2]:
            replica.kill_process()
            # These chains cost ten times the bytes.
            update_config(replica.config_file, attestation={"chain_duration_ms": 50})
            replica.start_process()
    rules = cluster.run_on_router("nft list ruleset")
    faulty_size, correct_size = map(int, re.findall(r"bytes (\d+)", rules))
    ratio = (faulty_size + correct_size) / (correct_size * 7 / 5)
    assert_figure("traffic / that of seven correct replicas", ratio, maximum=1.5)


def test_feeds_use_second_address_small_mtu_and_tcp_fallback(cluster: RoutedCluster) -> None:
    idle_duration_s, second_ip = 7, "10.0.1.3"
    cluster.limit_latency(20, 50)
    (gateway,) = cluster.create_gateways(1)
    update_config(gateway.config_file, replica_addresses=cluster.list_replica_addresses(second_ip))
    cluster.replicas[6].kill_process()
    with cluster.network.enter_namespace():
        run_command(f"ip address add {second_ip}/24 dev uplink")
    cluster.run_on_router(f"ip route add {second_ip} dev to-replicas mtu lock 1420")
    cluster.run_on_router(f"ip route add {SITE_IP} dev to-site mtu lock 1420")
    cluster.run_on_router(
        "nft",
        "add table ip link; add chain ip link output { type filter hook output priority 0; };"
        "add rule ip link output icmp type destination-unreachable drop",
    )

    def count_feeds(*states: str) -> list[int]:
        metrics = gateway.read_endpoint("metrics")[1]
        return [metrics.count(f'state="{state}"') for state in states]

    def wait_for_feeds(state: str) -> None:
        # A pause of 60 ms on a loaded host looks like a thin uplink, and starts a standby of a
        # minute. A feed on standby is on UDP, and can return to TCP only afterwards.
        wait_until(lambda: count_feeds(state, "standby") in ([6, 0], [5, 1]), f"{state} feeds", 30)

    gateway.start_process()
    wait_for_feeds("udp")
    # The gateway opens its other connections first.
    time.sleep(4)
    cluster.add_forward_rule("tcp sport 7400-7405 tcp flags ! rst counter")
    initial_size = cluster.read_received_size()
    time.sleep(idle_duration_s)
    idle_bytes_per_s = (cluster.read_received_size() - initial_size) / idle_duration_s
    (segment_count,) = re.findall(r"packets (\d+)", cluster.run_on_router("nft list ruleset"))
    segment_rate = int(segment_count) / 6 / idle_duration_s
    assert_figure("idle TCP segments per replica and second", segment_rate, maximum=1)

    start_time, initial_size = time.monotonic(), cluster.read_received_size()
    cluster.run_qlease("cluster rotate-keys --yes")
    wait_until(lambda: gateway.read_metric("qlease_gateway_epoch") == 1, "the next epoch")
    time.sleep(1)
    idle_size = idle_bytes_per_s * (time.monotonic() - start_time)
    # One copy of the change has 37 kB, and the six attestations 5 kB.
    rotation_size = cluster.read_received_size() - initial_size - idle_size
    assert_figure("bytes for a key rotation", rotation_size, 30_000, 70_000)

    cluster.add_forward_rule("udp sport 7400-7405 drop")
    wait_for_feeds("tcp")
    wait_until(lambda: count_feeds("tcp") == [6], "the end of the standby", 90)
    result = run_command(QLEASE, "doctor", gateway.config_file, "--timeout=10", check=False)
    assert (result.stdout + result.stderr).count("no UDP probe") == 6
