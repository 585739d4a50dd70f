#!/usr/bin/env python3
"""Replaces replica 3 while its old host runs, then stops two others.

The control stops the old host first.
"""

import time
from pathlib import Path

from gateway_harness import measure_limits, read_endpoint, run_reproduction, wait_for_readiness


def reproduce_bug(cluster, is_control):
    cluster.start_cluster(listen_ip="127.0.0.1")
    cluster.start_gateway(0, replica_host="replica-{}.test")
    cluster.publish_gateways(0)
    agents = cluster.start_agents(2)
    cluster.create_replica(3, "new", "127.0.0.3", 7420, "trust-bundle.toml")
    if is_control:
        cluster.stop_process(cluster.replicas[3])
    cluster.submit_change("cluster", "replace-replica", 3, "--public-key", "new/replica.pub")
    cluster.run_command("cluster", "export-bundle", "--out", "new/trust-bundle.toml")
    cluster.start_replica(3, "new")
    Path("hosts").write_text(
        Path("hosts").read_text().replace("127.0.0.1 replica-3", "127.0.0.3 replica-3")
    )
    wait_for_readiness(7420)
    time.sleep(45)
    print(
        *[
            line
            for line in read_endpoint(7510, "metrics").splitlines()
            if "feed_state{" in line and '"3"' in line
        ],
        sep="\n",
    )
    for index in 5, 6:
        cluster.stop_process(cluster.replicas[index])
    limited_s, description = measure_limits(agents, 15)
    return limited_s > 3, f"in 15 s with five correct replicas, {description}"


run_reproduction(reproduce_bug)
