#!/usr/bin/env python3
"""Truncates the commit log and the vote log of three stopped replicas.

The control truncates only the commit log.
"""

import os
import signal
import time
from pathlib import Path

from storage_harness import poll_until, run_reproduction

VOTE_LOG_LENGTH = 4096


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    cluster.stop_replicas([5, 6])
    cluster.revoke_robot("robot-1")
    cluster.stop_replicas(range(5), signal.SIGKILL)
    for replica_id in range(3):
        commit_log = max(Path(f"replica-{replica_id}/data").glob("commits-*.log"))
        os.truncate(commit_log, commit_log.stat().st_size - 1)
        if not is_control:
            os.truncate(f"replica-{replica_id}/data/votes.log", VOTE_LOG_LENGTH)
    cluster.start_replicas([0, 1, 2, 5, 6])
    if poll_until(lambda: cluster.get_ready_count() == 5, 15):
        print(
            "the revocation of robot-2 exits with",
            cluster.revoke_robot("robot-2", check=False).returncode,
        )
    cluster.start_replicas([3, 4])
    time.sleep(10)
    status = cluster.get_status()
    robot_status = cluster.get_robot_status("robot-1")
    report_count = sum(len(replica["accused_by"]) for replica in status["replicas"])
    print(
        "the revocation of robot-3 exits with",
        cluster.revoke_robot("robot-3", check=False).returncode,
    )
    time.sleep(5)
    print(cluster.run_command("status", check=False).stdout)
    return robot_status == "active", (
        f"robot-1 is {robot_status or 'unreadable'} after its acknowledged revocation; "
        f"{status['ready_count']} of 7 replicas are ready, with {report_count} misbehaviour reports"
    )


run_reproduction(reproduce_bug)
