#!/usr/bin/env -S python3 -B
"""Runs `doctor` and `join` behind a firewall that admits only the port of `--listen`.

The control has no firewall.
"""

import json
import subprocess

from client_fixture import Cluster, drop_packets, poll_until, run_reproduction
from join_fixture import create_token

AGENT_IP, AGENT_PORT = "127.0.0.9", 7600


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    if not cluster.is_control:
        drop_packets(f"ip saddr {AGENT_IP} udp sport != {AGENT_PORT}")
    agent = cluster.start_agent("amr-1", f"--listen={AGENT_IP}:{AGENT_PORT}")
    options = (create_token(cluster, "north"), f"--dir={agent.directory}", "--output=json")

    def is_enrolled() -> bool:
        output = cluster.run_qlease("agent", "join", "amr-1", *options)
        return bool(json.loads(output)["state"] == "enrolled")

    def has_lease_from_each_gateway() -> bool:
        command = [cluster.agent_binary, "doctor", "--config", agent.config_file]
        output = subprocess.run(command, capture_output=True, text=True, timeout=90).stdout
        return output.count("gives this robot a valid lease") == len(cluster.gateways["north"])

    results = {
        "doctor": poll_until(has_lease_from_each_gateway, 40),
        "join": poll_until(is_enrolled, 30),
    }
    agent.kill_process()
    results["doctor without an agent"] = poll_until(has_lease_from_each_gateway, 40)
    return not all(results.values()), f"reached the gateways: {results}"


run_reproduction(reproduce_bug)
