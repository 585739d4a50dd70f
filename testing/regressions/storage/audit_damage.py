"""Damages the same old audit entry on several replicas."""

from pathlib import Path

from storage_harness import REPLICA_IDS, Cluster, wait_until


def damage_audit_entry(cluster: Cluster, keeps_one_copy: bool) -> None:
    """Restarts all replicas with the damage, and waits for a quorum."""
    paths = [max(Path(f"replica-{index}/data").glob("audit-*.log")) for index in REPLICA_IDS]
    offset = max(path.stat().st_size for path in paths) - 100
    cluster.revoke_robot("robot-1", "--timeout", 60)
    wait_until(
        lambda: len({path.stat().st_size for path in paths}) == 1, "all replicas have the entry"
    )
    cluster.stop_replicas(REPLICA_IDS)
    for path in paths[1:] if keeps_one_copy else paths:
        with path.open("r+b") as file:
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 1]))
    cluster.start_replicas(REPLICA_IDS)
    wait_until(lambda: cluster.get_status().get("has_quorum"), "the cluster has a quorum")
