#!/usr/bin/env python3
"""Creates a backup across a link of 2 Mbit/s. --control leaves the link unlimited."""

import os
import time

from transport_harness import run_reproduction

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 2000))


def check_bug(cluster):
    cluster.start_cluster()
    for _ in range(10):
        cluster.import_robots(2000)
    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    start_time, start_size = time.monotonic(), cluster.read_received_size()
    result = cluster.run_operator(
        "backup create --out remote.archive", "site", check=False, timeout_s=150
    )
    duration_s, received_size = (
        time.monotonic() - start_time,
        cluster.read_received_size() - start_size,
    )
    cluster.run_operator("backup create --out local.archive --timeout 60")
    size = os.path.getsize("local.archive")
    print(result.stderr)
    return result.returncode != 0, (
        f"backup create exited with {result.returncode} after {duration_s:.0f} s and "
        f"{received_size / 1e6:.1f} MB; "
        f"the backup has {size / 1e6:.1f} MB, which is {size * 8 / 1000 / RATE_KBIT_S:.0f} s at "
        f"{RATE_KBIT_S} kbit/s"
    )


run_reproduction(check_bug)
