#!/usr/bin/env python3
"""Usage: restore-renumbers-zones.py PATH_TO_QLEASE [--control].

The control lists the zones in their order of creation.
"""

import shutil

from recovery_harness import (
    IS_CONTROL,
    Cluster,
    call_agent,
    get_motion_mode,
    poll_until,
    run_reproduction,
    wait_until,
)

# An application has these numbers from `qlease zone list`.
ZONE_NUMBERS = {"dock": 0, "lift": 1, "aisle": 2}


def list_trusted_zones():
    call_agent("amr-1", method="check_surroundings", zone="dock", neighbours=["amr-2"])
    return [
        name
        for name, zone in ZONE_NUMBERS.items()
        if call_agent("amr-1", method="check_peer", robot_id="amr-2", zone=zone).get("trusted")
    ]


def list_unlimited_zones():
    replies = {
        name: call_agent("amr-1", method="check_surroundings", zone=name, neighbours=[])
        for name in ZONE_NUMBERS
    }
    return [name for name, reply in replies.items() if reply.get("speed_limit_m_s", 0) is None]


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site("dock,lift")
    old_cluster.run_client("zone", "create", "--site=north", "aisle", "--yes")
    old_cluster.start_gateway()
    for robot_id in ("amr-1", "amr-2"):
        old_cluster.start_agent(robot_id, "dock")
    wait_until(
        lambda: list_trusted_zones() == list_unlimited_zones() == ["dock"], "trust in the zone dock"
    )
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()
    wait_until(
        lambda: get_motion_mode("amr-1") != "normal" and not list_trusted_zones(),
        "the expiry of the leases",
    )

    # Step 1 of the runbook creates the zones in the order of the deployment file.
    cluster = Cluster("new")
    cluster.create_site("dock,lift,aisle" if IS_CONTROL else "aisle,dock,lift")
    result = cluster.restore_backup(old_cluster, "--assume-no-later-revocations")
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        assert "zone" in result.stderr, result.stderr
        return False, "the restore refuses a cluster with other zone numbers"
    cluster.start_gateway()
    for robot_id in ("amr-1", "amr-2"):
        shutil.copy(cluster.bundle_file, f"{robot_id}/trust-bundle.toml")
    wait_until(list_trusted_zones, "trust after the restore")
    poll_until(list_unlimited_zones, 10)
    trusted_zones, unlimited_zones = list_trusted_zones(), list_unlimited_zones()
    return not trusted_zones == unlimited_zones == ["dock"], (
        "for robots admitted only to dock, check_peer with the existing zone numbers gives trust "
        f"in {trusted_zones}, "
        f"and check_surroundings by name gives full speed in {unlimited_zones}"
    )


run_reproduction(reproduce_bug)
