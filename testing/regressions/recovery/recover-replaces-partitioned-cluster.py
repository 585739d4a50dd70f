#!/usr/bin/env python3
"""Usage: recover-replaces-partitioned-cluster.py PATH_TO_QLEASE. The replicas are intact, but not ready."""

from itertools import permutations

from recovery_harness import NETWORK, Fleet, run_reproduction


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    for host, peer in permutations(fleet.replica_hosts, 2):
        fleet.run_on_host(host, f"ip route add blackhole {NETWORK}.{peer}")
    fleet.wait_for_replicas(0)
    exit_code = fleet.run_playbook("recover.yml")
    return (
        exit_code == 0 or "still has the state" not in fleet.describe_first_failure(),
        f"with intact replicas that cannot reach each other, recover.yml exits with {exit_code}",
    )


run_reproduction(reproduce_bug)
