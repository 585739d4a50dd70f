#!/usr/bin/env -S python3 -B
"""Gives a moved robot its new site in agent.toml, and repeats its start script twice without a radio.

The addresses that it has learnt are unreachable there. The control runs the script only once.
"""

import json
import re

import tomllib
from client_fixture import (
    Agent,
    Cluster,
    drop_packets,
    poll_until,
    replace_file,
    run_command,
    run_reproduction,
    wait_until,
)
from join_fixture import create_token, run_join

RECOVERY_TIMEOUT_S = 20


def move_gateways(ports: str) -> None:
    """Make the gateways with `ports` reachable only at 127.0.0.2."""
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
    agent.start_process()
    agent.wait_for_lease()
    request_file = agent.directory / "state/join-request.toml"
    wait_until(lambda: not request_file.exists(), "the end of the join")
    agent.kill_process()
    cluster.run_qlease(
        "robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--reason=test", "--yes"
    )
    text = agent.config_file.read_text().replace('"north"', '"south"')
    gateways = f"gateways = {json.dumps(cluster.gateways['south'])}".replace(".0.1:", ".0.2:")
    replace_file(agent.config_file, re.sub(r"gateways = \[[^]]*]", gateways, text))
    ports = ", ".join(item.split(":")[1] for items in cluster.gateways.values() for item in items)
    move_gateways(ports)
    drop_packets(f"udp dport {{ {ports} }}")
    for _ in range(1 if cluster.is_control else 2):
        run_join(agent, token_option)
    run_command("nft", "delete table inet faults")
    agent.start_process()
    has_lease = bool(poll_until(agent.has_full_speed, RECOVERY_TIMEOUT_S))
    site = tomllib.loads(agent.config_file.read_text())["site"]
    return site != "south", f"agent.toml has the site {site}; the robot has a lease: {has_lease}"


run_reproduction(reproduce_bug)
