"""Measures checks through each interface, and the cost of an agent with ten peers."""

import json
import math
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import C_BUILD_DIRECTORY, Agent, Workspace, establish_trust, run_cluster

PEER_COUNT = 10
RUN_COUNT = 5


def measure_c_call_ns(agent: Agent, method: str, peer_ids: list[str]) -> float:
    program = C_BUILD_DIRECTORY / "benchmark"
    return float(subprocess.check_output([program, agent.socket_path, method, *peer_ids]))


def measure_python_surroundings_ns(agent: Agent, peer_ids: list[str]) -> float:
    client, call_count = agent.client, 200_000
    start_ns = time.perf_counter_ns()
    for _ in range(call_count):
        assert client.check_surroundings("zone-0", peer_ids).speed_limit_m_s == math.inf
    return (time.perf_counter_ns() - start_ns) / call_count


def measure_python_check_ns(agent: Agent, peer_ids: list[str]) -> float:
    client, sequence = agent.client, peer_ids * 100_000
    start_ns = time.perf_counter_ns()
    for peer_id in sequence:
        assert client.check_peer(peer_id, 0)
    return (time.perf_counter_ns() - start_ns) / len(sequence)


def measure_socket_call_us(
    agent: Agent, requests: list[object], expected: dict[str, object]
) -> float:
    sequence = requests * (20_000 // len(requests))
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile() as reader:
        connection.connect(str(agent.socket_path))
        reader.readline()
        start_ns = time.perf_counter_ns()
        for request in sequence:
            connection.sendall(json.dumps(request).encode() + b"\n")
            assert json.loads(reader.readline()).items() >= expected.items()
        return (time.perf_counter_ns() - start_ns) / len(sequence) / 1000


def measure_cpu_percent(agent: Agent) -> float:
    def read_cpu_ns() -> int:
        paths = Path(f"/proc/{agent.program.popen.pid}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths)

    start_cpu_ns, start_ns = read_cpu_ns(), time.perf_counter_ns()
    time.sleep(10)
    return 100 * (read_cpu_ns() - start_cpu_ns) / (time.perf_counter_ns() - start_ns)


def print_runs(name: str, measure: Callable[[], float]) -> None:
    values = [measure() for _ in range(RUN_COUNT)]
    print(f"{name}: median {statistics.median(values):.4g}, {min(values):.4g} to {max(values):.4g}")


def run_benchmarks(workspace: Workspace) -> None:
    agent, *peers = (workspace.start_agent() for _ in range(1 + PEER_COUNT))
    for peer in peers:
        establish_trust(agent, peer)
    peer_ids = [peer.robot_id for peer in peers]
    print_runs("C check, ns", lambda: measure_c_call_ns(agent, "check_peer", peer_ids))
    print_runs("Python check, ns", lambda: measure_python_check_ns(agent, peer_ids))
    checks: list[object] = [
        {"method": "check_peer", "robot_id": peer_id, "zone": 0} for peer_id in peer_ids
    ]
    print_runs("socket check, us", lambda: measure_socket_call_us(agent, checks, {"trusted": True}))
    print_runs(
        "C surroundings, ns", lambda: measure_c_call_ns(agent, "check_surroundings", peer_ids)
    )
    print_runs("Python surroundings, ns", lambda: measure_python_surroundings_ns(agent, peer_ids))
    request = {"method": "check_surroundings", "zone": "zone-0", "neighbours": peer_ids}
    print_runs(
        "socket surroundings, us",
        lambda: measure_socket_call_us(agent, [request], {"speed_limit_m_s": None}),
    )
    print_runs("agent CPU, % of a core", lambda: measure_cpu_percent(agent))
    for line in Path(f"/proc/{agent.program.popen.pid}/status").read_text().splitlines():
        if line.startswith(("VmHWM", "RssAnon")):
            print("agent", *line.split())


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory)) as operator_config,
        Workspace(Path(directory), operator_config) as benchmark_workspace,
    ):
        run_benchmarks(benchmark_workspace)
