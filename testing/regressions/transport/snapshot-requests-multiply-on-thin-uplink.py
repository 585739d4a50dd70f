#!/usr/bin/env python3
"""Restarts a gateway behind an uplink of 0.5 Mbit/s. --control leaves the uplink unlimited."""

import os
import time
from pathlib import Path

from transport_harness import require_condition, run_reproduction

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 500))
ROBOT_COUNT = int(os.environ.get("ROBOT_COUNT", 4000))
OBSERVATION_S = 70


def check_bug(cluster):
    cluster.start_cluster()
    cluster.import_robots(ROBOT_COUNT)
    cluster.register_gateway()
    start_size = cluster.read_received_size()
    gateway = cluster.start_gateway()
    require_condition(cluster.is_gateway_ready, 60, "the gateway on an unlimited uplink")
    required_size = cluster.read_received_size() - start_size
    required_s = required_size * 8 / 1000 / RATE_KBIT_S
    gateway.terminate()
    gateway.wait()

    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    start_time, start_size = time.monotonic(), cluster.read_received_size()
    cluster.start_gateway()
    outage_s, outage_size, was_valid = 0, 0, False
    while (elapsed_s := time.monotonic() - start_time) < OBSERVATION_S:
        is_valid = cluster.is_gateway_ready() and cluster.has_valid_lease()
        if not is_valid:
            outage_s, outage_size = elapsed_s, cluster.read_received_size() - start_size
        if is_valid != was_valid:
            print(f"{elapsed_s:.1f} s: valid lease: {is_valid}")
        was_valid = is_valid
        time.sleep(0.5)
    print(Path("gateway.log").read_text()[-3000:])
    return outage_s > 2 * required_s + 5, (
        f"no lease until {outage_s:.0f} s and {outage_size // 1000} kB after the start; "
        f"a start needs {required_size // 1000} kB, which is {required_s:.0f} s at {RATE_KBIT_S} "
        "kbit/s"
    )


run_reproduction(check_bug)
