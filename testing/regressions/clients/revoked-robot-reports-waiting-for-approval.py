#!/usr/bin/env -S python3 -B
"""Reboots a revoked robot whose start script repeats `join`.

The control starts only the agent.
"""

import time

from client_fixture import Agent, Cluster, run_reproduction, wait_until
from join_fixture import create_token, run_join


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "north")
    run_join(agent, token_option)
    agent.start_process()
    wait_until(
        lambda: "amr-1" in cluster.run_qlease("robot", "waiting", token_option), "the join request"
    )
    cluster.run_qlease("robot", "approve", token_option, "--yes")
    agent.wait_for_lease()
    request_file = agent.directory / "state/join-request.toml"
    wait_until(lambda: not request_file.exists(), "the deletion of join-request.toml")
    cluster.run_qlease("robot", "revoke", "amr-1", "--reason=compromised", "--yes")
    wait_until(lambda: not agent.has_full_speed(), "the end of the lease")
    agent.kill_process()
    if not cluster.is_control:
        run_join(agent, token_option)
    agent.start_process()
    wait_until(lambda: agent.send_request("get_motion").get("reason") == "no_grant", "no_grant")
    time.sleep(5)
    status = cluster.run_qlease("agent", "status", "--config", agent.config_file)
    lease_row = next(line for line in status.splitlines() if line.startswith("lease"))
    names_revocation = "it is revoked" in lease_row and "robot explain" in lease_row
    return "robot approve" in lease_row and not names_revocation, f"status prints {lease_row!r}"


run_reproduction(reproduce_bug)
