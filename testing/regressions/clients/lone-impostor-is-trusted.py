#!/usr/bin/env python3
# expected-failure
"""The observer's only neighbour is a revoked robot that shows the ID of one that runs elsewhere.

In the control it shows its own ID.
"""

from client_fixture import Cluster, poll_until, run_reproduction, wait_until


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    observer, honest, _ = map(cluster.start_agent, ["observer", "honest", "revoked"])
    cluster.run_qlease("robot", "revoke", "revoked", "--reason=test", "--yes")
    wait_until(lambda: honest.has_full_speed([]) & observer.has_full_speed([]), "the leases")
    neighbours = ["revoked" if cluster.is_control else "honest"]
    is_trusted = poll_until(
        lambda: honest.has_full_speed([]) & observer.has_full_speed(neighbours), 30
    )
    return is_trusted, f"{neighbours}: {observer.check_surroundings(neighbours)}"


run_reproduction(reproduce_bug)
