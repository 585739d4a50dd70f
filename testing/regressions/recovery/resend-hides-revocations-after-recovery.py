#!/usr/bin/env python3
"""Usage: resend-hides-revocations-after-recovery.py PATH_TO_QLEASE [--control].

The control restarts the old cluster instead.
"""

from recovery_harness import (
    IS_CONTROL,
    QLEASE,
    Cluster,
    kill_process,
    run_qlease,
    run_reproduction,
    start_process,
)


def reproduce_bug():
    cluster = old_cluster = Cluster("old")
    cluster.create_site()
    cluster.enrol_robot("amr-1")
    for process in cluster.replicas[3:]:
        kill_process(process)
    assert cluster.revoke_robot("amr-1", "--timeout=3", check=False).returncode in (4, 5)
    (decision,) = cluster.read_json("decision", "pending")
    cluster.stop_servers()
    if IS_CONTROL:
        for index in range(7):
            start_process(
                "restart.log", QLEASE, "replica", "--config", f"old/replica-{index}/replica.toml"
            )
        cluster.wait_for_replicas(7)
    else:
        directories = map(cluster.get_data_directory, range(3))
        run_qlease(
            "backup",
            "create",
            "--out=backup.archive",
            "--trust-bundle",
            cluster.bundle_file,
            "--data-dir",
            *directories,
        )
        cluster = old_cluster.restore_backup()
    listing = cluster.run_client("decision", "pending", check=False)
    result = cluster.run_client("decision", "resend", "--yes", check=False)
    status = cluster.get_robot_statuses()["amr-1"]
    is_listed, is_named = (
        any(text in output.stdout + output.stderr for text in ("amr-1", decision["digest"][:8]))
        for output in (listing, result)
    )
    return status == "active" and result.returncode == 0 and not is_named, (
        f"`decision pending` shows the saved revocation: {is_listed}; `decision resend` exits "
        f"with {result.returncode} "
        f"and prints {result.stdout.strip()[:60]!r}; amr-1 is {status}"
    )


run_reproduction(reproduce_bug)
