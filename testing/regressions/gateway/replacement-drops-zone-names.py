#!/usr/bin/env python3
"""Replaces replica 0 while downloads of the zone table stall, as when a whole site starts one at once.

The control rotates the attestation keys instead.
"""

from gateway_harness import measure_limits, run_reproduction, run_shell

# The format version and the type of a request for the zone table.
REQUEST_PREFIX = 0x0118


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    agents = cluster.start_agents(1)
    run_shell(
        "nft 'add table ip radio; add chain ip radio input { type filter hook input priority 0; }; "
        f"add rule ip radio input udp dport 7500 @th,64,16 {REQUEST_PREFIX} drop'"
    )
    cluster.create_replica(0, "new")
    replacement = ["replace-replica", 0, "--public-key", "new/replica.pub"]
    cluster.submit_change("cluster", *(["rotate-keys"] if is_control else replacement))
    limited_s, description = measure_limits(agents, 15)
    return limited_s > 5, description


run_reproduction(reproduce_bug)
