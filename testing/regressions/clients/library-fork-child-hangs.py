#!/usr/bin/env -S python3 -B
"""A forked child creates its own client and frees the inherited one.

The control frees only its own.
"""

import os

from client_fixture import LibraryClient, poll_until, run_reproduction


def reproduce_bug(cluster):
    agent = cluster.start_agent("amr-1")
    inherited_client = LibraryClient(agent)
    if (child_id := os.fork()) == 0:
        # `client = qlease.Client(path)` does the same in Python, by dropping the previous value.
        own_client = LibraryClient(agent)
        (own_client if cluster.is_control else inherited_client).free_client()
        os._exit(0)
    result = poll_until(lambda: os.waitid(os.P_PID, child_id, os.WEXITED | os.WNOHANG), 15)
    if not result:
        return True, "qlease_free_client has not returned in the child after 15 s"
    return result.si_status != 0, f"the child ended with status {result.si_status}"


run_reproduction(reproduce_bug)
