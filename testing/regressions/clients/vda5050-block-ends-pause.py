#!/usr/bin/env -S python3 -B
"""Blocks the ID of a retired and released robot, and then resumes its vehicle.

The control does not block the ID.
"""

import time

from client_fixture import Cluster, Vda5050Site, format_vehicle_labels, run_reproduction, wait_until
from vda5050_fixture import is_paused_after_resume


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"amr-1": format_vehicle_labels("A17")})
    cluster.run_qlease("robot", "retire", "amr-1", "--reason=compromised", "--yes")
    cluster.run_qlease("robot", "release", "amr-1", "--reason=repair planned", "--yes")
    site = Vda5050Site(cluster)
    wait_until(lambda: "A17" in site.pause_times, "the first startPause")
    if not cluster.is_control:
        cluster.run_qlease(
            "robot", "revoke", "amr-1", "--block-unknown", "--reason=not repaired", "--yes"
        )
    time.sleep(10)
    is_paused = is_paused_after_resume(site, "A17", 10)
    return not is_paused, f"the resumed vehicle got {'a' if is_paused else 'no'} startPause"


run_reproduction(reproduce_bug)
