#!/usr/bin/env -S python3 -B
"""Retires a vehicle of north just after 1,000 robots of south. The control only revokes those."""

import time

from client_fixture import Vda5050Site, format_vehicle_labels, poll_until, run_reproduction

OTHER_ROBOT_COUNT = 1000
DELAY_MAX_S = 5


def reproduce_bug(cluster):
    site = Vda5050Site(cluster)
    cluster.import_robots("north", {"amr-1": format_vehicle_labels("0017")})
    cluster.import_robots(
        "south", {f"old-{index}": "model=old" for index in range(OTHER_ROBOT_COUNT)}
    )
    selection = ["--site=south", "--label=model=old", "--reason=test", "--yes"]
    cluster.run_qlease("robot", "revoke", *selection)
    if not cluster.is_control:
        cluster.run_qlease("robot", "retire", *selection)
    time.sleep(2)
    cluster.run_qlease("robot", "retire", "amr-1", "--reason=test", "--yes")
    retired_at = time.monotonic()
    if not poll_until(lambda: "0017" in site.pause_times, 120):
        return True, "no startPause within 120 s of the retirement"
    delay_s = time.monotonic() - retired_at
    return delay_s > DELAY_MAX_S, f"startPause arrived {delay_s:.1f} s after the retirement"


run_reproduction(reproduce_bug)
