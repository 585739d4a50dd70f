#!/usr/bin/env python3
"""Flips one bit in the header of the audit segment that a running replica appends to.

The replica reads that header again whenever it changes segments. A second segment needs 1 GiB, so
the bit is flipped before the first read instead. The control flips a bit in an entry.
"""

import time
from pathlib import Path

from storage_harness import REPLICA_IDS, poll_until, run_reproduction, wait_until

DAMAGED_ID = 6
HEADER_OFFSET = 5
SIZE_RATIO_MAX = 20


def get_segment_path(replica_id):
    return max(Path(f"replica-{replica_id}/data").glob("audit-*.log"))


def get_segment_size(replica_id):
    return get_segment_path(replica_id).stat().st_size


def flip_bit(offset):
    with get_segment_path(DAMAGED_ID).open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def reproduce_bug(cluster, is_control):
    cluster.create_files()
    for replica_id in REPLICA_IDS:
        cluster.initialize_replica(replica_id)
    cluster.start_replicas(REPLICA_IDS)
    cluster.wait_for_ready_count(7)
    if not is_control:
        flip_bit(HEADER_OFFSET)
    cluster.run_command("site", "create", "north", "--zone", "dock", "--timeout", 60)
    Path("robots.csv").write_text(f"id,site,zones,key_hash\nrobot-1,north,dock,{1:064x}\n")
    cluster.run_command(
        "robot", "import", "robots.csv", "--reason", "new", "--yes", "--timeout", 60
    )
    wait_until(
        lambda: len(set(map(get_segment_size, REPLICA_IDS))) == 1, "all replicas have the entries"
    )
    if is_control:
        flip_bit(get_segment_size(DAMAGED_ID) - 100)
    cluster.run_command("robot", "show", "robot-1", "--timeout", 60)
    start_time = time.monotonic()
    has_grown = poll_until(
        lambda: get_segment_size(DAMAGED_ID) > SIZE_RATIO_MAX * get_segment_size(0), 15
    )
    time.sleep(3)
    return has_grown, (
        f"after {time.monotonic() - start_time:.1f} s the damaged replica's segment has "
        f"{get_segment_size(DAMAGED_ID)} bytes, and an intact one has {get_segment_size(0)}"
    )


run_reproduction(reproduce_bug)
