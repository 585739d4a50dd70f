#!/usr/bin/env -S python3 -B
"""A join request reaches only a published gateway that operator.toml lacks. The control lists it."""

import os
import re
from pathlib import Path

from client_fixture import Agent, drop_packets, poll_until, run_reproduction, wait_until
from join_fixture import create_token, run_join


def reproduce_bug(cluster):
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "north")
    first_gateway = cluster.gateways["north"][0]
    if not cluster.is_control:
        config_file = Path(os.environ["QLEASE_CONFIG"])
        text, count = re.subn(
            r"(?m)^north = \[[^]]*\]", f'north = ["{first_gateway}"]', config_file.read_text()
        )
        assert count == 1
        config_file.write_text(text)
    drop_packets(f"udp dport {first_gateway.rpartition(':')[2]}")
    wait_until(lambda: run_join(agent, token_option)["state"] == "waiting", "the request")
    is_listed = poll_until(
        lambda: "amr-1" in cluster.run_qlease("robot", "waiting", token_option), 20, 0.5
    )
    if is_listed:
        cluster.run_qlease("robot", "approve", token_option, "--yes")
        agent.start_process()
        agent.wait_for_lease()
    return not is_listed, f"`robot waiting` {'lists' if is_listed else 'omits'} the robot"


run_reproduction(reproduce_bug)
