#!/usr/bin/env python3
"""Steps the wall clock of all processes back by 1 s, and counts the packets on an idle uplink.

The control has no step.
"""

import json
import struct
import subprocess
import time
from pathlib import Path

from gateway_harness import (
    Cluster,
    limit_uplink,
    poll_until,
    run_reproduction,
    wait_for_readiness,
    wait_until,
)

CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"
# Seven feeds have 280 chain values a second, or 70 if they are throttled.
PACKET_RATE_MIN = 160


def read_packet_count() -> int:
    output = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo"])
    return next(int(qdisc["packets"]) for qdisc in json.loads(output) if qdisc["kind"] == "bfifo")


def measure_packet_rate() -> float:
    start_time, initial_count = time.monotonic(), read_packet_count()
    time.sleep(2)
    return (read_packet_count() - initial_count) / (time.monotonic() - start_time)


def has_full_rate() -> bool:
    return measure_packet_rate() >= PACKET_RATE_MIN


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    Path("offset").write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE_FILE], check=True)
    cluster.environment.update(
        LD_PRELOAD=str(Path("clock.so").resolve()), CLOCK_OFFSET_FILE=str(Path("offset").resolve())
    )
    cluster.start_site(gateway_count=1)
    limit_uplink(100_000)
    wait_until(has_full_rate, "the feeds are not throttled")
    if not is_control:
        with open("offset", "r+b") as file:
            file.write(struct.pack("q", -1))
    time.sleep(5)
    wait_for_readiness(7510)
    is_throttled = not poll_until(has_full_rate, 20)
    return is_throttled, f"the uplink carries {measure_packet_rate():.0f} packets a second"


run_reproduction(reproduce_bug)
