#!/usr/bin/env python3
# expected-failure
"""Replaces replica 3, and restarts a gateway whose state directory is read-only while no replica
answers. In the control the directory is writable.
"""

from pathlib import Path

from gateway_harness import (
    Cluster,
    poll_until,
    read_metric,
    run_reproduction,
    run_shell,
    wait_until,
)


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    if not is_control:
        run_shell("mount --bind -o ro north-0 north-0")
    cluster.start_gateway(0)
    cluster.stop_process(cluster.replicas.pop(3))
    cluster.run_command("keygen", "replica", "--out-dir", "new")
    cluster.submit_change("cluster", "replace-replica", 3, "--public-key", "new/replica.pub")
    wait_until(lambda: read_metric("epoch") == 1, "the gateway follows the replacement")
    wait_until(
        lambda: (
            read_metric("storage_failed") == 1
            or any("epoch = 1\n" in path.read_text() for path in Path("north-0").glob("*.toml"))
        ),
        "the gateway tries to store the bundle",
    )
    for process in cluster.gateways[0], *cluster.replicas.values():
        cluster.stop_process(process)
    cluster.start_gateway(0, should_wait=False)
    wait_until(lambda: read_metric("epoch") is not None, "the gateway serves its metrics")
    has_new_epoch = poll_until(lambda: read_metric("epoch") == 1, 5)
    return not has_new_epoch, f"the gateway trusts the keys of epoch {read_metric('epoch')}"


run_reproduction(reproduce_bug)
