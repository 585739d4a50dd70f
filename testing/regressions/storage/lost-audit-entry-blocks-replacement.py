#!/usr/bin/env python3
"""Replaces a replica of a cluster in which no replica has a copy of one old audit entry.

Disk replacements under release 0.3.0 can leave such a cluster. This script needs no second release:
it damages the same entry on all replicas. The control leaves one copy intact.
"""

from pathlib import Path

from storage_harness import REPLICA_IDS, get_last_line, poll_until, run_reproduction, wait_until


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    paths = [max(Path(f"replica-{index}/data").glob("audit-*.log")) for index in REPLICA_IDS]
    offset = max(path.stat().st_size for path in paths) - 100
    cluster.revoke_robot("robot-1", "--timeout", 60)
    wait_until(
        lambda: len({path.stat().st_size for path in paths}) == 1, "all replicas have the entry"
    )
    cluster.stop_replicas(REPLICA_IDS)
    for path in paths[1:] if is_control else paths:
        with path.open("r+b") as file:
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 1]))
    cluster.start_replicas(REPLICA_IDS)
    wait_until(lambda: cluster.get_status().get("has_quorum"), "the cluster has a quorum")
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
