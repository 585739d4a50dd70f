#!/usr/bin/env python3
"""Steps the wall clock of all processes back by 1 s while two admitted robots meet.

The control has no step.
"""

import json
import socket
import struct
import subprocess
import time
from pathlib import Path

from storage_harness import REPLICA_IDS, run_reproduction, wait_until

STEP_S = -1
CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"


def preload_clock_library(cluster):
    Path("offset").write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE_FILE], check=True)
    cluster.environment.update(
        LD_PRELOAD=str(Path("clock.so").resolve()), CLOCK_OFFSET_FILE=str(Path("offset").resolve())
    )


def start_gateway(cluster):
    """The gateway reaches each replica through that replica's proxy to itself."""
    cluster.run_command(
        "keygen", "gateway", "--site", "north", "--name", "north-1", "--out-dir", "north-1"
    )
    cluster.run_command("gateway-key", "add", "north-1/gateway.pub", "--yes")
    addresses = [
        f"127.0.0.1:{cluster.network.get_port(replica_id, replica_id)}"
        for replica_id in REPLICA_IDS
    ]
    Path("gateway.toml").write_text(
        f'site = "north"\nlisten_address = "127.0.0.1:7500"\nreplica_addresses = {json.dumps(addresses)}\n'
        'trust_bundle_file = "trust-bundle.toml"\nkey_file = "north-1/gateway.key"\n'
    )
    cluster.start_process("gateway.log", "gateway", "--config", "gateway.toml")


def enrol_robot(cluster, robot_id):
    arguments = [
        "--dir",
        robot_id,
        "--site",
        "north",
        "--gateway",
        "127.0.0.1:7500",
        "--trust-bundle",
        "trust-bundle.toml",
    ]
    record = json.loads(
        cluster.run_command(
            "agent", "init", robot_id, *arguments, "--listen", "127.0.0.1:0", "--output", "json"
        ).stdout
    )
    Path("robot.csv").write_text(
        f"id,site,zones,key_hash\n{robot_id},north,dock,{record['key_hash']}\n"
    )
    cluster.run_command("robot", "import", "robot.csv", "--reason", "delivery", "--yes")


def is_trusted(observer_id, peer_id):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(5)
        connection.connect(f"{observer_id}/agent.sock")
        connection.sendall(
            json.dumps(
                {"method": "check_surroundings", "zone": "dock", "neighbours": [peer_id]}
            ).encode()
            + b"\n"
        )
        with connection.makefile() as stream:
            stream.readline()
            return json.loads(stream.readline())["speed_limit_m_s"] is None


def is_neighbour_trusted():
    is_trusted("neighbour", "observer")
    return is_trusted("observer", "neighbour")


def reproduce_bug(cluster, is_control):
    robot_ids = ["observer", "neighbour"]
    preload_clock_library(cluster)
    cluster.start_cluster()
    start_gateway(cluster)
    for robot_id in robot_ids:
        enrol_robot(cluster, robot_id)
        config_file = Path(robot_id, "agent.toml")
        config_file.write_text(
            config_file.read_text().partition("[robot]")[0]
            + "\n[robot]\nquorum_time_interval_s = 5\n"
        )
        cluster.start_process(
            f"{robot_id}.log", "agent", "run", "--config", f"{robot_id}/agent.toml"
        )
        wait_until(Path(robot_id, "agent.sock").exists, "the agent listens", 10)
    wait_until(is_neighbour_trusted, "the robots trust each other")
    if not is_control:
        with open("offset", "r+b") as file:
            file.write(struct.pack("q", STEP_S))
    start_time, verdicts = time.monotonic(), []
    while (elapsed_s := time.monotonic() - start_time) < 40:
        verdict = is_neighbour_trusted()
        if elapsed_s > 20:
            verdicts.append(verdict)
        time.sleep(0.1)
    print(
        cluster.run_command(
            "agent", "status", "--config", "observer/agent.toml", check=False
        ).stdout
    )
    return sum(verdicts) < len(verdicts) / 2, (
        f"{sum(verdicts)} of {len(verdicts)} checks from 20 to 40 s after the step allow full "
        f"speed; {cluster.get_ready_count()} of 7 replicas are ready"
    )


run_reproduction(reproduce_bug)
