#!/usr/bin/env python3
"""Fetches a lease with a trust bundle that is eight epochs older than the gateway's, whose uplink
has 0.5 Mbit/s. --control leaves the uplink unlimited.
"""

import os
from pathlib import Path

from transport_harness import Cluster, require_condition, run_reproduction, wait_until

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 500))
ROTATION_COUNT = int(os.environ.get("ROTATION_COUNT", 8))
LEASE_TIMEOUT_S = 100


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(1)
    cluster.register_gateway()
    cluster.rotate_keys(ROTATION_COUNT)
    cluster.run_operator("cluster export-bundle --out newest-bundle.toml --timeout 60")
    config_file = Path("gateway.toml")
    config_file.write_text(config_file.read_text().replace("trust-bundle", "newest-bundle"))
    cluster.start_gateway()
    require_condition(cluster.is_gateway_ready, 90, "the gateway on an unlimited uplink")
    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    start_size, readiness_samples = cluster.read_received_size(), []

    def has_valid_lease() -> bool:
        readiness_samples.append(cluster.is_gateway_ready())
        return bool(cluster.has_valid_lease())

    duration_s = wait_until(has_valid_lease, LEASE_TIMEOUT_S)
    print(Path("gateway.log").read_text()[-3000:])
    return duration_s is None, (
        f"{'no' if duration_s is None else 'a'} lease after {duration_s or LEASE_TIMEOUT_S:.0f} s "
        f"and {(cluster.read_received_size() - start_size) // 1000} kB; the gateway had no "
        f"certificate in {readiness_samples.count(False)} of {len(readiness_samples)} samples"
    )


run_reproduction(check_bug)
