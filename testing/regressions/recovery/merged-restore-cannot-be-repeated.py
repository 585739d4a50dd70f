#!/usr/bin/env python3
"""Usage: merged-restore-cannot-be-repeated.py PATH_TO_QLEASE [--control].

Restores the backups of two clusters without a common robot into one cluster. The second restore
fails after its removals, because the directory of --unconfirmed-out is missing, and is run again.
The control omits the first restore.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def create_backup(name: str) -> Cluster:
    cluster = Cluster(name)
    cluster.create_site()
    for index in 1, 2:
        cluster.enrol_robot(f"{name}-{index}")
    cluster.revoke_robot(f"{name}-2")
    cluster.run_client("backup", "create", f"--out={name}.archive")
    cluster.stop_servers()
    return cluster


def reproduce_bug() -> tuple[bool, str]:
    first_cluster, second_cluster = create_backup("first"), create_backup("second")
    cluster = Cluster("merged")
    if not IS_CONTROL:
        Path("first.archive").replace("backup.archive")
        cluster.restore_backup(first_cluster, "--assume-no-later-revocations").check_returncode()
    Path("second.archive").replace("backup.archive")
    for output_file in "missing/unconfirmed.txt", "unconfirmed.txt":
        result = cluster.restore_backup(second_cluster, f"--unconfirmed-out={output_file}")
        print(result.returncode, result.stdout, result.stderr)
        assert result.returncode not in (4, 5), result.stderr
    robot_ids = [robot["id"] for robot in cluster.read_json("robot", "list")]
    return result.returncode != 0 or "second-1" not in robot_ids, (
        f"the repetition exited with {result.returncode}; the robots are {robot_ids}"
    )


run_reproduction(reproduce_bug)
