#!/usr/bin/env python3
"""Restores a backup into a cluster in which two retired keys are enrolled under new IDs, and repeats
the restore if it fails. One key is that of a retired robot, and a rotation replaced the other.
--control enrols them under their old IDs.
"""

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction

OLD_IDS = ["amr-1", "amr-2"]
ATTEMPT_COUNT = 2


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    for robot_id in OLD_IDS:
        old_cluster.enrol_robot(robot_id)
    options = ["--reason=stolen key", "--yes"]
    old_cluster.run_client("robot", "retire", "amr-1", *options)
    old_cluster.run_client(
        "robot", "rotate-key", "amr-2", "--key-hash", compute_sha256("new"), *options
    )
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.create_site()
    new_ids = [robot_id if IS_CONTROL else f"{robot_id}b" for robot_id in OLD_IDS]
    for old_id, new_id in zip(OLD_IDS, new_ids, strict=True):
        options = ["--site=north", "--zone=dock", "--key-hash", compute_sha256(old_id), "--yes"]
        cluster.run_client("robot", "enrol", new_id, *options)
    results = []
    for index in range(ATTEMPT_COUNT):
        result = cluster.restore_backup(old_cluster, f"--unconfirmed-out=unconfirmed-{index}.txt")
        print(result.returncode, result.stdout, result.stderr)
        results.append(result)
        if result.returncode == 0:
            break
    statuses = cluster.get_robot_statuses()
    active_ids = [robot_id for robot_id in new_ids if statuses[robot_id] == "active"]
    if active_ids and result.returncode != 0:
        assert result.returncode not in (4, 5), "the cluster did not answer the restore"
        is_named = all(robot_id in each.stderr for each in results for robot_id in active_ids)
        return not is_named, f"each restore refuses the cluster; it names {active_ids}: {is_named}"
    if active_ids:
        cluster.start_gateway()
        cluster.run_client("lease", "fetch", active_ids[0], "--out=lease")
    return bool(active_ids), (
        f"the restores exit with {[each.returncode for each in results]}, and the active robots "
        f"with a retired key are {active_ids}"
    )


run_reproduction(reproduce_bug)
