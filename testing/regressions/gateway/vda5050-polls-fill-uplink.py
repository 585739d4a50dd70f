#!/usr/bin/env -S python3 -B
"""Runs the VDA 5050 bridge behind a site's uplink of 2 Mbit/s, with six retired vehicles.

The control runs no bridge. The result depends on bytes only, because slowdowns vary with the load.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from gateway_harness import (
    Cluster,
    limit_uplink,
    measure_limits,
    run_reproduction,
    run_shell,
    wait_until,
)

BRIDGE_DIRECTORY = Path("integrations/vda5050").resolve()
# The address at which only the bridge reaches the replicas.
BRIDGE_UPLINK_IP = "127.0.0.3"
VEHICLE_COUNT, RETIRED_COUNT = 500, 6
DURATION_S = 25
# A fifth of what docs/deployment.md gives a whole site at 20 decisions a minute.
RATE_MAX_KBIT_S = 100


def count_bridge_bytes() -> int:
    rules = subprocess.check_output(["nft", "list", "ruleset"], text=True)
    return int(re.findall(r"bytes (\d+)", rules)[0])


def start_bridge(cluster: Cluster) -> None:
    config = re.sub(r"replica-\d\.test", BRIDGE_UPLINK_IP, Path("admin/operator.toml").read_text())
    Path("admin/bridge.toml").write_text(config)
    environment = os.environ | {
        "QLEASE_CONFIG": "admin/bridge.toml",
        "PYTHONPATH": str(BRIDGE_DIRECTORY),
        "PATH": f"{os.environ['PATH']}:/usr/sbin",
    }
    bridge = [sys.executable, "-B", "-c", "from qlease_vda5050.main import main; main()"]
    bridge += ["--site=north", "--vda-version=2.1.0", "--broker-host=127.0.0.1"]
    with open("bridge.log", "w") as log:
        for command in ["mosquitto", "-p", "1883"], [*bridge, "--qlease", cluster.binary]:
            cluster.processes.append(subprocess.Popen(command, env=environment, stderr=log))
    wait_until(
        lambda: Path("bridge.log").read_text().count("is retired") >= RETIRED_COUNT,
        "the bridge has read the retirements",
        timeout_s=180,
    )


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site()
    rows = [
        f"v-{index},north,dock,{os.urandom(32).hex()},"
        f"vda5050.manufacturer=acme;vda5050.serial_number={index}\n"
        for index in range(VEHICLE_COUNT)
    ]
    Path("robots.csv").write_text("id,site,zones,key_hash,labels\n" + "".join(rows))
    cluster.submit_change("robot", "import", "robots.csv")
    for action in "revoke", "retire":
        cluster.submit_change("robot", action, *[f"v-{index}" for index in range(RETIRED_COUNT)])
    agents = cluster.start_agents(3)
    run_shell(
        "nft 'add table ip test; add chain ip test input { type filter hook input priority 0; };"
        f" add rule ip test input ip saddr {BRIDGE_UPLINK_IP} counter'"
    )
    if not is_control:
        start_bridge(cluster)
    limit_uplink(2000)
    run_shell(
        f"tc filter add dev lo parent 1: protocol ip u32 match ip src {BRIDGE_UPLINK_IP} flowid 1:1"
    )
    initial_bytes = count_bridge_bytes()
    _, limits = measure_limits(agents, DURATION_S)
    rate_kbit_s = (count_bridge_bytes() - initial_bytes) * 8 / 1000 / DURATION_S
    return (
        rate_kbit_s > RATE_MAX_KBIT_S,
        f"without any decision, the bridge received {rate_kbit_s:.0f} kbit/s; {limits}",
    )


run_reproduction(reproduce_bug)
