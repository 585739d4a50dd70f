#!/usr/bin/env python3
"""Blocks the feeds' UDP from the first attestation of a new version on. TCP keeps working.

The control blocks UDP 2 s before the decision.
"""

import time

from gateway_harness import (
    UPLINK_IP,
    Cluster,
    run_reproduction,
    run_shell,
)

# Each chain ends at a whole minute of the wall clock, and the next attestation ends the symptom.
CHAIN_DURATION_S = 60
# The symptom lasts as long as the replaced chain had been in use.
CHAIN_AGE_S = 8
MEASUREMENT_DURATION_S = 7


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site()
    cluster.import_robots(2)
    agents = cluster.start_agents(2)
    datagrams = f"ip saddr {UPLINK_IP} ip protocol udp"
    run_shell(
        "nft 'add table ip uplink; add set ip uplink blocked { type ipv4_addr; flags dynamic; }; "
        "add chain ip uplink input { type filter hook input priority 0; }; "
        f"add rule ip uplink input {datagrams} numgen inc mod 13 0 drop'"
    )
    # For 5 minutes after a lost datagram, attestations use UDP.
    time.sleep(1)
    run_shell("nft flush chain ip uplink input")
    remaining_s = -time.time() % CHAIN_DURATION_S
    if remaining_s < CHAIN_AGE_S + MEASUREMENT_DURATION_S + 6:
        time.sleep(remaining_s)
    cluster.submit_change("robot", "admit", "robot-0", "--to-zone", "aisle")
    time.sleep(CHAIN_AGE_S)
    # Only the fragments of an attestation exceed 600 bytes.
    run_shell(
        f"nft 'add rule ip uplink input {datagrams} udp length > {0 if is_control else 600} "
        "add @blocked { ip saddr }; "
        "add rule ip uplink input ip saddr @blocked ip protocol udp drop'"
    )
    if is_control:
        time.sleep(2)
    duration_s, description = cluster.measure_change(
        agents, MEASUREMENT_DURATION_S, "robot", "admit", "robot-1", "--to-zone", "aisle"
    )
    return duration_s > 2, description


run_reproduction(reproduce_bug)
