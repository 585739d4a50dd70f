#!/usr/bin/env python3
"""The replicas' host has no route to the site for 2 s.

A later import must not end the site's leases.
"""

import time

from transport_harness import format_robot_id, require_condition, run_reproduction, wait_until

OBSERVATION_S = 45


def check_bug(cluster):
    cluster.start_cluster()
    cluster.import_robots(100)
    cluster.register_gateway()
    cluster.start_gateway()
    require_condition(cluster.has_valid_lease, 60, "the first lease")

    if not cluster.is_control:
        cluster.remove_route("replica")
    for index in range(1, 5):
        command = cluster.build_operator_command(
            f"robot revoke {format_robot_id(index)} --reason fault --yes", "replica"
        )
        cluster.spawn_process("replica", command, "revoke.log")
        time.sleep(0.5)
    if not cluster.is_control:
        cluster.restore_route("replica")
    time.sleep(8)
    require_condition(cluster.has_valid_lease, 30, "a lease after the route returned")
    print("leases are valid 8 s after the route returned; importing 4,000 robots")

    cluster.import_robots(4000)
    time.sleep(5)
    if wait_until(cluster.has_valid_lease, OBSERVATION_S, 1) is not None:
        return False, "the gateway serves valid leases after the import"
    print(cluster.run_operator("status", check=False).stdout)
    print(cluster.run_command("replica", "ss -tin dst 10.0.2.2").stdout)
    return (
        True,
        f"the site had no valid lease for {OBSERVATION_S} s after the import, on a healthy network",
    )


run_reproduction(check_bug)
