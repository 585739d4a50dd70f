#!/usr/bin/env python3
"""Replaces each disk once all seven replicas are ready.

The control also waits for the audit log's metric.
"""

import time

from storage_harness import (
    MINIMUM_LINK_BYTES_PER_S,
    REPLICA_IDS,
    get_last_line,
    poll_until,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster, is_control):
    cluster.start_cluster(robot_count=1000)
    cluster.extend_audit_log(80)
    cluster.run_command("audit", "export", "--out", "before.archive", "--timeout", 60)
    rates = cluster.network.inbound_bytes_per_s
    for replica_id in REPLICA_IDS:

        def can_continue():
            is_ready = cluster.is_ready(replica_id) and cluster.get_ready_count() == 7
            return is_ready and (
                not is_control or cluster.get_metric(replica_id, "audit_log_complete") == 1
            )

        rates[replica_id], start_time = MINIMUM_LINK_BYTES_PER_S, time.monotonic()
        cluster.replace_disk(replica_id)
        if not poll_until(can_continue, 10):
            # The wait includes the audit log, so the rate limit would only lengthen the run.
            del rates[replica_id]
            wait_until(can_continue, f"replica {replica_id} is ready")
        print(f"replica {replica_id}: 7 of 7 ready after {time.monotonic() - start_time:.1f} s")
    rates.clear()

    def count_complete_logs():
        return sum(
            cluster.get_metric(replica_id, "audit_log_complete") == 1 for replica_id in REPLICA_IDS
        )

    poll_until(lambda: count_complete_logs() == 7, 45)
    commands = ["audit export --out after.archive", "backup create --out backup.archive"]
    results = [cluster.run_command(*command.split(), check=False) for command in commands]
    for command, result in zip(commands, results, strict=False):
        print(f"{command}: exit code {result.returncode}: {get_last_line(result.stderr)}")
    exit_codes = [result.returncode for result in results]
    return any(exit_codes), (
        f"{count_complete_logs()} of 7 replicas have the audit log, {cluster.get_ready_count()} "
        "are ready; "
        f"audit export and backup create exit with {exit_codes}"
    )


run_reproduction(reproduce_bug)
