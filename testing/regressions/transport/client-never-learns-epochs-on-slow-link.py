#!/usr/bin/env python3
"""Revokes and backs up across 2 Mbit/s, after eight key rotations that the client has missed.

--control leaves the link unlimited.
"""

import os
import time

from transport_harness import Cluster, run_reproduction

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 2000))
ROTATION_COUNT = int(os.environ.get("ROTATION_COUNT", 8))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 40))
# Ten copies of each change, and the handshakes. Three copies are normal.
RECEIVED_SIZE_MAX = ROTATION_COUNT * 10 * 32_000 + 500_000


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(1)
    cluster.rotate_keys(ROTATION_COUNT)
    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    has_bug, descriptions = False, []
    for command in (
        "robot revoke amr-00000 --reason stolen --yes",
        "backup create --out a.archive",
    ):
        start_time, start_size = time.monotonic(), cluster.read_received_size()
        result = cluster.run_operator(f"{command} --timeout {TIMEOUT_S}", "site", check=False)
        received_size = cluster.read_received_size() - start_size
        print(result.stderr)
        has_bug |= result.returncode != 0 or received_size > RECEIVED_SIZE_MAX
        descriptions.append(
            f"`{command}` exited with {result.returncode} after "
            f"{time.monotonic() - start_time:.1f} s and {received_size / 1e6:.1f} MB"
        )
    return has_bug, "; ".join(descriptions)


run_reproduction(check_bug)
