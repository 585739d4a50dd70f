#!/usr/bin/env -S python3 -B
"""A robot passes a suspect, and is then moved to south. The control omits the move."""

import json
import time

from client_fixture import Cluster, poll_until, run_reproduction, wait_until

# If a stall delays the move beyond the end of the report interval, that round shows nothing.
ROUND_SITES = ("south", "north")


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    witness = cluster.start_agent("amr-1")

    def is_witness_listed(robot_id: str) -> bool:
        output = cluster.run_qlease("robot", "explain", robot_id, "--contacts", "--output=json")
        return bool(json.loads(output)["exposure"]["contacts"])

    def wait_for_report(marker_id: str) -> None:
        wait_until(
            lambda: witness.check_surroundings([marker_id]) and is_witness_listed(marker_id),
            f"the report of {marker_id}",
            interval_s=0.5,
        )

    def move_witness(site: str) -> None:
        cluster.run_qlease(
            "robot", "move", "amr-1", f"--to-site={site}", "--to-zone=zone-0", "--yes"
        )
        wait_until(lambda: site in json.dumps(witness.send_request("get_status")), "the move")

    wait_for_report("marker")
    for site in ROUND_SITES:
        suspect_id = f"suspect-{ROUND_SITES.index(site)}"
        cluster.import_robots("north", {suspect_id: ""})
        wait_until(lambda name=suspect_id: witness.check_surroundings([name]), "a check")
        wait_until(witness.check_surroundings, "a check without the suspect")
        time.sleep(3)
        if not cluster.is_control:
            move_witness(site)
        # Reports arrive in order.
        wait_for_report(f"marker-{suspect_id}")
        if not poll_until(lambda name=suspect_id: is_witness_listed(name), 3, 1):
            return True, f"amr-1 has reported a later contact, but not that with {suspect_id}"
    return False, "amr-1 has reported each contact"


run_reproduction(reproduce_bug)
