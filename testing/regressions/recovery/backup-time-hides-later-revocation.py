#!/usr/bin/env python3
"""Usage: backup-time-hides-later-revocation.py PATH_TO_QLEASE [--control].

An operator whose clock is an hour fast makes the last decision of a backup. A robot is revoked after
the backup, and the runbook's restore is followed. In the control, that clock is correct.
"""

import os
import re
import time
from datetime import UTC, datetime
from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_command, run_reproduction

CLOCK_OFFSET_S = 0 if IS_CONTROL else 3600
CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"


def reproduce_bug() -> tuple[bool, str]:
    Path("offset").write_bytes(CLOCK_OFFSET_S.to_bytes(8, "little"))
    os.environ["CLOCK_OFFSET_FILE"] = str(Path("offset").resolve())
    run_command("cc", "-shared", "-fPIC", "-o", "clock.so", str(CLOCK_SOURCE_FILE))
    environment = {**os.environ, "LD_PRELOAD": str(Path("clock.so").resolve())}

    old_cluster = Cluster("old")
    old_cluster.create_site()
    for robot_id in "amr-1", "amr-2":
        old_cluster.enrol_robot(robot_id)
    old_cluster.run_client(
        "robot", "label", "amr-2", "--set=model=x2", "--yes", env=environment, check=False
    )
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    time.sleep(1)  # Exceeds the resolution of the printed time.
    revocation_time = datetime.now(UTC)
    old_cluster.revoke_robot("amr-1")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    assert result.returncode == 0, result.stderr
    printed_time = datetime.fromisoformat(re.findall(r"\d{4}-[\d-]+T[\d:.]+Z", result.stderr)[0])
    # Steps 3 and 4 of the runbook.
    if revocation_time > printed_time:
        Path("unconfirmed.txt").write_text("amr-2\n")
        cluster.revoke_robot("amr-1")
    cluster.run_client("robot", "reinstate", "--ids-from=unconfirmed.txt", "--reason=ok", "--yes")
    status = cluster.read_json("robot", "list", "amr-1")[0]["status"]
    return status != "revoked", (
        f"the restore says that the backup ends at {printed_time}, and it lacks the revocation of "
        f"{revocation_time}; amr-1 is {status}, expected revoked"
    )


run_reproduction(reproduce_bug)
