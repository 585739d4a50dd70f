#!/usr/bin/env python3
"""Usage: successor-revocation-hides-retirement.py PATH_TO_QLEASE [--control].

A longer backup retires a robot that has a new key in the recovered cluster, gives its ID to a
successor, and revokes the successor. The control omits that revocation.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.run_client("robot", "retire", "amr-1", "--reason=tampered", "--yes")
    old_cluster.run_client("robot", "release", "amr-1", "--reason=replacement", "--yes")
    key_option = f"--key-hash={compute_sha256('successor')}"
    old_cluster.run_client(
        "robot", "enrol", "amr-1", "--site=north", "--zone=dock", key_option, "--yes"
    )
    if not IS_CONTROL:
        old_cluster.run_client("robot", "revoke", "amr-1", "--reason=firmware", "--yes")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    key_option = f"--key-hash={compute_sha256('rotated')}"
    cluster.run_client("robot", "rotate-key", "amr-1", key_option, "--yes")
    Path("longer.archive").replace("backup.archive")
    exit_codes = []
    for _ in range(2):
        result = cluster.restore_backup(old_cluster, "--assume-no-later-revocations")
        print(result.stdout, result.stderr)
        assert result.returncode in (0, 3), result.stderr
        exit_codes.append(result.returncode)
    return exit_codes != [3, 3], f"the two restores exited with {exit_codes}, expected [3, 3]"


run_reproduction(reproduce_bug)
