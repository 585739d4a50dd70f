#!/usr/bin/env python3
"""Replaces a replica, recovers the cluster from a backup, and then brings back the replaced key.
--control omits the recovery.
"""

import re

from recovery_harness import IS_CONTROL, Cluster, run_qlease, run_reproduction, wait_until


def replace_replica(cluster, public_file):
    command = ("cluster", "replace-replica", 6, "--public-key", public_file, "--yes")
    return cluster.run_client(*command, "--timeout=30", check=False)


def reproduce_bug():
    cluster = old_cluster = Cluster("old")
    cluster.create_site()
    run_qlease("keygen", "replica", "--out-dir=successor")
    wait_until(
        lambda: replace_replica(cluster, "successor/replica.pub").returncode == 0, "the replacement"
    )
    cluster.wait_for_replicas(6)
    if not IS_CONTROL:
        cluster.run_client("backup", "create", "--out=backup.archive")
        cluster.stop_servers()
        cluster = old_cluster.restore_backup()
    exit_codes = []

    def has_final_result():
        """A replacement also fails while the replicas have not registered their next keys."""
        result = replace_replica(cluster, old_cluster.directory / "replica-6/replica.pub")
        print(result.stdout, result.stderr)
        exit_codes.append(result.returncode)
        return result.returncode == 0 or re.search("replaced|retired|earlier", result.stderr)

    wait_until(has_final_result, "the acceptance or refusal of the replaced key")
    return exit_codes[-1] == 0, (
        f"a replacement with the key that the old cluster replaced exits with {exit_codes[-1]}"
    )


run_reproduction(reproduce_bug)
