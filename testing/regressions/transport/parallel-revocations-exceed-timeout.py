#!/usr/bin/env python3
# expected-failure
"""Runs 200 revocations at once on one core. The control runs one.

A timeout of 1 s instead of 10 s shows the bug with fewer processes.
"""

import os
import signal

from transport_harness import Cluster, format_robot_id, run_reproduction

# The outcome is unknown, or the change was not sent.
TIMEOUT_EXIT_CODES = {4, 5}


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    command_count = 1 if cluster.is_control else 200
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    cluster.start_cluster()
    cluster.import_robots(command_count)
    commands = []
    for index in range(command_count):
        arguments = f"robot revoke {format_robot_id(index)} --reason fault --yes --timeout 1"
        command = cluster.build_operator_command(arguments, "site")
        # Each process stops itself, so that all commands start together.
        command = ["sh", "-c", 'kill -STOP $$; exec "$@"', "sh", *command]
        commands.append(cluster.spawn_process("site", command, "commands.log"))
        os.waitpid(commands[-1].pid, os.WUNTRACED)
    for process in commands:
        process.send_signal(signal.SIGCONT)
    for process in commands:
        if exit_code := process.wait():
            assert exit_code in TIMEOUT_EXIT_CODES, exit_code
            return True, f"a revocation exited with {exit_code} on a cluster without faults"
    return False, f"all {command_count} revocations were acknowledged"


run_reproduction(check_bug)
