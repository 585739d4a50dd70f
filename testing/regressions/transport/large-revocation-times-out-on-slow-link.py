#!/usr/bin/env python3
"""Revokes 2,500 IDs across a link of 1 Mbit/s. --control leaves the link unlimited."""

import os
import time
from pathlib import Path

from transport_harness import Cluster, format_robot_id, run_reproduction

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 1000))
ROBOT_COUNT = 2500


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(ROBOT_COUNT)
    Path("ids").write_text("\n".join(map(format_robot_id, range(ROBOT_COUNT))))
    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    start_time = time.monotonic()
    result = cluster.run_operator(
        "robot revoke --ids-from ids --reason recall --yes", "site", check=False, timeout_s=180
    )
    print(result.stderr)
    duration_s = time.monotonic() - start_time
    return (
        result.returncode != 0,
        f"robot revoke exited with {result.returncode} after {duration_s:.0f} s",
    )


run_reproduction(check_bug)
