#!/usr/bin/env -S python3 -B
"""Joins behind a firewall that admits only the port of `--listen`. The control has no firewall."""

import json

from client_fixture import Agent, Cluster, drop_packets, poll_until, run_reproduction
from join_fixture import create_token

AGENT_IP, AGENT_PORT = "127.0.0.9", 7600


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    if not cluster.is_control:
        drop_packets(f"ip saddr {AGENT_IP} udp sport != {AGENT_PORT}")
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "north")
    options = (f"--dir={agent.directory}", f"--listen={AGENT_IP}:{AGENT_PORT}", "--output=json")

    def is_request_waiting() -> bool:
        output = cluster.run_qlease("agent", "join", "amr-1", token_option, *options)
        return bool(json.loads(output)["state"] == "waiting")

    is_waiting = poll_until(is_request_waiting, 30, 0.5)
    return not is_waiting, f"the request reached {'a' if is_waiting else 'no'} gateway"


run_reproduction(reproduce_bug)
