#!/usr/bin/env -S python3 -B
"""Kills the suspect's agent after a contact that only it sensed. In the control, it keeps running."""

import json
import time
from datetime import datetime, timezone

from client_fixture import run_reproduction, wait_until

# Above the 40 s for which the answer says that reports may still be missing.
REPORT_DELAY_S = 42


def format_current_time():
    return datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def reproduce_bug(cluster):
    cluster.start_agent("amr-1")
    time.sleep(3)
    suspect = cluster.start_agent("suspect")
    since = format_current_time()
    wait_until(lambda: suspect.has_full_speed(["amr-1"]), "the contact")
    if not cluster.is_control:
        suspect.kill_process()
    time.sleep(3)
    until = format_current_time()
    time.sleep(REPORT_DELAY_S)
    output = cluster.run_qlease(
        "robot", "explain", "suspect", "--since", since, "--until", until, "--output=json"
    )
    exposure = json.loads(output)["exposure"]
    contact_ids = [contact["id"] for contact in exposure["contacts"]]
    uncovered_ids, warnings = exposure["uncovered_robots"], exposure["warnings"]
    is_gap_reported = "suspect" in uncovered_ids or any("suspect" in text for text in warnings)
    return (
        "amr-1" not in contact_ids and not is_gap_reported,
        f"contacts: {contact_ids}, uncovered_robots: {uncovered_ids}, warnings: {warnings}",
    )


run_reproduction(reproduce_bug)
