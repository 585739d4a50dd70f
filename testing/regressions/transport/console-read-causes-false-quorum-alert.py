#!/usr/bin/env python3
"""Polls a console's overview while it reads an import over a slow link. No replica fails.

--control does not limit the link.
"""

import os
import time

from transport_harness import Cluster, SetupError, run_reproduction

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 1000))
ROBOT_COUNT = int(os.environ.get("ROBOT_COUNT", 8000))
OBSERVATION_DURATION_S = 35
# A stall of the host can fail a single poll.
FAILED_POLL_COUNT_MIN = 3


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.start_console()
    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    cluster.import_robots(ROBOT_COUNT)
    ready_counts: dict[int, int] = {}
    deadline = time.monotonic() + OBSERVATION_DURATION_S
    while time.monotonic() < deadline and len(ready_counts) < FAILED_POLL_COUNT_MIN:
        status, overview = cluster.call_console("/overview")
        if status == 200 and not overview["health"]["has_quorum"]:
            ready_counts[overview["time_ms"]] = overview["health"]["ready_count"]
        time.sleep(0.5)
    if any(process.poll() is not None for process in cluster.replicas.values()):
        raise SetupError("a replica exited")
    return (
        len(ready_counts) >= FAILED_POLL_COUNT_MIN,
        f"{len(ready_counts)} polls reported no quorum, with ready counts "
        f"{list(ready_counts.values())}",
    )


run_reproduction(check_bug)
