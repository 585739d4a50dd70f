#!/usr/bin/env python3
"""Revokes a robot on a healthy cluster while 130 other revocations from its host are in progress.

The others start while three replicas are paused, and are then paused themselves, so that the result
does not depend on which command connects first. The control has 20 others.
"""

import resource
import signal
from pathlib import Path

from transport_harness import format_robot_id, require_condition, run_reproduction, wait_until

ORIGIN_CONNECTION_COUNT_MAX = 256


def count_connections(cluster, index):
    """Counts the connections on which replica `index` has sent data."""
    command = f"ss --no-header --tcp --info --oneline state established dport {7400 + index}"
    return cluster.run_command("site", command).stdout.count("bytes_received:")


def has_refused_connection(index):
    return "refused a connection" in Path(f"replica-{index}.log").read_text()


def check_bug(cluster):
    command_count = 20 if cluster.is_control else 130
    # With this few descriptors, a replica gives operators no higher limit than other clients.
    resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
    cluster.start_cluster()
    cluster.import_robots(command_count + 1)
    for index in 4, 5, 6:
        cluster.replicas[index].send_signal(signal.SIGSTOP)
    commands = [
        cluster.spawn_process(
            "site",
            cluster.build_operator_command(
                f"robot revoke {format_robot_id(index)} --reason fault --yes --timeout 300", "site"
            ),
            "commands.log",
        )
        for index in range(command_count)
    ]
    # Each command opens two connections to each replica.
    expected_count = min(2 * command_count, ORIGIN_CONNECTION_COUNT_MAX)
    require_condition(
        lambda: all(count_connections(cluster, index) >= expected_count for index in range(4)),
        120,
        "the connections of the commands",
    )
    if not cluster.is_control:
        # A refusal shows that the counted connections have finished their handshakes.
        wait_until(lambda: all(map(has_refused_connection, range(4))), 60)
    for command in commands:
        command.send_signal(signal.SIGSTOP)
    for index in 4, 5, 6:
        cluster.replicas[index].send_signal(signal.SIGCONT)
    require_condition(
        lambda: "7 of 7" in cluster.run_operator("status", check=False).stdout,
        90,
        "seven ready replicas",
    )
    result = cluster.run_operator(
        f"robot revoke {format_robot_id(command_count)} --reason fault --yes", "site", check=False
    )
    return (
        result.returncode != 0,
        f"the revocation exits with {result.returncode}: {result.stderr[-300:]}",
    )


run_reproduction(check_bug)
