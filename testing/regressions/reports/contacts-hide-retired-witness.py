#!/usr/bin/env python3
"""Robots without reports are retired before and after a period. --control omits the later ones."""

import secrets
import time
from pathlib import Path

from exposure_harness import format_time, read_exposure
from reports_harness import IS_CONTROL, Gateway, run_qlease, run_scenario

SITES_BY_ROBOT = dict.fromkeys(["suspect", "earlier", "later", "released", "revoked"], "north") | {
    "distant": "south"
}


def retire_robot(robot_id: str) -> None:
    run_qlease(f"robot retire {robot_id} --reason test --yes --timeout 40")


def check_scenario(_replicas: object) -> tuple[bool, str]:
    run_qlease("site create south --zone dock --timeout 40")
    rows = [
        f"{robot_id},{site},dock,{secrets.token_hex(32)}\n"
        for robot_id, site in SITES_BY_ROBOT.items()
    ]
    Path("robots.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
    run_qlease("robot import robots.csv --yes --timeout 40")
    run_qlease("robot revoke revoked --reason test --yes --timeout 40")
    retire_robot("earlier")
    time.sleep(2)
    instant = format_time()
    time.sleep(2)
    if not IS_CONTROL:
        for robot_id in "later", "released", "distant":
            retire_robot(robot_id)
        run_qlease("robot release released --reason test --yes --timeout 40")
    Gateway(0)
    exposure = read_exposure("suspect", f"--since {instant} --until {instant} --timeout 40")
    expected = ["amr-1", "later", "released", "revoked", "suspect"]
    return exposure["uncovered_robots"] != expected, f"the answer is {exposure}"


run_scenario(check_scenario)
