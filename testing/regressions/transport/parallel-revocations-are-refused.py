#!/usr/bin/env python3
"""Runs 200 revocations at once from one host. Three replicas are paused until all have connected.

The control runs 20.
"""

import signal
from pathlib import Path

from transport_harness import Cluster, format_robot_id, require_condition, run_reproduction


def count_connections(cluster: Cluster) -> int:
    """Counts the connections on which replica 0 has sent data."""
    command = "ss --no-header --tcp --info --oneline state established dport 7400"
    return cluster.run_command("site", command).stdout.count("bytes_received:")


def count_refusals() -> int:
    logs = Path().glob("replica-*.log")
    return sum(log.read_text().count("refused a connection") for log in logs)


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    command_count = 20 if cluster.is_control else 200
    cluster.start_cluster()
    cluster.import_robots(command_count)
    for index in 4, 5, 6:
        cluster.replicas[index].send_signal(signal.SIGSTOP)
    commands = [
        cluster.spawn_process(
            "site",
            cluster.build_operator_command(
                f"robot revoke {format_robot_id(index)} --reason fault --yes --timeout 120", "site"
            ),
            "commands.log",
        )
        for index in range(command_count)
    ]
    require_condition(
        lambda: count_refusals() or count_connections(cluster) >= 2 * command_count,
        100,
        "the connections of the commands",
    )
    for index in 4, 5, 6:
        cluster.replicas[index].send_signal(signal.SIGCONT)
    failure_count = sum(command.wait() != 0 for command in commands)
    refusal_count = count_refusals()
    return (
        failure_count + refusal_count > 0,
        f"{failure_count} commands failed, and replicas refused {refusal_count} connections",
    )


run_reproduction(check_bug)
