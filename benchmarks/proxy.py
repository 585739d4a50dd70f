#!/usr/bin/env python3
"""Measure one proxy's CPU time, memory, pauses and takeover, with half as many robots as vehicles.

The gateways have an address outside loopback, so their limits for each IP address apply.
"""

import argparse
import json
import os
import socket
import statistics
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from system.harness import QLEASE, Cluster, Process, Sandbox, run_command, wait_until
from system.harness.proxied import read_boot_time
from system.harness.vda5050 import start_broker, start_proxy

LOAD_PROGRAM = QLEASE.with_name("qlease-bench-vehicles")
VEHICLES_PER_LANE = 100
GATEWAY_IP = "192.0.2.1"


def read_records(load: Process, start_s: float, key: str) -> list[dict[str, Any]]:
    records = map(json.loads, load.read_log().split("\n")[:-1])
    return [record for record in records if key in record and record["time_us"] >= start_s * 1e6]


def compute_untrusted_percent(load: Process, start_s: float) -> float:
    records = read_records(load, start_s, "detections")
    untrusted, total = (sum(item[key] for item in records) for key in ("untrusted", "detections"))
    return round(100 * float(untrusted) / max(int(total), 1), 3)


def read_cpu_time_s(process: Process) -> float:
    fields = Path(f"/proc/{process.popen.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_phase(
    name: str, proxy: Process, load: Process, duration_s: float, step: Callable[[], object]
) -> None:
    """Repeats `step` for `duration_s`, and prints the figures of that time."""
    start_s, start_cpu_s = read_boot_time(), read_cpu_time_s(proxy)
    while read_boot_time() < start_s + duration_s:
        step()
    cores = (read_cpu_time_s(proxy) - start_cpu_s) / (read_boot_time() - start_s)
    status = Path(f"/proc/{proxy.popen.pid}/status").read_text()
    peak_mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
    percent = compute_untrusted_percent(load, start_s)
    print(f"{name}: {cores:.2f} cores, peak {peak_mib} MiB, {percent}% untrusted", flush=True)


def flood_topic(connection: socket.socket, payload_size: int) -> None:
    """Publishes about 1 MB on the topic of the first vehicle."""
    topic = b"uagv/v2/lane0/0/visualization"
    body = len(topic).to_bytes(2) + topic + b" " * payload_size
    length = bytes([len(body) & 127 | 128, len(body) >> 7 & 127 | 128, len(body) >> 14])
    connection.sendall((b"\x30" + length + body) * max(1, 2**20 // len(body)))


def measure_takeover(active: Process, load: Process, baseline_percent: float) -> None:
    start_s = read_boot_time()
    active.kill_process()
    time.sleep(12)
    records = read_records(load, start_s, "detections")
    shares = [
        (item["time_us"] / 1e6 - start_s, 100 * item["untrusted"] / max(item["detections"], 1))
        for item in records
    ]
    for excess in 50, 10, 1:
        end_s = max(
            (at_s for at_s, share in shares if share > baseline_percent + excess), default=0
        )
        print(f"takeover: {100 - excess}% of the trust is back after {end_s + 0.1:.1f} s")


def measure_pauses(cluster: Cluster, load: Process) -> None:
    delays_ms = []
    for index in range(10, 30):
        robot_id, start_s = f"lane0.{index}", read_boot_time()
        cluster.submit_change("robot revoke", robot_id)
        records = read_records(load, start_s, "paused")
        time_us = min(record["time_us"] for record in records if record["paused"] == robot_id)
        delays_ms.append(time_us / 1e3 - start_s * 1e3)
    median_ms = statistics.median(delays_ms)
    print(f"pause after the command's start: median {median_ms:.0f} ms, most {max(delays_ms):.0f}")


def run_benchmark(sandbox: Sandbox, arguments: argparse.Namespace) -> None:
    run_command(f"ip address add {GATEWAY_IP} dev lo")
    cluster = Cluster(sandbox, suite=arguments.suite)
    cluster.start_cluster()
    cluster.ip = GATEWAY_IP
    addresses = [gateway.address for gateway in cluster.start_gateways()]
    start_broker(sandbox, "listener 1883 127.0.0.1", "set_tcp_nodelay true")
    lane_count = arguments.vehicles // VEHICLES_PER_LANE
    Path("robots.csv").write_text(run_command(LOAD_PROGRAM, lane_count).stdout)
    cluster.submit_change("robot import robots.csv")
    token_options = "--site north --zone dock --proxied --count 10000 --out token"
    cluster.submit_change(f"robot join-token create {token_options}")
    options = [f"--trust-bundle-file={cluster.trust_bundle_file}"]
    options += [f"--gateway={address}" for address in addresses]
    load = sandbox.start_process("load", LOAD_PROGRAM, lane_count, *options)

    def start_pinned_proxy(cores: list[int]) -> Process:
        other_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, cores)
        proxy = start_proxy(
            cluster, "--state-dir=p", "--token-file=token", "--allow-anonymous-broker"
        )
        os.sched_setaffinity(0, other_cores)
        return proxy

    start_s, proxy = read_boot_time(), start_pinned_proxy(arguments.proxy_cores)
    command, count = "robot waiting --token-file token", lane_count * VEHICLES_PER_LANE
    wait_until(lambda: len(cluster.read_json(command)) == count, "the join requests", 180, 1)
    print(f"{count} vehicles wait after {read_boot_time() - start_s:.0f} s")
    cluster.submit_change("robot approve --token-file token")
    standby = start_pinned_proxy(arguments.standby_cores)
    measure_phase("start", proxy, load, 10, lambda: time.sleep(1))
    start_s = read_boot_time()
    measure_phase("steady", proxy, load, 10, lambda: time.sleep(1))
    baseline_percent = compute_untrusted_percent(load, start_s)

    def change_site() -> None:
        cluster.import_robots([sandbox.create_name("new")])

    measure_phase("a site change every second", proxy, load, 10, change_site)
    measure_takeover(proxy, load, baseline_percent)
    for payload_size in 300, 3 << 19:
        with socket.create_connection(("127.0.0.1", 1883)) as connection, suppress(OSError):
            connection.sendall(b"\x10\x0c\0\4MQTT\4\2\0\0\0\0")
            name = f"flood of {payload_size} bytes"
            measure_phase(name, standby, load, 12, lambda: flood_topic(connection, payload_size))  # noqa: B023
    measure_pauses(cluster, load)


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vehicles", type=int, default=2000)
    parser.add_argument("--proxy-cores", type=int, nargs="+", default=cores[-2:])
    parser.add_argument("--standby-cores", type=int, nargs="+", default=cores[-4:-2] or cores)
    parser.add_argument("--suite")
    parser.add_argument("--keep-files", action="store_true")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, cores[:-4] or cores)
    with Sandbox(arguments.keep_files) as sandbox, sandbox.enter_namespaces():
        run_benchmark(sandbox, arguments)


if __name__ == "__main__":
    main()
