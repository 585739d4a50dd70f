#!/usr/bin/env -S python3 -B
"""A robot of north senses a suspect that was moved to south earlier. The control omits the move."""

import json
import time
from datetime import datetime, timezone

from client_fixture import poll_until, run_reproduction


def reproduce_bug(cluster):
    cluster.import_robots("north", {"suspect": ""})
    if not cluster.is_control:
        cluster.run_qlease(
            "robot", "move", "suspect", "--to-site=south", "--to-zone=zone-0", "--yes"
        )
    witness = cluster.start_agent("amr-1")
    time.sleep(2)
    since = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")

    def list_contacts(*options):
        output = cluster.run_qlease("robot", "explain", "suspect", "--output=json", *options)
        return [contact["id"] for contact in json.loads(output)["exposure"]["contacts"]]

    def is_contact_reported():
        witness.check_surroundings(["suspect"])
        # This period includes the enrolment, so the command asks the gateways of all sites.
        return "amr-1" in list_contacts("--contacts")

    if not poll_until(is_contact_reported, 60, 0.5):
        raise TimeoutError("amr-1 reported no contact within 60 s")
    contact_ids = list_contacts("--since", since)
    return (
        "amr-1" not in contact_ids,
        f"amr-1 has reported the contact, and `--since {since}` lists {contact_ids}",
    )


run_reproduction(reproduce_bug)
