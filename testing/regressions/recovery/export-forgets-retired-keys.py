#!/usr/bin/env python3
"""Usage: export-forgets-retired-keys.py PATH_TO_QLEASE [--control].

The robots move to a new cluster by `robot export` and `robot import`.
A retired robot's key is then enrolled under another ID. The control restores a backup.
"""

import csv
from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def check_key_rows(cluster: Cluster) -> None:
    """Checks a repeated import, a key that a robot holds, several pages, and `--ids-from`."""
    assert cluster.read_json("robot", "import", "robots.csv")["retired_key_count"] == 0
    header = "id,site,zones,key_hash,status\n"
    Path("keys.csv").write_text(f"{header},,,{compute_sha256('amr-3')},retired\n")
    result = cluster.run_client("robot", "import", "keys.csv", "--yes", check=False)
    assert result.returncode == 1 and "robot amr-3 has it" in result.stderr, result.stderr
    keys = {compute_sha256(str(index)) for index in range(40_000)}
    Path("keys.csv").write_text(header + "".join(f",,,{key},retired\n" for key in keys))
    cluster.run_client("robot", "import", "keys.csv", "--yes", "--timeout=60")
    cluster.run_client("robot", "export", "--out=all.csv", "--timeout=60")
    rows = csv.DictReader(Path("all.csv").read_text().splitlines())
    assert {row["key_hash"] for row in rows if not row["id"]} == keys | {compute_sha256("amr-1")}
    cluster.run_client("robot", "revoke", "--ids-from=all.csv", "--reason=test", "--yes")
    assert cluster.get_robot_statuses() == {"amr-1": "retired", "amr-3": "revoked"}


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("robot", "retire", "amr-1", "--reason=stolen", "--yes")
    old_cluster.enrol_robot("amr-3")
    old_cluster.run_client("robot", "export", "--out=robots.csv")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    if IS_CONTROL:
        cluster = old_cluster.restore_backup()
    else:
        cluster = Cluster("new")
        cluster.create_site()
        cluster.run_client("robot", "import", "robots.csv", "--yes")
    options = ("--site=north", f"--key-hash={compute_sha256('amr-1')}", "--yes")
    result = cluster.run_client("robot", "enrol", "amr-2", *options, check=False)
    assert result.returncode in (0, 3), result.stderr
    if result.returncode == 0:
        return True, "the enrolment of the retired key exited with 0, expected 3"
    check_key_rows(cluster)
    return False, "the retired key is refused"


run_reproduction(reproduce_bug)
