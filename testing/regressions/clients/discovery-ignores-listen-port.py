#!/usr/bin/env -S python3 -B
"""Moves a robot whose firewall admits only the UDP port of `listen_address`.

The control has no firewall.
"""

import json

from client_fixture import Cluster, drop_packets, poll_until, run_reproduction

AGENT_IP, AGENT_PORT = "127.0.0.9", 7600


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    if not cluster.is_control:
        drop_packets(f"ip saddr {AGENT_IP} udp sport != {AGENT_PORT}")
    agent = cluster.start_agent("amr-1", f"--listen={AGENT_IP}:{AGENT_PORT}")
    cluster.run_qlease("robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--yes")
    has_moved = poll_until(lambda: "south" in json.dumps(agent.send_request("get_status")), 40, 0.2)
    return not has_moved, f"the agent has {'' if has_moved else 'not '}found south within 40 s"


run_reproduction(reproduce_bug)
