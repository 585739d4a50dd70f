#!/usr/bin/env python3
"""Relabels a robot about 245 times, then admits it to the zone aisle.

The control relabels it 10 times.
"""

import time

from gateway_harness import SetupError, run_reproduction, wait_for_full_speed


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    agents = observer, target = cluster.start_agents(2)
    cluster.submit_change("robot", "admit", observer.robot_id, "--to-zone", "aisle")
    expected_count, processes = 10 if is_control else 245, []
    # Concurrent changes can conflict and exit with 3, so only those that exit with 0 count.
    while (exit_codes := [process.poll() for process in processes]).count(0) < expected_count:
        if set(exit_codes) - {None, 0, 3}:
            raise SetupError(f"robot label exited with {set(exit_codes)}")
        if (
            exit_codes.count(0) + exit_codes.count(None) < expected_count
            and exit_codes.count(None) < 10
        ):
            processes.append(
                cluster.start_change(
                    "robot", "label", target.robot_id, "--set", f"job={len(processes)}"
                )
            )
        observer.get_limit_reason(agents), target.get_limit_reason(agents)
        time.sleep(0.18)
    wait_for_full_speed(agents)
    cluster.measure_change(agents, 20, "robot", "admit", target.robot_id, "--to-zone", "aisle")
    reason = observer.get_limit_reason(agents, "aisle")
    return (
        bool(reason),
        f"20 s after an admission that follows {expected_count} label changes, the neighbour's "
        f"limit reason is {reason}",
    )


run_reproduction(reproduce_bug)
