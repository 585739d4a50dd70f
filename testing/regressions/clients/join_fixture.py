"""Join tokens and requests of the site north."""

import json


def create_token(cluster, name):
    """Return the option that names the new token's file."""
    path = cluster.directory / f"{name}.token"
    cluster.run_qlease(
        "robot", "join-token", "create", "--site=north", "--zone=zone-0", f"--out={path}", "--yes"
    )
    return f"--token-file={path}"


def run_join(agent, token_option):
    """Return the record that `join` prints."""
    arguments = (agent.robot_id, token_option, "--dir", agent.directory, "--output=json")
    return json.loads(agent.cluster.run_qlease("agent", "join", *arguments))
