#!/usr/bin/env python3
"""Revokes 2,500 IDs across a link that sends 200 kbit/s. --control leaves the link unlimited."""

from pathlib import Path

from transport_harness import Cluster, format_robot_id, run_reproduction

ROBOT_COUNT = 2500


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.import_robots(ROBOT_COUNT)
    Path("ids").write_text("\n".join(map(format_robot_id, range(ROBOT_COUNT))))
    if not cluster.is_control:
        cluster.run_command(
            "router", "tc qdisc replace dev to-replica root tbf rate 200kbit burst 8192 limit 24576"
        )
    result = cluster.run_operator(
        "robot revoke --ids-from ids --reason recall --yes", "site", check=False, timeout_s=180
    )
    print(result.stderr)
    return result.returncode != 0, f"robot revoke exited with {result.returncode}"


run_reproduction(check_bug)
