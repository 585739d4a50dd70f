#!/usr/bin/env -S python3 -B
"""Gives a joined robot other gateway addresses in agent.toml, and repeats its start script.

The token's addresses are unreachable by then. The control's start script omits `join`.
"""

import tomllib
from client_fixture import (
    Agent,
    Cluster,
    poll_until,
    replace_file,
    run_command,
    run_reproduction,
)
from join_fixture import create_token, run_join

RECOVERY_TIMEOUT_S = 30


def move_gateways(cluster: Cluster) -> None:
    """Make the gateways of north reachable only at 127.0.0.2."""
    ports = ", ".join(address.split(":")[1] for address in cluster.gateways["north"])
    run_command(
        "nft",
        "add table ip move;"
        "add chain ip move old { type filter hook output priority raw; };"
        "add chain ip move new { type nat hook output priority -100; };"
        f"add rule ip move old ip daddr 127.0.0.1 udp dport {{ {ports} }} drop;"
        "add rule ip move new ip daddr 127.0.0.2 dnat to 127.0.0.1",
    )


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "north")
    run_join(agent, token_option)
    cluster.run_qlease("robot", "approve", token_option, "--yes")
    move_gateways(cluster)
    replace_file(agent.config_file, agent.config_file.read_text().replace("127.0.0.1", "127.0.0.2"))
    if not cluster.is_control:
        run_join(agent, token_option)
    agent.start_process()
    if poll_until(agent.has_full_speed, RECOVERY_TIMEOUT_S):
        return False, "the agent has a lease"
    gateways = tomllib.loads(agent.config_file.read_text())["gateways"]
    return True, f"the robot has no lease after {RECOVERY_TIMEOUT_S} s, and uses {gateways}"


run_reproduction(reproduce_bug)
