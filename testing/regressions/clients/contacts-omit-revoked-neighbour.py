#!/usr/bin/env -S python3 -B
"""A suspect names three robots without agents. Then one of them is revoked and one is moved.

The control changes neither.
"""

import json

from client_fixture import Cluster, poll_until, run_reproduction, wait_until

NEIGHBOUR_IDS = ["amr-1", "amr-2", "amr-3"]


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", dict.fromkeys(NEIGHBOUR_IDS, ""))
    suspect = cluster.start_agent("suspect")

    def list_contact_ids() -> list[str]:
        suspect.check_surroundings(NEIGHBOUR_IDS)
        output = cluster.run_qlease("robot", "explain", "suspect", "--contacts", "--output=json")
        return sorted(contact["id"] for contact in json.loads(output)["exposure"]["contacts"])

    wait_until(lambda: list_contact_ids() == NEIGHBOUR_IDS, "the suspect's report", interval_s=1)
    if not cluster.is_control:
        cluster.run_qlease("robot", "revoke", "amr-1", "--reason=was near the suspect", "--yes")
        cluster.run_qlease("robot", "move", "amr-2", "--to-site=south", "--to-zone=zone-0", "--yes")

    def find_partial_list() -> list[str]:
        # An empty list means that the gateway did not answer.
        contact_ids = list_contact_ids()
        return [] if contact_ids == NEIGHBOUR_IDS else contact_ids

    partial_ids = poll_until(find_partial_list, 15, 1)
    return bool(partial_ids), f"the list had {NEIGHBOUR_IDS}, and has {partial_ids or 'the same'}"


run_reproduction(reproduce_bug)
