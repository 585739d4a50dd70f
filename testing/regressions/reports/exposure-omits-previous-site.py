#!/usr/bin/env python3
"""robot-0 names the suspect in north, and the suspect moves to south. The first query follows 12
label changes of 3,000 robots, and the second uses a configuration that lists only south's gateway.
--control has one label change, and lists both sites' gateways.
"""

import secrets
from pathlib import Path

from exposure_harness import check_surroundings, list_contact_ids, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    configure_gateways,
    publish_gateways,
    run_qlease,
    run_scenario,
    start_agents,
    wait_until,
)

ROBOT_COUNT = 3000
LABEL_CHANGE_COUNT = 12


def import_robots():
    placements = [("suspect", "north")] + [(f"s-{index}", "south") for index in range(ROBOT_COUNT)]
    rows = "".join(
        f"{robot_id},{site},dock,{secrets.token_hex(32)},note={'x' * 220}\n"
        for robot_id, site in placements
    )
    Path("fleet.csv").write_text(f"id,site,zones,key_hash,labels\n{rows}")
    run_qlease("robot import fleet.csv --yes --timeout 60")


def check_scenario(replicas):
    run_qlease("site create south --zone dock")
    north, south = Gateway(0), Gateway(1, "south")
    configure_gateways(north=[north.address], south=[south.address])
    publish_gateways(north.address)
    (witness,) = start_agents(1)
    assert check_surroundings(witness, neighbours=["suspect"])
    assert check_surroundings(witness)
    import_robots()
    run_qlease("robot move suspect --to-site south --to-zone dock --yes --timeout 60")
    assert wait_until(lambda: list_contact_ids(read_exposure("suspect")) == ["robot-0"], 60), (
        "the contact is not listed directly after the move"
    )

    if not IS_CONTROL:
        configure_gateways(south=[south.address])
    exposure = read_exposure("suspect")
    is_missing_site_hidden = not exposure["contacts"] and not any(
        "north" in warning or "configuration" in warning for warning in exposure["warnings"]
    )

    configure_gateways(north=[north.address], south=[south.address])
    for index in range(1 if IS_CONTROL else LABEL_CHANGE_COUNT):
        run_qlease(f"robot label --site south --set shift={index} --yes --timeout 60")
    contact_ids = list_contact_ids(read_exposure("suspect"))
    return is_missing_site_hidden or contact_ids != ["robot-0"], (
        f"expected the contact robot-0; after the label changes the list is {contact_ids}; "
        f"is_missing_site_hidden is {is_missing_site_hidden}"
    )


run_scenario(check_scenario)
