#!/usr/bin/env python3
"""Usage: recovery-orders-unordered-gateway-keys.py PATH_TO_QLEASE [--control].

One decision adds three keys of a gateway, so they have no order, as after a recovery by 0.3.0. The gateway
uses the key with the highest fingerprint after a recovery. The control has no recovery.
"""

import shutil

from recovery_harness import (
    IS_CONTROL,
    QLEASE,
    Cluster,
    kill_process,
    run_qlease,
    run_reproduction,
    start_process,
    wait_until,
)


def list_connection_states(cluster: Cluster) -> list[bool]:
    return [key["is_connected"] for key in cluster.read_json("gateway-key", "list")["keys"]]


def reproduce_bug() -> tuple[bool, str]:
    cluster = old_cluster = Cluster("old")
    cluster.create_site()
    cluster.start_gateway()
    kill_process(cluster.gateway)
    directories = {}
    for directory in "key-0", "key-1", "key-2":
        options = "--site=north", "--name=north-a", f"--out-dir={directory}"
        result = run_qlease("keygen", "gateway", *options)
        directories[(result.stdout + result.stderr).split()[-1]] = directory
    public_key_files = [f"{directory}/gateway.pub" for directory in directories.values()]
    cluster.run_client("gateway-key", "add", *public_key_files, "--yes")
    if not IS_CONTROL:
        old_cluster.run_client("backup", "create", "--out=backup.archive")
        old_cluster.stop_servers()
        cluster = old_cluster.restore_backup()
        shutil.copy(cluster.bundle_file, old_cluster.bundle_file)
    shutil.move(f"{directories[max(directories)]}/gateway.key", "old/gateway/gateway.key")
    start_process("gateway.log", QLEASE, "gateway", "--config=old/gateway/gateway.toml")
    wait_until(lambda: list_connection_states(cluster) == [False] * 3 + [True], "the gateway")

    # The replicas that answer first may not all have the gateway's connection yet.
    withdrawal = "gateway-key", "withdraw", "--superseded", "--yes"
    wait_until(lambda: cluster.run_client(*withdrawal, check=False).returncode == 0, "a withdrawal")
    key_count = len(list_connection_states(cluster))
    return key_count != 3, f"{key_count} keys are registered, expected 3"


run_reproduction(reproduce_bug)
