#!/usr/bin/env -S python3 -B
"""Retires vehicle A17 while vehicle a17 of the same site is active. The control has b17 instead."""

from client_fixture import Vda5050Site, format_vehicle_labels, poll_until, run_reproduction


def reproduce_bug(cluster):
    site = Vda5050Site(cluster)
    serial_numbers = {"amr-1": "A17", "amr-2": "b17" if cluster.is_control else "a17"}
    cluster.import_robots(
        "north",
        {robot_id: format_vehicle_labels(serial) for robot_id, serial in serial_numbers.items()},
    )
    cluster.run_qlease("robot", "retire", "amr-1", "--reason=test", "--yes")
    is_paused = poll_until(lambda: "A17" in site.pause_times, 20)
    return not is_paused, f"A17 got {'a' if is_paused else 'no'} startPause within 20 s"


run_reproduction(reproduce_bug)
