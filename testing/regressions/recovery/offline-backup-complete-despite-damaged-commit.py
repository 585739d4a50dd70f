#!/usr/bin/env python3
"""Usage: offline-backup-complete-despite-damaged-commit.py PATH_TO_QLEASE [--control].

The control damages no file.
"""

import json
import struct

from recovery_harness import IS_CONTROL, Cluster, kill_process, run_qlease, run_reproduction

FRAME_HEADER_SIZE = 20


def damage_last_commit(data_directory):
    """Flip one bit in the middle of the last frame of the commit log."""
    path = max(data_directory.glob("commits-*.log"))
    contents, offset = bytearray(path.read_bytes()), 0
    while offset < len(contents):
        (length,) = struct.unpack_from("<I", contents, offset + FRAME_HEADER_SIZE - 4)
        offset += FRAME_HEADER_SIZE + length
    contents[offset - length // 2] ^= 1
    path.write_bytes(contents)


def reproduce_bug():
    cluster = Cluster("old")
    cluster.create_site()
    cluster.enrol_robot("amr-1")
    for index in (5, 6):
        kill_process(cluster.replicas[index])
    cluster.revoke_robot("amr-1")
    expected_count = cluster.read_json("backup", "create", "--out=reference.archive")[
        "decision_count"
    ]
    cluster.stop_servers()
    if not IS_CONTROL:
        damage_last_commit(cluster.get_data_directory(0))
    directories = map(cluster.get_data_directory, (0, 5, 6))
    options = [
        "--out=backup.archive",
        "--output=json",
        "--trust-bundle",
        cluster.bundle_file,
        "--data-dir",
        *directories,
    ]
    result = run_qlease("backup", "create", *options, check=False)
    print(result.stdout, result.stderr)
    if result.returncode != 0 or not (report := json.loads(result.stdout))["is_complete"]:
        return False, "the backup is not reported as complete"
    new_cluster = cluster.restore_backup()
    status = new_cluster.get_robot_statuses()["amr-1"]
    return status != "revoked", (
        f"is_complete is true with {report['decision_count']} of {expected_count} acknowledged "
        "decisions and the problems "
        f"{[directory['problem'] for directory in report['directories']]}; the revoked amr-1 is "
        f"{status} after the restore"
    )


run_reproduction(reproduce_bug)
