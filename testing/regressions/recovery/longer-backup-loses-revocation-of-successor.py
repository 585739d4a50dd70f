#!/usr/bin/env python3
"""Usage: longer-backup-loses-revocation-of-successor.py PATH_TO_QLEASE [--control].

After the first backup, a retired ID is given to a successor, which is revoked. The new cluster applies the
longer backup, releases the ID, imports the successor from an inventory, and applies that backup again.
The control applies the longer backup only after the import.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    release = ("robot", "release", "amr-1", "--reason=replacement", "--yes")
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    old_cluster.run_client("robot", "retire", "amr-1", "--reason=scrapped", "--yes")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.run_client(*release)
    Path("robots.csv").write_text(
        f"id,site,zones,key_hash\namr-1,north,dock,{compute_sha256('successor')}\n"
    )
    old_cluster.run_client("robot", "import", "robots.csv", "--yes")
    old_cluster.revoke_robot("amr-1")
    old_cluster.run_client("backup", "create", "--out=longer.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    cluster.restore_backup(old_cluster, "--unconfirmed-out=first.txt").check_returncode()
    Path("longer.archive").replace("backup.archive")
    results = []
    if not IS_CONTROL:
        results.append(cluster.restore_backup(old_cluster, "--unconfirmed-out=second.txt"))
    results.append(cluster.run_client(*release, check=False))
    results.append(cluster.run_client("robot", "import", "robots.csv", "--yes", check=False))
    results.append(cluster.restore_backup(old_cluster, "--unconfirmed-out=third.txt"))
    for result in results:
        print(result.stdout, result.stderr)
        assert result.returncode not in (4, 5), result.stderr
    status = cluster.read_json("robot", "list", "amr-1")[0]["status"]
    return status == "active", (
        f"the exit codes are {[result.returncode for result in results]}; "
        f"the successor that the backup revoked is {status}"
    )


run_reproduction(reproduce_bug)
