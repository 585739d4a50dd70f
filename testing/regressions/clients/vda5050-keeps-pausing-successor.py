#!/usr/bin/env -S python3 -B
"""Enrols a retired vehicle under a new ID in a site with 160 earlier retirements, and resumes it.

The control has no earlier retirements.
"""

import time

from client_fixture import Cluster, Vda5050Site, format_vehicle_labels, run_reproduction, wait_until
from vda5050_fixture import is_paused_after_resume

RETIREMENT_COUNT = 160
# Three times what the documented rate of 50 retirements a second needs.
RESUME_DELAY_S = 10


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    old_ids = [f"old-{index}" for index in range(0 if cluster.is_control else RETIREMENT_COUNT)]
    labels = format_vehicle_labels("A17")
    cluster.import_robots(
        "north", {"amr-1": labels} | {name: format_vehicle_labels(name) for name in old_ids}
    )
    if old_ids:
        cluster.run_qlease("robot", "revoke", *old_ids, "--reason=end of life", "--yes")
        cluster.run_qlease("robot", "retire", *old_ids, "--reason=end of life", "--yes")
    site = Vda5050Site(cluster)
    wait_until(lambda: len(site.pause_times) > len(old_ids), "the earlier retirements", 180)
    cluster.run_qlease("robot", "retire", "amr-1", "--reason=new controller", "--yes")
    wait_until(lambda: "A17" in site.pause_times, "the first startPause")
    cluster.import_robots("north", {"amr-2": labels})
    time.sleep(RESUME_DELAY_S)
    is_paused = is_paused_after_resume(site, "A17", 5)
    return is_paused, (
        f"the active vehicle got {'a' if is_paused else 'no'} startPause "
        f"{RESUME_DELAY_S} s after its enrolment"
    )


run_reproduction(reproduce_bug)
