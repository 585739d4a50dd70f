#!/usr/bin/env -S python3 -B
"""Repeats `join` on an enrolled robot that was moved to south. The control omits the move."""

from client_fixture import Agent, poll_until, run_reproduction, wait_until
from join_fixture import create_token, run_join


def reproduce_bug(cluster):
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "north")
    wait_until(lambda: run_join(agent, token_option)["state"] == "waiting", "the request")
    cluster.run_qlease("robot", "approve", token_option, "--yes")
    agent.start_process()
    agent.wait_for_lease()
    if not cluster.is_control:
        cluster.run_qlease("robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--yes")
        sites_file = agent.directory / "state/sites.toml"
        wait_until(
            lambda: sites_file.exists() and "current_site" in sites_file.read_text(), "the move"
        )
        # The site that it left may list the grant a little longer.
        poll_until(lambda: run_join(agent, token_option)["state"] == "waiting", 3, 0.5)
    is_enrolled = poll_until(lambda: run_join(agent, token_option)["state"] == "enrolled", 20, 0.5)
    return not is_enrolled, f"`join` {'reports' if is_enrolled else 'denies'} the enrolment"


run_reproduction(reproduce_bug)
