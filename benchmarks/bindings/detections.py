"""Measures `qlease_check_detections` with 20 detections, each of which is a real agent."""

import subprocess
import tempfile
import time
from pathlib import Path

from harness import C_BUILD_DIRECTORY, Workspace, check_scan, run_cluster

POSITIONS_M = [(x * 1.2, y * 1.2) for x in range(-2, 3) for y in (-2, -1, 1, 2)]
# The rate of the calls, and their number.
RUNS = [(10, 500), (100, 2000), (1000, 10_000)]


def run_benchmark(workspace: Workspace) -> None:
    agent, *peers = (workspace.start_agent() for _ in range(1 + len(POSITIONS_M)))
    coordinates = [str(value) for position in POSITIONS_M for value in position]
    for rate_hz, call_count in RUNS:
        arguments = [str(agent.socket_path), str(rate_hz), str(call_count), *coordinates]
        with subprocess.Popen(
            [C_BUILD_DIRECTORY / "detections", *arguments], stdout=subprocess.PIPE, text=True
        ) as process:
            while process.poll() is None:
                for peer, (x, y) in zip(peers, POSITIONS_M, strict=True):
                    check_scan(peer, x, y=y)
                time.sleep(0.1)
            median_us, p99_us, trusting_share = process.communicate()[0].split()
        assert float(trusting_share) > 0.95, f"only {trusting_share} of the calls trusted all"
        print(f"C detections at {rate_hz} Hz, us: median {median_us}, p99 {p99_us}", flush=True)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory)) as operator_config,
        Workspace(Path(directory), operator_config) as benchmark_workspace,
    ):
        run_benchmark(benchmark_workspace)
