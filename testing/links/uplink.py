"""Checks a simulated site with two gateways behind 2 Mbit/s, a 70 ms round trip and 0.5% loss."""

import argparse
import fcntl
import json
import os
import re
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from topology import (
    ADD_ROUTER_RULE,
    GATEWAY_ADDRESS,
    SLOW_PREFIX,
    Cluster,
    check_limit,
    count_received_bytes,
    limit_link,
    run_script,
)

UPLINK_RATE_MBIT_S = 2
DELAY_US = 35_000
LOSS_PER_MILLE = 5
LEAD_TIME_S = 10
ROTATION_INTERVAL_S = 6
# From linux/if_tun.h.
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000

SCENARIO = """\
duration_s = {duration_s}
network = "warehouse"
sites = [{{ name = "east", robot_count = {robot_count} }}]
clocks = {{ robot_offset_ms = [-250, 250] }}
fleet = {{ boot_spread_s = 4, iteration_ms = 2 }}
decisions = {{ rate_per_minute = 20 }}
"""


def check_rotation(cluster: Cluster, options: argparse.Namespace) -> list[bool]:
    """Rotates the attestation keys repeatedly."""
    start_site(cluster, options, options.rotation_count * ROTATION_INTERVAL_S)
    if options.byzantine:
        restart_as_faulty(cluster, options.byzantine)
    byte_counts = []

    def rotate_keys(start_time: int) -> None:
        for index in range(options.rotation_count):
            initial_bytes = count_received_bytes()
            cluster.run_command("cluster rotate-keys --yes")
            sleep_until(start_time + (index + 1) * ROTATION_INTERVAL_S)
            byte_counts.append(count_received_bytes() - initial_bytes)

    results = run_fleet(cluster, rotate_keys)
    print(f"bytes in the {ROTATION_INTERVAL_S} s of each rotation: {byte_counts}")
    return results


def check_flood(cluster: Cluster, options: argparse.Namespace) -> list[bool]:
    """Compares the bytes of two faulty replicas with those of the others."""
    start_site(cluster, options, duration_s=40)

    def start_flood(_: int) -> None:
        if not options.byzantine:
            # Without datagrams they ignore a standby, as a faulty replica would.
            run_script(f"{ADD_ROUTER_RULE} udp sport 7400-7401 drop")
        for ports in ("7400-7401", "7402-7406"):
            run_script(f"{ADD_ROUTER_RULE} oif to-slow th sport {ports} counter")
        restart_as_faulty(cluster, options.byzantine)

    results = run_fleet(cluster, start_flood)
    rules = run_script("ip netns exec router nft list ruleset")
    faulty_bytes, correct_bytes = map(int, re.findall(r"bytes (\d+)", rules))
    ratio = (faulty_bytes + correct_bytes) / (correct_bytes * 7 / 5)
    return [*results, check_limit("traffic / that of seven correct replicas", ratio, maximum=1.5)]


def restart_as_faulty(cluster: Cluster, behaviours: str | None) -> None:
    """Restarts two replicas with `behaviours`, or with chains that cost ten times the bytes."""
    for name in ("replica-0", "replica-1"):
        cluster.kill_node(name)
        if behaviours:
            command = f"{cluster.binary}-chaos replica --config {name}.toml"
            run_script(f"{command} --behaviours {behaviours} >{name}.log 2>&1 &")
        else:
            with open(f"{name}.toml", "a") as config:
                config.write("attestation.chain_duration_ms = 50\n")
            cluster.start_node(name)


def sleep_until(unix_time: float) -> None:
    """Returns at once if `unix_time` has passed."""
    time.sleep(max(0, unix_time - time.time()))


def start_site(cluster: Cluster, options: argparse.Namespace, duration_s: int) -> None:
    """Enrols the robots of a scenario of `duration_s`, and starts their gateways."""
    scenario = SCENARIO.format(duration_s=duration_s, robot_count=options.robot_count)
    Path("scenario.toml").write_text(scenario)
    cluster.run_command("sim enrol scenario.toml")
    limit_link(UPLINK_RATE_MBIT_S, options.queue_ms)
    add_delay_and_loss(cluster)
    addresses = ["127.0.0.1:7500", "127.0.0.1:7501"]
    for index, address in enumerate(addresses):
        name = f"slow-gateway-{index}"
        cluster.run_command(f"keygen gateway --site east --name {name} --out-dir {name}")
        cluster.run_command(f"gateway-key add {name}/gateway.pub --yes")
        config = Path("gateway.toml").read_text().replace(GATEWAY_ADDRESS, address)
        config = config.replace("north", "east").replace("gateway.key", f"{name}/gateway.key")
        Path(f"{name}.toml").write_text(config)
        cluster.start_node(name)
    with open("operator.toml", "a") as operator_config:
        operator_config.write(f"gateways.east = {json.dumps(addresses)}\n")


def add_delay_and_loss(cluster: Cluster) -> None:
    """Sends the router's packets through a TUN device, because not every kernel has netem."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TUN | IFF_NO_PI))
    run_script(f"""
        ip link set delay netns router up
        for name in all delay; do
            ip netns exec router sh -c "echo 0 >/proc/sys/net/ipv4/conf/$name/rp_filter"
        done
        ip -n router route add default dev delay table 1
        ip -n router rule add iif to-main table 1
        ip -n router rule add iif to-slow table 1
        ip netns exec router nft 'add table ip test
            add chain ip test forward {{ type filter hook forward priority 0; }}
            add rule ip test forward iif delay numgen random mod 1000 < {LOSS_PER_MILLE} drop'""")
    subprocess.Popen([f"{cluster.binary}-bench-delay", str(DELAY_US)], stdin=device)


def run_fleet(cluster: Cluster, apply_faults: Callable[[int], None]) -> list[bool]:
    """Calls `apply_faults` at the scenario's start, with that Unix time. No robot may slow down."""
    start_time = int(time.time()) + LEAD_TIME_S
    Path("shards.txt").write_text("127.0.0.1:8000\n")
    arguments = f"scenario.toml --config operator.toml --start-at {start_time}"
    commands = [
        f"{cluster.binary} sim decide {arguments} --out operator.part",
        f"{SLOW_PREFIX} {cluster.binary} sim shard {arguments} --out shard.part"
        " --shards shards.txt --index 0",
    ]
    processes = [subprocess.Popen(command.split()) for command in commands]
    sleep_until(start_time)
    apply_faults(start_time)
    for process in processes:
        process.wait()
    cluster.run_command(
        "sim merge scenario.toml operator.part shard.part --clock-error-ms 0 --report report.json"
    )
    report = json.loads(Path("report.json").read_text())
    for key in ("generator_late_percent", "degraded_percent", "renewal_p99_ms", "renewal_max_ms"):
        print(f"{key}: {report[key]:.4g}")
    logs = "".join(path.read_text() for path in Path().glob("slow-gateway-*.log"))
    suspensions = re.findall(r"replica=[2-6] .*is suspended", logs)
    return [
        check_limit("suspensions of correct replicas", len(suspensions), maximum=0),
        check_limit("renewals", report["scheduled_renewal_count"], minimum=1),
        check_limit("slowdowns", report["slowdown_count"], maximum=0),
    ]
