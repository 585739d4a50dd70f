#!/usr/bin/env python3
"""Restart a gateway that holds a full contact history, and time `robot explain --contacts`.

The history is a generated file of 73 minutes in the format of release 0.4.0, which the gateway
first converts.
"""

import argparse
import hashlib
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from system.harness import Cluster, Gateway, Sandbox, wait_until
from system.harness.contacts import read_exposure

CONTACT_COUNT, REPORT_COUNT = 85, 147
UPTIME_US = 10**11


def encode_id(robot_id: str) -> bytes:
    return bytes([len(robot_id)]) + robot_id.encode()


def write_history(path: Path, robot_ids: list[str]) -> None:
    """In each report, the robots of one group meet those of another."""
    hashes = b"".join(
        hashlib.sha256(b"qlease/robot-id\0" + encode_id(robot_id)).digest()[:4]
        for robot_id in robot_ids * 2
    )
    boot_time = struct.pack("<Q", int(time.time() * 1e6) - UPTIME_US)
    with path.open("wb") as file:
        for age_index in reversed(range(REPORT_COUNT)):
            arrival_us = UPTIME_US - age_index * 30_000_000
            words = CONTACT_COUNT + 5, CONTACT_COUNT, arrival_us >> 32, arrival_us % 2**32, 0, 30000
            header = boot_time + struct.pack("<6I", *words)
            for index, robot_id in enumerate(robot_ids):
                start = 4 * ((index + age_index * CONTACT_COUNT) % len(robot_ids))
                contacts = hashes[start : start + 4 * CONTACT_COUNT]
                record = b"\x01" + encode_id(robot_id) + header + contacts
                length = struct.pack("<I", len(record))
                checksum = hashlib.sha256(b"qlease/contact-history/1\0" + length + record).digest()
                file.write(length + checksum[:8] + record)


def print_memory(label: str, gateway: Gateway) -> None:
    lines = Path(f"/proc/{gateway.popen.pid}/status").read_text().splitlines()
    (peak_kib,) = (int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
    print(f"peak memory {label}: {peak_kib >> 10} MiB", flush=True)


def measure_queries(cluster: Cluster, robot_ids: list[str]) -> None:
    def time_query(_: int = 0) -> str:
        start = time.monotonic()
        exposure = read_exposure(cluster, robot_ids[0], "--since", "70m", "--until", "20m")
        counts = len(exposure["contacts"]), len(exposure["uncovered_robots"])
        return f"{time.monotonic() - start:.2f} s, {counts[0]} contacts, {counts[1]} uncovered"

    (gateway,) = cluster.start_gateways(1)
    print("query without history:", time_query())
    print_memory("without history", gateway)
    gateway.stop_process()
    path = next(gateway.directory.glob("*.contacts"))
    write_history(path, robot_ids)
    start = time.monotonic()
    gateway.start_process()
    wait_until(lambda: not path.exists(), "the conversion", 600)
    size = sum(file.stat().st_size for file in gateway.directory.glob("*.contact-segment"))
    print(f"conversion: {time.monotonic() - start:.0f} s, to {size >> 20} MiB")
    print_memory("in the conversion", gateway)
    for _ in range(3):
        gateway.kill_process()
        gateway.log_file.unlink()
        start = time.monotonic()
        gateway.start_process()
        gateway.wait_for_log("gateway started")
        result = time_query()
        print(f"answer {time.monotonic() - start:.2f} s after a restart: {result}")
    print("later query:", time_query())
    with ThreadPoolExecutor(8) as executor:
        print("eight at once:", *executor.map(time_query, range(8)), sep="\n  ")
    print_memory("with queries", gateway)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("robot_count", type=int)
    robot_ids = [f"amr-{index:06}" for index in range(parser.parse_args().robot_count)]
    with Sandbox() as sandbox, sandbox.enter_namespaces():
        cluster = Cluster(sandbox)
        cluster.start_cluster()
        cluster.import_robots(robot_ids)
        measure_queries(cluster, robot_ids)


if __name__ == "__main__":
    main()
