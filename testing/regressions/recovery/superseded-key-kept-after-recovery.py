#!/usr/bin/env python3
"""Usage: superseded-key-kept-after-recovery.py PATH_TO_QLEASE [--control].

A gateway uses the newer of its two registered keys. The cluster is recovered before
`gateway-key withdraw --superseded` runs. The control has no recovery.
"""

import shutil

from recovery_harness import (
    IS_CONTROL,
    QLEASE,
    Cluster,
    run_qlease,
    run_reproduction,
    start_process,
    wait_until,
)


def list_connection_states(cluster: Cluster) -> list[bool]:
    return [key["is_connected"] for key in cluster.read_json("gateway-key", "list")["keys"]]


def reproduce_bug() -> tuple[bool, str]:
    cluster = Cluster("old")
    cluster.create_site()
    run_qlease("keygen", "gateway", "--site=north", "--name=north-a", "--out-dir=old-key")
    cluster.run_client("gateway-key", "add", "old-key/gateway.pub", "--yes")
    cluster.start_gateway()
    if not IS_CONTROL:
        old_cluster = cluster
        old_cluster.run_client("backup", "create", "--out=backup.archive")
        old_cluster.stop_servers()
        cluster = old_cluster.restore_backup()
        shutil.copy(cluster.bundle_file, old_cluster.bundle_file)
        start_process("gateway.log", QLEASE, "gateway", "--config=old/gateway/gateway.toml")
    wait_until(lambda: any(list_connection_states(cluster)), "a connected gateway")

    # The replicas that answer first may not all have the gateway's connection yet.
    for _ in range(5):
        result = cluster.run_client("gateway-key", "withdraw", "--superseded", "--yes", check=False)
        if result.returncode == 0:
            break
    key_count = len(list_connection_states(cluster))
    return key_count != 1, f"{key_count} keys are registered, expected 1; {result.stderr}"


run_reproduction(reproduce_bug)
