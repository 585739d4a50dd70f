#!/usr/bin/env python3
"""Interrupts an uplink of 0.5 Mbit/s for 9 s, in which one decision changes the site.

The control has no decision during the outage.
"""

import time

from gateway_harness import (
    UPLINK_IP,
    Cluster,
    limit_uplink,
    poll_until,
    run_reproduction,
    run_shell,
)

# Two gateways need 13 s of this uplink for their handshakes and one snapshot each.
RECOVERY_TIMEOUT_S = 20


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site()
    cluster.import_robots(4000)
    agents = cluster.start_agents(2)
    limit_uplink(500)
    run_shell(
        "nft 'add table ip outage; "
        "add chain ip outage input { type filter hook input priority 0; }; "
        f"add rule ip outage input ip saddr {UPLINK_IP} drop; "
        f"add rule ip outage input ip daddr {UPLINK_IP} drop'"
    )
    time.sleep(6)
    if not is_control:
        cluster.submit_change("robot", "admit", "robot-0", "--to-zone", "aisle")
    time.sleep(3)
    run_shell("nft delete table ip outage")
    start_time = time.monotonic()
    has_leases = poll_until(lambda: all(agent.has_lease() for agent in agents), RECOVERY_TIMEOUT_S)
    return (
        not has_leases,
        f"robots {'have' if has_leases else 'lack'} leases "
        f"{time.monotonic() - start_time:.1f} s after the outage",
    )


run_reproduction(reproduce_bug)
