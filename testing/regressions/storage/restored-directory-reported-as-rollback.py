#!/usr/bin/env python3
"""Starts two lagging replicas once without their data directories, and then puts those back.

The control omits that start.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from storage_harness import poll_until, run_reproduction

LAGGING_IDS = [5, 6]


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    cluster.stop_replicas(LAGGING_IDS)
    cluster.revoke_robot("robot-1")
    cluster.stop_replicas([4], signal.SIGKILL)
    if not is_control:
        for replica_id in LAGGING_IDS:
            os.rename(f"replica-{replica_id}/data", f"unmounted-{replica_id}")
        cluster.start_replicas(LAGGING_IDS)
        poll_until(
            lambda: all(cluster.get_metric(replica_id, "height") for replica_id in LAGGING_IDS), 30
        )
        time.sleep(2)
        cluster.stop_replicas(LAGGING_IDS)
        for replica_id in LAGGING_IDS:
            shutil.rmtree(f"replica-{replica_id}/data", ignore_errors=True)
            os.rename(f"unmounted-{replica_id}", f"replica-{replica_id}/data")
    cluster.start_replicas(LAGGING_IDS)
    poll_until(lambda: cluster.get_ready_count() == 6, 20)
    ready_count, running_ids = cluster.get_ready_count(), [0, 1, 2, 3, *LAGGING_IDS]
    cluster.stop_replicas(running_ids)
    cluster.start_replicas(running_ids)
    poll_until(lambda: cluster.get_ready_count() == 6, 15)
    exit_code = cluster.revoke_robot("robot-2", check=False).returncode
    for replica_id in LAGGING_IDS:
        print(
            *[
                line
                for line in Path(f"replica-{replica_id}/log").read_text().splitlines()
                if "ledger" in line
            ],
            sep="\n",
        )
    return ready_count < 5, (
        f"{ready_count} of 6 replicas with intact directories are ready, and "
        f"{cluster.get_ready_count()} after a restart of all; "
        f"a revocation exits with {exit_code}"
    )


run_reproduction(reproduce_bug)
