#!/usr/bin/env -S python3 -B
"""Pauses an agent for 2 s, in which its planner names a suspect for 1 s.

The control does not pause it.
"""

import signal
import time

import qlease
from client_fixture import Cluster, run_reproduction
from exposure_fixture import check_omitted_contact


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"suspect": "", "marker": ""})
    witness = cluster.start_agent("witness")
    client = qlease.Client(witness.socket_path)

    def run_cycles(cycle_count: int, neighbours: list[str | None]) -> None:
        for _ in range(cycle_count):
            client.check_surroundings("zone-0", neighbours)
            time.sleep(0.1)

    run_cycles(30, [])
    if not cluster.is_control:
        witness.process.send_signal(signal.SIGSTOP)
    # The library sends one request to the paused agent, and queues the later ones.
    run_cycles(1, [None])
    run_cycles(1, [None, None])
    contact_time = time.time()
    run_cycles(10, ["suspect"])
    run_cycles(8, [])
    witness.process.send_signal(signal.SIGCONT)
    run_cycles(10, [])
    return check_omitted_contact(witness, contact_time)


run_reproduction(reproduce_bug)
