"""Many simultaneous commands from one host."""

import os

import pytest

from .harness import (
    Process,
    Replica,
    Sandbox,
    expect_known_bug,
    poll_until,
    run_command,
    wait_until,
)
from .harness.router import RoutedCluster

ORIGIN_CONNECTION_COUNT_MAX = 256
REFUSAL_MESSAGE = "refused a connection"


def count_connections(replica: Replica) -> int:
    """Counts the commands' connections on which `replica` has sent data."""
    command = f"ss --no-header --tcp --info --oneline state established dport {replica.port}"
    return run_command(command).stdout.count("bytes_received:")


def start_blocked_revocations(cluster: RoutedCluster, count: int, timeout_s: int) -> list[Process]:
    """Pauses three replicas, and starts `count` revocations, which wait for a quorum."""
    for replica in cluster.replicas[4:]:
        replica.pause_process()
    options = f"--reason test --yes --timeout {timeout_s}"
    return [
        cluster.remote.start_qlease(f"robot revoke amr-{index} {options}") for index in range(count)
    ]


def test_replicas_refuse_no_operator_connection(sandbox: Sandbox) -> None:
    cluster = RoutedCluster(sandbox)
    cluster.import_robots(f"amr-{index}" for index in range(200))
    commands = start_blocked_revocations(cluster, 200, 120)

    def count_refusals() -> int:
        return sum(replica.read_log().count(REFUSAL_MESSAGE) for replica in cluster.replicas)

    # Each command opens two connections to each replica.
    wait_until(
        lambda: count_refusals() or count_connections(cluster.replicas[0]) >= 400,
        "the commands' connections",
        100,
        0.2,
    )
    for replica in cluster.replicas[4:]:
        replica.resume_process()
    assert {command.wait_for_exit(150) for command in commands} == {0}
    assert count_refusals() == 0


def test_revocation_succeeds_at_connection_limit(sandbox: Sandbox) -> None:
    """The other commands are paused, so the result does not depend on which connects first."""
    cluster = RoutedCluster(sandbox)
    # With this few descriptors, a replica gives operators no higher limit than other clients.
    for replica in cluster.replicas:
        replica.command[:0] = ["prlimit", "--nofile=2048"]
        replica.stop_process()
    cluster.start_replicas()
    cluster.import_robots(f"amr-{index}" for index in range(131))
    commands = start_blocked_revocations(cluster, 130, 300)
    running_replicas = cluster.replicas[:4]
    wait_until(
        lambda: min(map(count_connections, running_replicas)) >= ORIGIN_CONNECTION_COUNT_MAX,
        "the commands' connections",
        120,
        0.2,
    )
    # A refusal shows that the counted connections have finished their handshakes.
    poll_until(lambda: all(REFUSAL_MESSAGE in r.read_log() for r in running_replicas), 60, 0.2)
    for command in commands:
        command.pause_process()
    for replica in cluster.replicas[4:]:
        replica.resume_process()
    wait_until(
        lambda: "7 of 7" in cluster.run_qlease("status", check=False).stdout, "readiness", 90
    )
    cluster.remote.run_qlease("robot revoke amr-130 --reason test --yes")


@pytest.mark.cores(1)
def test_revocations_on_one_core_meet_their_timeout(sandbox: Sandbox) -> None:
    """A timeout of 1 s instead of 10 s shows the bug with fewer processes."""
    cores = os.sched_getaffinity(0)
    sandbox.callback(os.sched_setaffinity, 0, cores)
    os.sched_setaffinity(0, {max(cores)})
    cluster = RoutedCluster(sandbox)
    cluster.import_robots(f"amr-{index}" for index in range(200))
    commands = []
    for index in range(200):
        # Each process stops itself, so that all commands start together.
        prefix = "sh", "-c", 'kill -STOP $$; exec "$@"', "sh", cluster.program
        arguments = f"robot revoke amr-{index} --reason test --yes --timeout 1".split()
        environment = cluster.remote.environment
        commands.append(sandbox.start_process("commands", *prefix, *arguments, **environment))
        os.waitpid(commands[-1].popen.pid, os.WUNTRACED)
    for command in commands:
        command.resume_process()
    exit_code = next(filter(None, (command.wait_for_exit() for command in commands)), 0)
    # With 4 the outcome is unknown, and with 5 the change was not sent.
    assert exit_code in (0, 4, 5)
    with expect_known_bug("parallel-revocations-exceed-timeout"):
        assert exit_code == 0
