"""Operators whose connections to the replicas fail, and their saved decisions."""

import os
import pty
import subprocess
from collections.abc import Callable
from typing import Any

from .cluster import REPLICA_COUNT, Cluster
from .console import Console
from .operator import Operator
from .proxies import TcpProxy
from .sandbox import Sandbox


class ProxiedOperator(Operator):
    """`operator`, with the same key and saved decisions, behind a proxy for each replica."""

    def __init__(
        self,
        cluster: Cluster,
        operator: Operator | None = None,
        create_proxy: Callable[[Sandbox, int], TcpProxy] = TcpProxy,
    ) -> None:
        self.proxies = [create_proxy(cluster.sandbox, replica.port) for replica in cluster.replicas]
        addresses = [proxy.address for proxy in self.proxies]
        copy = (operator or cluster).copy_operator("proxied", replica_addresses=addresses)
        super().__init__(copy.sandbox, copy.program, copy.config_file)

    def set_connected(self, is_connected: bool) -> None:
        for proxy in self.proxies:
            proxy.set_connected(is_connected)

    def disconnect_at_question(self, command: str) -> int:
        """Runs `command` on a terminal, cuts the link, answers yes, and returns the exit code."""
        keyboard, terminal = pty.openpty()
        process = subprocess.Popen(
            [self.program, *command.split()],
            env=os.environ | self.environment,
            stdin=terminal,
            stderr=subprocess.PIPE,
        )
        for descriptor in keyboard, terminal:
            self.sandbox.callback(os.close, descriptor)
        self.sandbox.callback(process.kill)
        assert process.stderr is not None
        output = b""
        while b"[y/N]" not in output:
            chunk = os.read(process.stderr.fileno(), 4096)
            assert chunk, f"{command} asked no question: {output!r}"
            output += chunk
        self.set_connected(False)
        os.write(keyboard, b"y\n")
        print(process.communicate(timeout=100)[1].decode())
        return process.returncode


def create_offline_operator(operator: Operator) -> Operator:
    """Returns `operator` with the addresses of closed ports."""
    offline = operator.copy_operator(
        "offline", replica_addresses=[f"127.0.0.1:{7700 + index}" for index in range(REPLICA_COUNT)]
    )
    offline.environment = operator.environment | offline.environment
    return offline


def list_pending_digests(operator: Operator) -> list[str]:
    return [decision["digest"] for decision in operator.read_json("decision pending")]


def save_revocation(operator: Operator, robot_ids: str = "amr-1") -> str:
    """Revokes while `operator` reaches no replica, and returns the saved decision's digest."""
    command = f"robot revoke {robot_ids} --reason incident --yes --timeout 1"
    result = create_offline_operator(operator).run_qlease(command, check=False)
    assert result.returncode in (4, 5), result.stderr
    return list_pending_digests(operator)[-1]


def get_robot_status(cluster: Cluster, robot_id: str = "amr-1") -> str | None:
    return cluster.get_robot_statuses().get(robot_id)


def create_preview(console: Console, action: str = "revoke") -> str:
    request = {"selector": {"ids": ["amr-1"]}, "change": {"action": action}}
    status, operation = console.call_api("/operations", request)
    assert status == 200, operation
    return str(operation["id"])


def submit_preview(console: Console, operation_id: str) -> tuple[int, Any]:
    return console.call_api(f"/operations/{operation_id}/submit", {"reason": "incident"})


def fill_pending_directory(operator: Operator) -> None:
    directory = operator.config_file.with_name("operator.pending")
    operator.sandbox.mount_small_disk(directory)
    operator.sandbox.fill_disk(directory)
