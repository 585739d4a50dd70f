#!/usr/bin/env python3
"""Reads a role, a decision and a robot's history that name a retired site. --control keeps the site."""

import json

from reports_harness import IS_CONTROL, run_qlease, run_scenario
from submission_harness import add_operator


def check_scenario(replicas):
    run_qlease("site create south --zone dock")
    run_qlease("robot move amr-1 --to-site south --to-zone dock --yes")
    (move,) = json.loads(run_qlease("audit list --limit 1 --output json").stdout)
    run_qlease("robot move amr-1 --to-site north --to-zone dock --yes")
    add_operator("lead", "site-operator --site north,south")
    if not IS_CONTROL:
        run_qlease("site retire south --yes")
    commands = ["operator list", f"decision status {move['digest']}", "robot explain amr-1"]
    failures = [
        command
        for command in commands
        if "south" not in run_qlease(f"{command} --output json").stdout
    ]
    return bool(failures), f"commands that do not name the site south: {failures}"


run_scenario(check_scenario)
