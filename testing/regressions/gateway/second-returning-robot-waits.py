#!/usr/bin/env -S python3 -B
"""Restarts a gateway in epoch 2, and starts a robot of epoch 1 and then one of epoch 0.

The control does not restart the gateway.
"""

import time
from pathlib import Path

from gateway_harness import Cluster, read_endpoint, run_reproduction, wait_until

FETCH_INTERVAL_S = 10


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site(gateway_count=1)
    agents = cluster.start_agents(2)
    cluster.stop_process(agents[0].process)
    cluster.submit_change("cluster", "rotate-keys")
    wait_until(Path("amr-1/state/newest-epoch.toml").exists, "amr-1 has stored epoch 1")
    cluster.stop_process(agents[1].process)
    cluster.submit_change("cluster", "rotate-keys")
    wait_until(
        lambda: "qlease_gateway_epoch 2" in (read_endpoint(7510, "metrics") or ""),
        "the gateway is in epoch 2",
    )
    if not is_control:
        cluster.stop_process(cluster.gateways[0])
        cluster.start_gateway(0)
    start_time, lease_times_s = time.monotonic(), []
    for agent in reversed(agents):
        agent.start_process()
        wait_until(agent.has_lease, f"{agent.robot_id} has a lease")
        lease_times_s.append(round(time.monotonic() - start_time, 1))
    return lease_times_s[-1] >= FETCH_INTERVAL_S, f"the leases arrived after {lease_times_s} s"


run_reproduction(reproduce_bug)
