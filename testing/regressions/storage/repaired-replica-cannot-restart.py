#!/usr/bin/env python3
"""Zeroes the first 4 KiB of a running replica's audit segment, awaits the repair, and restarts it.

The control spares the segment's header.
"""

from pathlib import Path

from storage_harness import get_last_line, poll_until, run_reproduction, wait_until

DAMAGED_ID = 6
HEADER_BYTES = 24
BLOCK_BYTES = 4096


def reproduce_bug(cluster, is_control):
    cluster.start_cluster(robot_count=100)
    path = max(Path(f"replica-{DAMAGED_ID}/data").glob("audit-*.log"))
    log_path = Path(f"replica-{DAMAGED_ID}/log")
    intact_size = max(other.stat().st_size for other in Path().glob("replica-*/data/audit-*.log"))
    wait_until(lambda: path.stat().st_size == intact_size, "the replica has all entries")

    def has_ended():
        return cluster.replicas[DAMAGED_ID].poll() is not None

    def is_damage_found():
        cluster.run_command("robot", "explain", "robot-1", "--timeout", 60)
        return has_ended() or "the audit log is damaged" in log_path.read_text()

    # The replica reads the header once, at its first read of an entry.
    for _ in range(5):
        cluster.run_command("robot", "explain", "robot-1", "--timeout", 60)
    with path.open("r+b") as file:
        file.seek(HEADER_BYTES if is_control else 0)
        file.write(bytes(BLOCK_BYTES - file.tell()))
    wait_until(is_damage_found, "the replica finds the damage")

    def is_repaired():
        return "the audit log is complete" in log_path.read_text() and cluster.is_ready(DAMAGED_ID)

    if not poll_until(lambda: has_ended() or is_repaired(), 30) or has_ended():
        return False, "the replica does not report a repair"
    cluster.stop_replicas([DAMAGED_ID])
    cluster.start_replicas([DAMAGED_ID])
    wait_until(lambda: has_ended() or cluster.is_ready(DAMAGED_ID), "the replica is ready or ends")
    result = get_last_line(log_path.read_text()) if has_ended() else "it is ready"
    return (
        has_ended(),
        f"the replica reports a complete log and is ready; after a restart, {result}",
    )


run_reproduction(reproduce_bug)
