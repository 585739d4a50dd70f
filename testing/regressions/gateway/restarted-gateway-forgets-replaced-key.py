#!/usr/bin/env python3
"""Replaces replica 3, and restarts a gateway that has followed that while no replica answers.

The control first installs the new trust bundle at the gateway.
"""

import re

from gateway_harness import poll_until, read_endpoint, run_reproduction, wait_until


def read_epoch():
    """Returns None until the gateway serves its metrics."""
    match = re.search(r"(?m)^qlease_gateway_epoch\S* (\d+)", read_endpoint(7510, "metrics") or "")
    return match and int(match[1])


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    cluster.stop_process(cluster.replicas.pop(3))
    cluster.run_command("keygen", "replica", "--out-dir", "new")
    cluster.submit_change("cluster", "replace-replica", 3, "--public-key", "new/replica.pub")
    wait_until(lambda: read_epoch() == 1, "the gateway follows the replacement")
    if is_control:
        cluster.run_command("cluster", "export-bundle", "--out", "trust-bundle.toml")
    for process in cluster.gateways[0], *cluster.replicas.values():
        cluster.stop_process(process)
    cluster.start_gateway(0, should_wait=False)
    wait_until(lambda: read_epoch() is not None, "the gateway serves its metrics")
    has_new_epoch = poll_until(lambda: read_epoch() == 1, 5)
    return not has_new_epoch, f"the restarted gateway trusts the keys of epoch {read_epoch()}"


run_reproduction(reproduce_bug)
