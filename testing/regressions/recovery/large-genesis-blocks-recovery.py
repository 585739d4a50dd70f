#!/usr/bin/env python3
"""Creates a cluster from a backup with over 2 MiB of zone names. The control has fewer sites."""

import json

from recovery_harness import IS_CONTROL, Cluster, run_reproduction

SITE_COUNT = 20 if IS_CONTROL else 31
ZONE_COUNT = 1000
ZONE_NAME_SIZE = 64


def list_zones(cluster: Cluster) -> dict[str, list[str]]:
    sites = json.loads(cluster.run_client("site", "list", "--output=json", "--timeout=60").stdout)
    return {site["name"]: site["zone_names"] for site in sites}


def reproduce_bug() -> tuple[bool, str]:
    source = Cluster("source")
    zones = ",".join(f"{index:0{ZONE_NAME_SIZE}}" for index in range(ZONE_COUNT))
    for index in range(SITE_COUNT):
        source.run_client("site", "create", f"site-{index}", "--zone", zones, "--timeout=60")
    source.run_client("backup", "create", "--out=backup.archive", "--timeout=60")
    expected = list_zones(source)
    source.stop_servers()
    cluster = source.restore_backup()
    cluster.run_client("backup", "create", "--out=new.archive", "--timeout=60")
    has_other_zones = list_zones(cluster) != expected
    return has_other_zones, f"the restored sites have other zones: {has_other_zones}"


run_reproduction(reproduce_bug)
