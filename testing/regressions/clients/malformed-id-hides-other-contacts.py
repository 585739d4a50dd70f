#!/usr/bin/env -S python3 -B
"""A planner names a suspect and a malformed ID for 4 s. The control passes None for that ID."""

import time
from contextlib import suppress

import qlease
from client_fixture import Cluster, run_reproduction
from exposure_fixture import check_omitted_contact


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"suspect": "", "marker": ""})
    witness = cluster.start_agent("witness")
    client = qlease.Client(witness.socket_path)
    neighbours = ["suspect", None if cluster.is_control else "amr 7"]
    for _ in range(40):
        contact_time = time.time()
        with suppress(ValueError):
            client.check_surroundings("zone-0", neighbours)
        time.sleep(0.1)
    return check_omitted_contact(witness, contact_time)


run_reproduction(reproduce_bug)
