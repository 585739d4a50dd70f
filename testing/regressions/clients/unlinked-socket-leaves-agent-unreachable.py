#!/usr/bin/env -S python3 -B
"""Deletes the socket of a running agent, and restarts the agent if it exits.

The control deletes nothing.
"""

from client_fixture import poll_until, run_reproduction


def reproduce_bug(cluster):
    agent = cluster.start_agent("amr-1")
    if not cluster.is_control:
        agent.socket_path.unlink()

    def is_reachable():
        # The systemd unit has Restart=always.
        if agent.process.poll() is not None:
            agent.start_process()
        return agent.send_request("get_status")

    if poll_until(is_reachable, 35, 1):
        return False, "a new client reaches the agent"
    warning_count = sum(
        "WARN" in line or "ERROR" in line
        for line in cluster.read_log("amr-1").splitlines()
        if "socket" in line
    )
    return (
        True,
        "the agent runs, but no client can connect after 35 s; warnings about the socket: "
        f"{warning_count}",
    )


run_reproduction(reproduce_bug)
