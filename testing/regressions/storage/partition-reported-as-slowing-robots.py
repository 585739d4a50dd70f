#!/usr/bin/env python3
"""Partitions the replicas into four and three, and compares `status` with the leases.

The gateway and the operator still reach all replicas. The control stops the three instead.
"""

import json
import time
from pathlib import Path

from storage_harness import REPLICA_IDS, Cluster, poll_until, run_reproduction, wait_until

# Twice the lease duration.
EXPIRY_WAIT_S = 6


def start_gateway(cluster: Cluster) -> None:
    cluster.run_command("keygen", "gateway", "--site", "north", "--name", "a", "--out-dir", "a")
    cluster.run_command("gateway-key", "add", "a/gateway.pub", "--yes")
    addresses = [f"127.0.0.1:{7400 + replica_id}" for replica_id in REPLICA_IDS]
    Path("gateway.toml").write_text(
        'site = "north"\nlisten_address = "127.0.0.1:7500"\n'
        f"replica_addresses = {json.dumps(addresses)}\n"
        'trust_bundle_file = "trust-bundle.toml"\nkey_file = "a/gateway.key"\n'
    )
    with open("admin/operator.toml", "a") as file:
        file.write('[gateways]\nnorth = ["127.0.0.1:7500"]\n')
    cluster.start_process("gateway.log", "gateway", "--config", "gateway.toml")


def has_valid_lease(cluster: Cluster) -> bool:
    Path("lease").unlink(missing_ok=True)
    commands = ["lease fetch robot-1 --site north --out lease --timeout 2", "lease verify lease"]
    return all(cluster.run_command(*line.split(), check=False).returncode == 0 for line in commands)


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    start_gateway(cluster)
    wait_until(lambda: has_valid_lease(cluster), "the gateway serves a lease")
    if is_control:
        cluster.stop_replicas(REPLICA_IDS[4:])
    else:
        cluster.network.block_links(REPLICA_IDS[:4], REPLICA_IDS[4:])
    wait_until(lambda: not any(map(cluster.is_ready, REPLICA_IDS)), "no replica is ready")
    time.sleep(EXPIRY_WAIT_S)
    message = cluster.run_command("status", check=False).stderr.strip().splitlines()[-1]
    has_lease = poll_until(lambda: has_valid_lease(cluster), 10)
    return has_lease and "robots slow down" in message, (
        f"{'a' if has_lease else 'no'} new lease verifies, and status prints {message!r}"
    )


run_reproduction(reproduce_bug)
