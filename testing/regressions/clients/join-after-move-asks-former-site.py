#!/usr/bin/env -S python3 -B
"""Joins north again after a move to south and a release. The control omits the move."""

import json

from client_fixture import (
    Agent,
    drop_packets,
    poll_until,
    run_command,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster):
    agent, token_option = Agent(cluster, "amr-1"), f"--token-file={cluster.directory}/north.token"
    join_command = ("agent", "join", "amr-1", token_option, "--dir", agent.directory)
    cluster.run_qlease(
        "robot",
        "join-token",
        "create",
        "--site=north",
        "--zone=zone-0",
        f"--out={cluster.directory}/north.token",
        "--yes",
    )
    cluster.run_qlease(*join_command)
    agent.start_process()
    cluster.run_qlease("robot", "approve", token_option, "--yes")
    agent.wait_for_lease()
    if not cluster.is_control:
        cluster.run_qlease("robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--yes")
        sites_file = agent.directory / "state/sites.toml"
        wait_until(
            lambda: sites_file.exists() and "current_site" in sites_file.read_text(), "the move"
        )
    agent.process.terminate()
    agent.process.wait()
    cluster.run_qlease("robot", "retire", "amr-1", "--reason=test", "--yes")
    cluster.run_qlease("robot", "release", "amr-1", "--reason=test", "--yes")
    (agent.directory / "state/robot.key").unlink()

    # The robot has no radio link yet, so only the running agent can deliver the request.
    ports = ", ".join(address.rpartition(":")[2] for address in cluster.gateways["north"])
    drop_packets(f"udp dport {{ {ports} }}")
    key_hash = json.loads(cluster.run_qlease(*join_command, "--output=json"))["key_hash"]
    run_command("nft", "flush ruleset")
    agent.start_process()
    is_listed = poll_until(
        lambda: key_hash in cluster.run_qlease("robot", "waiting", token_option, "--output=json"),
        25,
        0.5,
    )
    if is_listed:
        wait_until(
            lambda: agent.send_request("get_status")["setup"]["is_waiting_for_approval"],
            "the agent to report that it waits",
        )
        # A gateway may still hold the request of the retired key.
        cluster.run_qlease("robot", "approve", f"amr-1={key_hash}", token_option, "--yes")
        agent.wait_for_lease()
    output = cluster.run_qlease("agent", "status", "--config", agent.config_file)
    rows = [" ".join(row.split()) for row in output.splitlines()]
    status = "; ".join(row for row in rows if row.startswith(("lease", "site north", "site south")))
    return (
        not is_listed,
        f"`robot waiting` {'lists' if is_listed else 'does not list'} the new key; {status}",
    )


run_reproduction(reproduce_bug)
