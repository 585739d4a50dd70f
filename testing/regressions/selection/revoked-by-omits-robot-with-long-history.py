#!/usr/bin/env python3
"""Selects by a revocation that is a robot's ninth, and that 200 further entries follow.

In the control it is the robot's eighth.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import selection_harness as harness

ROBOT_IDS = ["north-0001", "north-0002"]
OPTIONS = ("--reason", "incident", "--yes", "--timeout", "50")


def revoke_first_robot(index: int) -> None:
    body = {"selector": {"ids": ROBOT_IDS[:1]}, "change": {"action": "revoke"}}
    operation_id = harness.post_json("/operations", body)["id"]
    harness.post_json(f"/operations/{operation_id}/submit", {"reason": f"alarm {index}"})


def repeat_revocation(count: int) -> None:
    with ThreadPoolExecutor(25) as executor:
        list(executor.map(revoke_first_robot, range(count)))


def check_selection() -> tuple[bool, str]:
    with harness.start_console():
        for _ in range(7 if harness.IS_CONTROL else 8):
            harness.run_qlease("robot", "revoke", ROBOT_IDS[0], *OPTIONS, check=True)
        output = harness.run_qlease("robot", "revoke", *ROBOT_IDS, *OPTIONS, check=True).stdout
        selector = ("--revoked-by", re.findall(r"Sending decision (\w{64})", output)[0])
        repeat_revocation(200)
    listing = harness.run_qlease("robot", "list", *selector, "--output", "json")
    listed_ids = (
        None if listing.returncode else [robot["id"] for robot in json.loads(listing.stdout)]
    )
    exit_code = harness.run_qlease("robot", "retire", *selector, *OPTIONS).returncode
    retired_ids = harness.list_ids("retired")
    return (
        listed_ids not in (None, ROBOT_IDS) or (exit_code == 0 and retired_ids != ROBOT_IDS),
        f"listed {listed_ids}; retire exited with {exit_code} and retired {retired_ids}",
    )


harness.run_check(check_selection)
