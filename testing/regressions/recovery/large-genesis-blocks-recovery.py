#!/usr/bin/env python3
# expected-failure
"""Creates a cluster from a backup with over 2 MiB of zone names. The control has fewer sites."""

from recovery_harness import IS_CONTROL, Cluster, run_reproduction

SITE_COUNT = 20 if IS_CONTROL else 31
ZONE_COUNT = 1000
ZONE_NAME_SIZE = 64


def reproduce_bug() -> tuple[bool, str]:
    source = Cluster("source")
    zones = ",".join(f"{index:0{ZONE_NAME_SIZE}}" for index in range(ZONE_COUNT))
    for index in range(SITE_COUNT):
        source.run_client("site", "create", f"site-{index}", "--zone", zones, "--timeout=60")
    source.run_client("backup", "create", "--out=backup.archive", "--timeout=60")
    source.stop_servers()
    try:
        Cluster("new", "--backup", "backup.archive", "--backup-trust-bundle", source.bundle_file)
    except RuntimeError as error:
        if "genesis.bin" not in str(error):
            raise
        return True, str(error)
    return False, "the new cluster is ready"


run_reproduction(reproduce_bug)
