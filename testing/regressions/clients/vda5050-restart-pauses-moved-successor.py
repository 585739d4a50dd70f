#!/usr/bin/env -S python3 -B
"""Enrols a retired vehicle under a new ID, moves it to south, and starts the bridge of north.

South has 13 label changes before that start. The control makes one. Both sites use one broker.
"""

from client_fixture import Cluster, Vda5050Site, format_vehicle_labels, run_reproduction, wait_until

ROBOT_COUNT, CHANGE_COUNT = 3000, 13
# With these labels, the changes exceed HISTORY_READ_SIZE_MAX.
LABEL_OPTIONS = [f"--set={name}={0:064}" for name in ("image_digest", "map_digest")]


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    labels = format_vehicle_labels("B1")
    cluster.import_robots("north", {"former-1": labels})
    cluster.run_qlease("robot", "retire", "former-1", "--reason=new controller", "--yes")
    cluster.import_robots("north", {"successor-1": labels})
    cluster.run_qlease(
        "robot", "move", "successor-1", "--to-site=south", "--to-zone=zone-0", "--yes"
    )
    cluster.import_robots(
        "south",
        {f"amr-{index}": format_vehicle_labels(f"A{index}") for index in range(ROBOT_COUNT)},
    )
    for index in range(1 if cluster.is_control else CHANGE_COUNT):
        options = [f"--set=firmware=4.{index}.0", *LABEL_OPTIONS, "--timeout=60", "--yes"]
        cluster.run_qlease("robot", "label", "--site=south", *options)
    site = Vda5050Site(cluster)
    wait_until(
        lambda: (
            "B1" in site.pause_times or "active robot successor-1" in cluster.read_log("bridge")
        ),
        "the check of former-1",
    )
    is_paused = "B1" in site.pause_times
    return is_paused, f"the active vehicle got {'a' if is_paused else 'no'} startPause"


run_reproduction(reproduce_bug)
