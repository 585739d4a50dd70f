#!/usr/bin/env python3
"""Runs scenarios/scale/gateway-overload.toml, and leaves its gateway a shrinking share of one core.

Arguments go to `qlease-chaos run`.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

SCENARIO = Path(__file__).parent.parent / "scenarios/scale/gateway-overload.toml"
# The duration in seconds and the share of the core, from the first gateway's kill on.
PHASES = [(6, 1.0), (8, 0.5), (7, 1.0), (8, 0.25)]
PERIOD_S = 0.004


def wait_for_gateways(runner: subprocess.Popen[bytes], count: int) -> list[int]:
    command = ["pgrep", "--parent", str(runner.pid), "--full", " gateway "]
    while runner.poll() is None:
        pids = subprocess.run(command, capture_output=True, check=False).stdout.split()
        if len(pids) == count:
            return [int(pid) for pid in pids]
        time.sleep(0.1)
    sys.exit(f"qlease-chaos ended before it had {count} gateways")


def limit_cpu_share(pid: int, duration_s: float, share: float) -> None:
    """Longer pauses take back the time that late wake-ups of this script give the gateway."""
    cpu_clock = ~pid << 3 | 2  # What clock_getcpuclockid(3) returns on Linux.
    start, initial_cpu_s = time.monotonic(), time.clock_gettime(cpu_clock)
    while time.monotonic() < start + duration_s:
        time.sleep(PERIOD_S * share)
        if share < 1:
            os.kill(pid, signal.SIGSTOP)
            excess_s = (
                start + (time.clock_gettime(cpu_clock) - initial_cpu_s) / share - time.monotonic()
            )
            time.sleep(max(excess_s, PERIOD_S * (1 - share)))
            os.kill(pid, signal.SIGCONT)
    print(f"{share=} used={(time.clock_gettime(cpu_clock) - initial_cpu_s) / duration_s:.2f}")


def main() -> int:
    gateway_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    with subprocess.Popen(["qlease-chaos", "run", SCENARIO, *sys.argv[1:]]) as runner:
        wait_for_gateways(runner, 2)
        (pid,) = wait_for_gateways(runner, 1)
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {gateway_core})
        for duration_s, share in PHASES:
            limit_cpu_share(pid, duration_s, share)
    return runner.returncode


if __name__ == "__main__":
    sys.exit(main())
