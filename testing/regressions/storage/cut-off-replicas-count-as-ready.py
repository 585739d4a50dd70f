#!/usr/bin/env python3
"""Cuts replicas 5 and 6 off from all peers, and then replica 4. The control cuts no link."""

import time

from storage_harness import REPLICA_IDS, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    if not is_control:
        cluster.network.block_links([5, 6], REPLICA_IDS)
    time.sleep(15)
    margin = cluster.get_status()["tolerable_failure_count"]
    print(cluster.run_command("status", check=False).stdout)
    if not is_control:
        cluster.network.block_links([4], REPLICA_IDS)
    time.sleep(15)
    status, status_result = cluster.get_status(), cluster.run_command("status", check=False)
    print(status_result.stdout, status_result.stderr)
    ready_ids = [replica_id for replica_id in (4, 5, 6) if cluster.is_ready(replica_id)]
    exit_code = cluster.revoke_robot("robot-1", check=False).returncode
    return exit_code != 0 and (margin > 0 or status["has_quorum"] or bool(ready_ids)), (
        f"fault margin is {margin}, then {status['tolerable_failure_count']} with "
        f"{status['ready_count']} of 7 ready and exit code "
        f"{status_result.returncode}; /readyz is 200 on {ready_ids}; a revocation exits with "
        f"{exit_code}"
    )


run_reproduction(reproduce_bug)
