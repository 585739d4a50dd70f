#!/usr/bin/env python3
"""Rotates the keys repeatedly while a console reads a large import, and revokes after each.

--control makes only one rotation during that read.
"""

import os
import time

from transport_harness import Cluster, run_reproduction

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 8000))
ROBOT_COUNT = int(os.environ.get("ROBOT_COUNT", 60000))


def rotate_and_revoke(cluster: Cluster, index: int) -> tuple[bool, str]:
    cluster.rotate_keys(1)
    start_time = time.monotonic()
    status, body = cluster.revoke_in_console(index)
    return status != 200, f"{status} {body.get('state')} in {time.monotonic() - start_time:.1f} s"


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(3)
    cluster.start_console()
    time.sleep(2)
    cluster.limit_link(RATE_KBIT_S)
    cluster.import_robots(ROBOT_COUNT)
    time.sleep(7 if cluster.is_control else 0)
    has_bug, descriptions = False, []
    for index in range(1 if cluster.is_control else 3):
        time.sleep(3)
        has_bug, description = rotate_and_revoke(cluster, index)
        descriptions.append(f"after rotation {index + 1}: {description}")
        if has_bug:
            break
    return has_bug, "; ".join(descriptions)


run_reproduction(check_bug)
