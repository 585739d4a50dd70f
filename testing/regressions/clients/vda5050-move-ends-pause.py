#!/usr/bin/env -S python3 -B
"""Moves a revoked robot to south, and resumes its vehicle, which still uses north's broker.

The control omits the move.
"""

import time

from client_fixture import Cluster, Vda5050Site, format_vehicle_labels, run_reproduction, wait_until
from vda5050_fixture import is_paused_after_resume


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"amr-1": format_vehicle_labels("A17")})
    cluster.run_qlease("robot", "revoke", "amr-1", "--reason=compromised", "--yes")
    site = Vda5050Site(cluster)
    wait_until(lambda: "A17" in site.pause_times, "the first startPause")
    if not cluster.is_control:
        cluster.run_qlease("robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--yes")
    # The pause of a later revocation shows that the bridge has read the move.
    cluster.import_robots("north", {"amr-2": format_vehicle_labels("A18")})
    cluster.run_qlease("robot", "revoke", "amr-2", "--reason=compromised", "--yes")
    wait_until(lambda: "A18" in site.pause_times, "the startPause of amr-2")
    time.sleep(1)
    is_paused = is_paused_after_resume(site, "A17", 10)
    return not is_paused, f"the resumed vehicle got {'a' if is_paused else 'no'} startPause"


run_reproduction(reproduce_bug)
