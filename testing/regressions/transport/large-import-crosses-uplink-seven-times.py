#!/usr/bin/env python3
"""Counts the bytes that a site receives for an import (bug large-import-ends-site-leases).

--control imports one robot.
"""

from transport_harness import Cluster, require_condition, run_reproduction

ROBOT_COUNT = 10000
# Under five copies of the update, which has 540 kB.
RECEIVED_SIZE_MAX = 2_500_000


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster(("north",))
    cluster.register_gateway()
    cluster.import_robots(1)
    cluster.start_gateway()
    require_condition(cluster.has_valid_lease, 60, "the first lease")
    initial_size = cluster.read_received_size()
    robot_count = 1 if cluster.is_control else ROBOT_COUNT
    cluster.import_robots(robot_count)
    require_condition(lambda: cluster.has_valid_lease(robot_count), 60, "the last robot's lease")
    size = cluster.read_received_size() - initial_size
    return size > RECEIVED_SIZE_MAX, f"the site received {size / 1e6:.1f} MB"


run_reproduction(check_bug)
