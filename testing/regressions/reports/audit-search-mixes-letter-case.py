#!/usr/bin/env python3
"""Searches for amr-1 and for the operator eva, after Eva revoked the other robot AMR-1.
--control names them amr-2 and eve.
"""

import json

from reports_harness import IS_CONTROL, run_qlease, run_scenario
from submission_harness import add_operator, enrol_robot


def list_revocations(option):
    decisions = json.loads(run_qlease(f"audit list {option} --from 1 --output json").stdout)
    return [
        f"{decision['author']} revoked {entry['target']}"
        for decision in decisions
        for entry in decision["entries"]
        if entry["action"] == "revoke"
    ]


def check_scenario(replicas):
    robot_id, operator = ("amr-2", "eve") if IS_CONTROL else ("AMR-1", "Eva")
    add_operator("eva")
    add_operator(operator)
    enrol_robot(robot_id)
    run_qlease(f"robot revoke {robot_id} --reason incident --yes", f"{operator}/direct.toml")
    assert list_revocations(f"--robot {robot_id}"), "the revocation is not found"
    matches = {option: list_revocations(option) for option in ("--robot amr-1", "--operator eva")}
    return any(matches.values()), f"amr-1 was never revoked, and eva signed nothing: {matches}"


run_scenario(check_scenario)
