#!/usr/bin/env python3

"""Replaces the published port of a gateway. Its host forwards both ports to `listen_address`.

The control replaces the published port with that of a second gateway.
"""

import time
from pathlib import Path

from gateway_harness import Cluster, SetupError, run_reproduction, run_shell

# Samples are counted instead of seconds, so that a stall of the host adds none.
SAMPLE_INTERVAL_S = 0.05
UNTRUSTED_SAMPLE_COUNT_MAX = 100
SAMPLE_COUNT_AFTER_UPDATE = 240
SAMPLE_COUNT_MAX = 2400


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    for index in range(2):
        cluster.start_gateway(index)
    run_shell(
        "nft 'add table ip ports; "
        "add chain ip ports output { type nat hook output priority -100; }; "
        "add rule ip ports output meta l4proto { tcp, udp } th dport { 7600, 7601 } "
        "dnat to 127.0.0.1:7500'"
    )
    cluster.submit_change("site", "set-gateways", "north", "127.0.0.1:7600")
    agents = cluster.start_agents(2)
    address = "127.0.0.1:7501" if is_control else "127.0.0.1:7601"
    cluster.submit_change("site", "set-gateways", "north", address)
    untrusted_count = updated_count = 0
    for _ in range(SAMPLE_COUNT_MAX):
        time.sleep(SAMPLE_INTERVAL_S)
        untrusted_count += "no_key_proof" in [agent.get_limit_reason(agents) for agent in agents]
        updated_count += all(address in Path(agent.robot_id, "log").read_text() for agent in agents)
        has_bug = untrusted_count > UNTRUSTED_SAMPLE_COUNT_MAX
        if has_bug or updated_count == SAMPLE_COUNT_AFTER_UPDATE:
            return has_bug, f"a robot lacked its neighbour's key proof in {untrusted_count} samples"
    raise SetupError(f"the agents did not adopt the address {address}")


run_reproduction(reproduce_bug)
