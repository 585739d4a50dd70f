#!/usr/bin/env python3
"""Flips one bit of the salt in the proposer's votes.log during an undecided height.

The control flips none.
"""

import signal
import time
from pathlib import Path

from storage_harness import get_last_line, run_reproduction

SALT_OFFSET = 4


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    proposer_id = cluster.get_status()["replicas"][0]["status"]["proposer"]
    replica_ids = [(proposer_id + offset) % 7 for offset in range(7)]
    voter_ids, stopped_ids = replica_ids[:4], replica_ids[4:]
    cluster.stop_replicas(stopped_ids)
    cluster.revoke_robot("robot-1", "--timeout", 3, check=False)
    cluster.stop_replicas(voter_ids, signal.SIGKILL)
    if not is_control:
        vote_log = Path(f"replica-{proposer_id}/data/votes.log")
        contents = bytearray(vote_log.read_bytes())
        contents[SALT_OFFSET] ^= 1
        vote_log.write_bytes(contents)
    cluster.start_replicas(voter_ids)
    time.sleep(2)
    cluster.revoke_robot("robot-2", "--timeout", 3, check=False)
    cluster.start_replicas(stopped_ids)
    cluster.wait_for_ready_count(6)
    cluster.revoke_robot("robot-3", "--timeout", 30)
    status = cluster.get_status()
    print(get_last_line(Path(f"replica-{proposer_id}/log").read_text()))
    for replica in status["replicas"]:
        print(replica["id"], (replica["status"] or {}).get("evidence"))
    accuser_ids = status["replicas"][proposer_id]["accused_by"]
    return (
        bool(accuser_ids),
        f"{len(accuser_ids)} peers hold conflicting signatures of replica {proposer_id} for one "
        "height and round",
    )


run_reproduction(reproduce_bug)
