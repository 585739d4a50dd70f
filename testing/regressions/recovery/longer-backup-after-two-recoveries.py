#!/usr/bin/env python3
"""Usage: longer-backup-after-two-recoveries.py PATH_TO_QLEASE [--control].

A recovered cluster lifts a restored revocation, and retires and releases a robot. It is recovered too,
and a longer backup of the first cluster is then applied. The control has no second recovery.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def recover_cluster(old_cluster: Cluster, name: str) -> Cluster:
    old_cluster.stop_servers()
    cluster = Cluster(
        name, "--backup", "backup.archive", f"--backup-trust-bundle={old_cluster.bundle_file}"
    )
    cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    Path("backup.archive").unlink()
    return cluster


def reproduce_bug() -> tuple[bool, str]:
    first_cluster = Cluster("first")
    first_cluster.create_site()
    for robot_id in "amr-1", "amr-2":
        first_cluster.enrol_robot(robot_id)
    first_cluster.revoke_robot("amr-1")
    first_cluster.run_client("backup", "create", "--out=backup.archive")
    key_option = f"--key-hash={compute_sha256('rotated')}"
    first_cluster.run_client("robot", "rotate-key", "amr-2", key_option, "--yes")
    first_cluster.run_client("backup", "create", "--out=longer.archive")

    cluster = recover_cluster(first_cluster, "second")
    cluster.run_client("robot", "reinstate", "amr-1", "--reason=repaired", "--yes")
    cluster.run_client("robot", "retire", "amr-2", "--reason=stolen", "--yes")
    cluster.run_client("robot", "release", "amr-2", "--reason=replacement", "--yes")
    if not IS_CONTROL:
        cluster.run_client("backup", "create", "--out=backup.archive")
        cluster = recover_cluster(cluster, "third")

    Path("longer.archive").replace("backup.archive")
    result = cluster.restore_backup(first_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    assert result.returncode not in (4, 5), result.stderr
    active_ids = [robot["id"] for robot in cluster.read_json("robot", "list", "--status=active")]
    return active_ids != ["amr-1"], (
        f"the restore exited with {result.returncode}; "
        f"the active robots are {active_ids}, expected only amr-1"
    )


run_reproduction(reproduce_bug)
