#!/usr/bin/env python3
"""Restores 40 revocations of one robot. --control has one revocation for each of 40 IDs."""

import time
from concurrent.futures import ThreadPoolExecutor

from recovery_harness import IS_CONTROL, Cluster, run_reproduction

REVOCATION_COUNT = 40
RECEIPT_DELAY_S = 0.7


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-0")

    def revoke_robot(index: int) -> None:
        options = ("--block-unknown", f"--reason=alarm {index}", "--timeout=60", "--yes")
        old_cluster.run_client("robot", "revoke", f"amr-{index if IS_CONTROL else 0}", *options)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(revoke_robot, range(REVOCATION_COUNT)))
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    start = time.monotonic()
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    duration_s = time.monotonic() - start
    assert result.returncode == 0, result.stderr
    return (
        duration_s >= REVOCATION_COUNT * RECEIPT_DELAY_S,
        f"restoring {REVOCATION_COUNT} revocations took {duration_s:.1f} s",
    )


run_reproduction(reproduce_bug)
