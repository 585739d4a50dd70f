#!/usr/bin/env -S python3 -B
"""Retires a vehicle of north whose labels a robot of south has too. In the control, they differ."""

import time

from client_fixture import Vda5050Site, format_vehicle_labels, poll_until, run_reproduction


def reproduce_bug(cluster):
    site = Vda5050Site(cluster)
    cluster.import_robots(
        "south", {"south-amr": format_vehicle_labels("0018" if cluster.is_control else "0017")}
    )
    cluster.import_robots("north", {"north-amr": format_vehicle_labels("0017")})
    cluster.run_qlease("robot", "retire", "north-amr", "--reason=test", "--yes")
    retired_at = time.monotonic()
    if poll_until(lambda: "0017" in site.pause_times, 30):
        return (
            False,
            f"startPause arrived {time.monotonic() - retired_at:.1f} s after the retirement",
        )
    line_count = sum("north-amr" in line for line in cluster.read_log("bridge").splitlines())
    return (
        True,
        f"no startPause within 30 s of the retirement; {line_count} log lines name the robot",
    )


run_reproduction(reproduce_bug)
