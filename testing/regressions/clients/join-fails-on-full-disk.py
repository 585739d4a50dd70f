#!/usr/bin/env -S python3 -B
"""Repeats the `join` of an enrolled robot on a full file system. The control has free space."""

from client_fixture import Agent, Cluster, SetupError, run_command, run_reproduction
from join_fixture import create_token, run_join

DISK_SIZE = 256 * 1024


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "north")
    agent.directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", agent.directory)
    run_join(agent, token_option)
    cluster.run_qlease("robot", "approve", token_option, "--yes")
    if not cluster.is_control:
        # An unbuffered write stores as much as fits.
        with (agent.directory / "filler").open("wb", buffering=0) as filler:
            filler.write(bytes(DISK_SIZE))
    try:
        run_join(agent, token_option)
    except SetupError as error:
        if "No space left" not in str(error):
            raise
        return True, str(error)
    agent.start_process()
    agent.wait_for_lease()
    return False, "join exits with 0, and the agent has a lease"


run_reproduction(reproduce_bug)
