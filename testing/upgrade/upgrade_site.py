#!/usr/bin/env python3
"""Upgrade one site's gateways and agents on loopback, while robots check changing neighbours."""

import argparse
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import chdir
from pathlib import Path

ROBOT_IDS = [f"amr-{index}" for index in range(12)]
# A robot meets its next neighbour at this interval, and names it as approaching for as long before.
MEETING_INTERVAL_S = 1.0
RESTART_SLOWDOWN_MAX_S = 5.0
STAGE_DURATION_S = 12.0
SETUP_TIMEOUT_S = 60.0

processes: dict[str, subprocess.Popen[bytes]] = {}


def stop_process(name: str) -> None:
    if process := processes.pop(name, None):
        process.terminate()
        process.wait()


def restart_process(name: str, *command: str | Path) -> None:
    stop_process(name)
    with Path(f"{name}.log").open("ab") as log_file:
        processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)


def restart_gateway(program: Path, index: int) -> None:
    restart_process(
        f"gateway-{index}", program, "gateway", "--config", f"cluster/gateway-0-{index}/config.toml"
    )


def restart_agents(program: Path) -> None:
    for robot_id in ROBOT_IDS:
        restart_process(robot_id, program, "agent", "run", "--config", f"{robot_id}/agent.toml")


def run_command(program: Path, arguments: str) -> str:
    return subprocess.run(
        [program, *arguments.split()], check=True, capture_output=True, text=True
    ).stdout


def wait_until(description: str, is_met: Callable[[], bool]) -> None:
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {SETUP_TIMEOUT_S} s")
        time.sleep(0.1)


def is_slowed(robot_index: int) -> bool:
    meeting_index = int(time.monotonic() / MEETING_INTERVAL_S)
    peer_ids = ROBOT_IDS[robot_index + 1 :] + ROBOT_IDS[:robot_index]
    neighbour, approaching = (
        peer_ids[(meeting_index + offset) % len(peer_ids)] for offset in range(2)
    )
    request = {
        "method": "check_surroundings",
        "zone": "zone-0",
        "neighbours": [neighbour],
        "approaching": [approaching],
    }
    try:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rw") as stream:
            connection.connect(f"{ROBOT_IDS[robot_index]}/agent.sock")
            stream.readline()
            print(json.dumps(request), file=stream, flush=True)
            return json.loads(stream.readline())["speed_limit_m_s"] is not None
    except OSError:
        return True


def count_slowed_robots() -> int:
    return sum(map(is_slowed, range(len(ROBOT_IDS))))


def check_stage(name: str, action: Callable[[], None], slowdown_max_s: float) -> None:
    """Fail if a robot is slowed more than `slowdown_max_s` after the start of `action`."""
    start_time, last_slowdown_s = time.monotonic(), 0.0
    action()
    while time.monotonic() < start_time + STAGE_DURATION_S:
        if count_slowed_robots() > 0:
            last_slowdown_s = time.monotonic() - start_time
        time.sleep(0.1)
    print(f"{name}: last slowdown after {last_slowdown_s:.3f} s", flush=True)
    if last_slowdown_s > slowdown_max_s:
        raise SystemExit(f"expected at most {slowdown_max_s} s")


def start_site(old: Path, new: Path) -> None:
    """Start replicas of `new`, which are upgraded first, with gateways and agents of `old`."""
    restart_process("cluster", new, "dev", "--data-dir", "cluster", "--robots", "1")
    wait_until("a ready cluster", Path("cluster/operator.toml").exists)
    os.environ["QLEASE_CONFIG"] = "cluster/operator.toml"
    children = subprocess.check_output(
        ["ps", "-o", "pid=,args=", "--ppid", str(processes["cluster"].pid)], text=True
    )
    for process_id, _, subcommand, *_ in map(str.split, children.splitlines()):
        if subcommand == "gateway":
            os.kill(int(process_id), signal.SIGKILL)
    for robot_id in ROBOT_IDS:
        output = run_command(
            old,
            f"agent init {robot_id} --dir {robot_id} --site north"
            " --listen 127.0.0.1:0 --output json",
        )
        key_hash = json.loads(output)["key_hash"]
        run_command(
            new, f"robot enrol {robot_id} --site north --zone zone-0 --key-hash {key_hash} --yes"
        )
    for index in range(2):
        restart_gateway(old, index)
    check_stage("old agents started", lambda: restart_agents(old), RESTART_SLOWDOWN_MAX_S)


def upgrade_site(new: Path, first_gateway_index: int) -> None:
    first_name = f"gateway-{first_gateway_index}"
    check_stage(f"{first_name} upgraded", lambda: restart_gateway(new, first_gateway_index), 0)
    check_stage("agents upgraded", lambda: restart_agents(new), RESTART_SLOWDOWN_MAX_S)
    check_stage("both gateways upgraded", lambda: restart_gateway(new, 1 - first_gateway_index), 0)
    check_stage(f"{first_name} stopped", lambda: stop_process(first_name), 0)
    if exited_names := [name for name, process in processes.items() if process.poll() is not None]:
        raise SystemExit(f"processes {exited_names} have exited, expected all to run")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    arguments = parser.parse_args()
    old, new = arguments.old_binary.resolve(), arguments.new_binary.resolve()
    # Robots prefer one of the gateways, so both orders are checked.
    for first_gateway_index in range(2):
        with tempfile.TemporaryDirectory() as work_directory, chdir(work_directory):
            try:
                start_site(old, new)
                upgrade_site(new, first_gateway_index)
            finally:
                for name in list(processes):
                    stop_process(name)


if __name__ == "__main__":
    main()
