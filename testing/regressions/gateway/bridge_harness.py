"""Runs north's VDA 5050 bridge, and counts the bytes that it receives."""

import os
import re
import subprocess
import sys
from pathlib import Path

from gateway_harness import Cluster, poll_until, run_shell, wait_until

BRIDGE_DIRECTORY = Path("integrations/vda5050").resolve()
# The address at which only the bridge reaches the replicas.
BRIDGE_UPLINK_IP = "127.0.0.3"
# Less than the handshakes of one command.
IDLE_BYTE_COUNT_MAX = 30_000


def import_vehicles(cluster: Cluster, robot_count: int) -> None:
    """Create the site south with the vehicles v-0 and following."""
    cluster.submit_change("site", "create", "south", "--zone", "dock")
    rows = [
        f"v-{index},south,dock,{os.urandom(32).hex()},"
        f"vda5050.manufacturer=acme;vda5050.serial_number={index}\n"
        for index in range(robot_count)
    ]
    Path("robots.csv").write_text("id,site,zones,key_hash,labels\n" + "".join(rows))
    cluster.submit_change("robot", "import", "robots.csv")


def count_bridge_bytes() -> int:
    rules = subprocess.check_output(["nft", "list", "ruleset"], text=True)
    return int(re.findall(r"bytes (\d+)", rules)[0])


def is_bridge_idle() -> bool:
    initial_bytes = count_bridge_bytes()
    return not poll_until(lambda: count_bridge_bytes() - initial_bytes > IDLE_BYTE_COUNT_MAX, 2)


def start_bridge(cluster: Cluster) -> None:
    run_shell(
        "nft 'add table ip test; add chain ip test input { type filter hook input priority 0; };"
        f" add rule ip test input ip saddr {BRIDGE_UPLINK_IP} counter'"
    )
    config = re.sub(r"replica-\d\.test", BRIDGE_UPLINK_IP, Path("admin/operator.toml").read_text())
    Path("admin/bridge.toml").write_text(config)
    environment = os.environ | {
        "QLEASE_CONFIG": "admin/bridge.toml",
        "PYTHONPATH": str(BRIDGE_DIRECTORY),
    }
    command = [sys.executable, "-B", "-c", "from qlease_vda5050.main import main; main()"]
    command += ["--site=north", "--vda-version=2.1.0", "--broker-host=127.0.0.1"]
    command += ["--qlease", cluster.binary]
    with open("bridge.log", "w") as log:
        cluster.processes.append(subprocess.Popen(command, env=environment, stderr=log))
    wait_until(lambda: "is revoked" in Path("bridge.log").read_text(), "the bridge's first read")
    wait_until(is_bridge_idle, "the end of the commands of the bridge's start")
