#!/usr/bin/env python3
# expected-failure
"""Makes a backup of a cluster in which no replica has a copy of one old audit entry.

The control leaves one copy intact.
"""

from audit_damage import damage_audit_entry
from storage_harness import Cluster, get_last_line, poll_until, run_reproduction


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    damage_audit_entry(cluster, keeps_one_copy=is_control)
    cluster.revoke_robot("robot-2", "--timeout", 60)
    is_ready = poll_until(lambda: cluster.get_ready_count() == 7, 20)
    result = cluster.run_command("backup", "create", "--out=backup.archive", check=False)
    return not is_ready or result.returncode != 0, (
        f"{cluster.get_ready_count()} replicas are ready, and the backup exits with "
        f"{result.returncode}: {get_last_line(result.stderr)}"
    )


run_reproduction(reproduce_bug)
