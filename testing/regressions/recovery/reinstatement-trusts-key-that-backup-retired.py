#!/usr/bin/env python3
"""Lifts the revocation that a longer backup's restore makes for an admission and for a retired key.

--control restores only the longer backup.
"""

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.run_client("site", "create", "north", "--zone=dock,lift")
    old_cluster.enrol_robot("amr-1")
    old_cluster.enrol_robot("amr-2")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    key_option = f"--key-hash={compute_sha256('new key')}"
    old_cluster.run_client("robot", "rotate-key", "amr-1", key_option, "--reason=stolen", "--yes")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster(
        "new", "--backup", "backup.archive", "--backup-trust-bundle", old_cluster.bundle_file
    )
    options = ["--trust-bundle", old_cluster.bundle_file, "--yes", "--timeout=60"]
    first_file = "longer.archive" if IS_CONTROL else "backup.archive"
    cluster.run_client("backup", "restore", first_file, "--unconfirmed-out=first.txt", *options)
    cluster.run_client("robot", "reinstate", "--ids-from=first.txt", "--reason=reviewed", "--yes")
    cluster.run_client("robot", "admit", "amr-2", "--to-zone=lift", "--yes")
    result = cluster.run_client(
        "backup", "restore", "longer.archive", "--unconfirmed-out=second.txt", *options
    )
    print(result.stderr)
    decisions = cluster.read_json("audit", "list", "--robot=amr-2")
    digest = max(decisions, key=lambda decision: decision["sequence"])["digest"]
    result = cluster.run_client(
        "robot", "reinstate", "--revoked-by", digest, "--reason=admitted", "--yes", check=False
    )
    print(result.stdout, result.stderr)
    robot = next(robot for robot in cluster.read_json("robot", "list") if robot["id"] == "amr-1")
    has_retired_key = robot["key_hash"] == compute_sha256("amr-1")
    is_trusted = has_retired_key and robot["status"] == "active"
    if is_trusted:
        cluster.start_gateway()
        cluster.run_client("lease", "fetch", "amr-1", "--out=lease")
    return is_trusted, f"amr-1 is {robot['status']}; it has the retired key: {has_retired_key}"


run_reproduction(reproduce_bug)
