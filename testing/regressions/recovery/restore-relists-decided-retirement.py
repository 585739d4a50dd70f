#!/usr/bin/env python3
"""Reinstates a robot after a skipped retirement, and restores a still longer backup twice.

That backup revokes the successor of the ID. The control's backup has no such revocation.
"""

import shutil

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def restore_backup(cluster: Cluster, source: Cluster, backup_file: str) -> int:
    shutil.copy(backup_file, "backup.archive")
    result = cluster.restore_backup(source, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    assert result.returncode in (0, 3), f"exit code is {result.returncode}"
    return result.returncode


def change_robot(cluster: Cluster, action: str, *options: str) -> None:
    cluster.run_client("robot", action, "amr-1", "--reason=test", "--yes", *options)


def reproduce_bug() -> tuple[bool, str]:
    source = Cluster("source")
    source.create_site()
    source.enrol_robot("amr-1")
    source.run_client("backup", "create", "--out=first.archive")
    change_robot(source, "retire")
    change_robot(source, "release")
    key_option = f"--key-hash={compute_sha256('successor')}"
    change_robot(source, "enrol", "--site=north", "--zone=dock", key_option)
    source.run_client("backup", "create", "--out=second.archive")
    if not IS_CONTROL:
        change_robot(source, "revoke")
    source.run_client("backup", "create", "--out=third.archive")
    source.stop_servers()

    cluster = Cluster("recovered")
    assert restore_backup(cluster, source, "first.archive") == 0
    change_robot(cluster, "rotate-key", f"--key-hash={compute_sha256('rotated')}")
    assert restore_backup(cluster, source, "second.archive") == 3
    change_robot(cluster, "reinstate", "--all-revocations")
    exit_codes = [restore_backup(cluster, source, "third.archive") for _ in range(2)]
    return any(exit_codes), f"the exit codes are {exit_codes}, expected [0, 0]"


run_reproduction(reproduce_bug)
