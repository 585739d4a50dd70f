#!/usr/bin/env python3
"""Replaces a replica of a cluster in which no replica has a copy of one old audit entry.

Disk replacements under release 0.3.0 can leave such a cluster. This script needs no second release:
it damages the same entry on all replicas. The control leaves one copy intact.
"""

from audit_damage import damage_audit_entry
from storage_harness import get_last_line, poll_until, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    damage_audit_entry(cluster, keeps_one_copy=is_control)
    cluster.revoke_robot("robot-2", "--timeout", 60)
    poll_until(lambda: cluster.get_ready_count() == 7, 30)
    ready_count = cluster.get_ready_count()
    cluster.run_command("keygen", "replica", "--out-dir", "new")
    arguments = ["6", "--public-key", "new/replica.pub", "--yes", "--timeout", 60]
    result = cluster.run_command("cluster", "replace-replica", *arguments, check=False)
    if result.returncode:
        return True, (
            f"revocations commit, {ready_count} replicas are ready, and replace-replica exits with "
            f"{result.returncode}: {get_last_line(result.stderr)}"
        )
    cluster.run_command("cluster", "export-bundle", "--out", "new/bundle.toml", "--timeout", 60)
    cluster.stop_replicas([6])
    cluster.write_replica_config(6, "new", "bundle.toml")
    cluster.start_replicas([6], "new")
    if not poll_until(lambda: cluster.get_metric(6, "active") == 1, 60):
        return True, "the new replica does not attest"
    cluster.stop_replicas([0, 1])
    cluster.revoke_robot("robot-3", "--timeout", 60)
    is_gap_reported = poll_until(
        lambda: is_control or "complete audit log" in str(cluster.get_status()), 30
    )
    return not is_gap_reported, f"the new replica votes; the status is correct: {is_gap_reported}"


run_reproduction(reproduce_bug)
