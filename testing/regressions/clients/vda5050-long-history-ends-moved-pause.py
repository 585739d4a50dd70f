#!/usr/bin/env -S python3 -B
"""Moves a revoked robot to south after 13 label changes of its fleet, and resumes its vehicle.

The control makes one label change.
"""

import time

from client_fixture import Cluster, Vda5050Site, format_vehicle_labels, run_reproduction, wait_until
from vda5050_fixture import is_paused_after_resume

ROBOT_COUNT, CHANGE_COUNT = 3000, 13
# With these labels, the changes exceed HISTORY_READ_SIZE_MAX.
LABEL_OPTIONS = [f"--set={name}={0:064}" for name in ("image_digest", "map_digest")]


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots(
        "north",
        {f"amr-{index}": format_vehicle_labels(f"A{index}") for index in range(ROBOT_COUNT)},
    )
    for index in range(1 if cluster.is_control else CHANGE_COUNT):
        options = [f"--set=firmware=4.{index}.0", *LABEL_OPTIONS, "--timeout=60", "--yes"]
        cluster.run_qlease("robot", "label", "--site=north", *options)
    cluster.run_qlease("robot", "revoke", "amr-1", "--reason=compromised", "--yes")
    site = Vda5050Site(cluster)
    wait_until(lambda: "A1" in site.pause_times, "the first startPause")
    cluster.run_qlease("robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--yes")
    # The pause of a later revocation shows that the bridge has read the move.
    cluster.run_qlease("robot", "revoke", "amr-2", "--reason=compromised", "--yes")
    wait_until(lambda: "A2" in site.pause_times, "the startPause of amr-2")
    time.sleep(1)
    is_paused = is_paused_after_resume(site, "A1", 15)
    return not is_paused, f"the resumed vehicle got {'a' if is_paused else 'no'} startPause"


run_reproduction(reproduce_bug)
