#!/usr/bin/env -S python3 -B
"""Enrols a retired vehicle again under a new ID, and then moves it to another site.

Both sites use one broker. The control moves a vehicle that was never retired.
"""

import time

from client_fixture import (
    Vda5050Site,
    format_vehicle_labels,
    poll_until,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster):
    labels = format_vehicle_labels("A17")
    if not cluster.is_control:
        cluster.import_robots("north", {"amr-1": labels})
        cluster.run_qlease("robot", "retire", "amr-1", "--reason=new controller", "--yes")
    cluster.import_robots("north", {"amr-2": labels})
    site = Vda5050Site(cluster)
    time.sleep(3)
    wait_until(lambda: "A17" not in site.pause_times, "no startPause before the move", 0)
    cluster.run_qlease("robot", "move", "amr-2", "--to-site=south", "--to-zone=zone-0", "--yes")
    is_paused = poll_until(lambda: "A17" in site.pause_times, 15)
    return is_paused, f"the active vehicle got {'a' if is_paused else 'no'} startPause within 15 s"


run_reproduction(reproduce_bug)
