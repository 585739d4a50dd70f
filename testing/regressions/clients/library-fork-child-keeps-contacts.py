#!/usr/bin/env -S python3 -B
"""Frees a client while a forked worker, which never uses the library, is running.

The control forks no worker.
"""

import multiprocessing
import time

from client_fixture import Cluster, LibraryClient, poll_until, run_reproduction, wait_until


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent = cluster.start_agent("amr-1")

    def has_contact() -> bool:
        return "amr-2" in agent.send_request("get_status")["peers"]

    client = LibraryClient(agent)
    wait_until(lambda: client.begin_contact("amr-2") == 0 and has_contact(), "the contact")
    if not cluster.is_control:
        multiprocessing.get_context("fork").Process(target=time.sleep, args=(900,)).start()
    client.free_client()
    has_ended = poll_until(lambda: not has_contact(), 10, 0.1)
    return not has_ended, f"the contact has {'' if has_ended else 'not '}ended within 10 s"


run_reproduction(reproduce_bug)
