#!/usr/bin/env python3
# expected-failure
"""Usage: export-forgets-retired-keys.py PATH_TO_QLEASE [--control].

The robots move to a new cluster by `robot export` and `robot import`, as the runbook prescribes after
a lost audit entry. A retired robot's key is then enrolled under another ID. The control restores a backup.
"""

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("robot", "retire", "amr-1", "--reason=stolen", "--yes")
    old_cluster.run_client("robot", "export", "--out=robots.csv")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.create_site()
    if IS_CONTROL:
        cluster.restore_backup(old_cluster, "--assume-no-later-revocations").check_returncode()
    else:
        cluster.run_client("robot", "import", "robots.csv", "--yes")
    options = ("--site=north", f"--key-hash={compute_sha256('amr-1')}", "--yes")
    result = cluster.run_client("robot", "enrol", "amr-2", *options, check=False)
    assert result.returncode in (0, 3), result.stderr
    return result.returncode == 0, (
        f"the enrolment of the retired key exited with {result.returncode}, expected 3"
    )


run_reproduction(reproduce_bug)
