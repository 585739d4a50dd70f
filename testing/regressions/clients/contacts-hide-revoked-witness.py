#!/usr/bin/env -S python3 -B
"""Starts the agent of a revoked robot, which names a suspect. The control omits the revocation."""

import time
from datetime import datetime, timezone

from client_fixture import Cluster, poll_until, run_reproduction, wait_until
from exposure_fixture import REPORT_DELAY_S, read_exposure


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"suspect": ""})
    witness = cluster.enrol_agent("witness")
    if not cluster.is_control:
        cluster.run_qlease("robot", "revoke", "witness", "--reason=test", "--yes")
    witness.start_process()
    wait_until(lambda: witness.check_surroundings(["suspect"]), "the first check")
    time.sleep(2)
    instant = datetime.now(timezone.utc).isoformat()
    time.sleep(REPORT_DELAY_S)

    def describe_witness() -> str | None:
        exposure = read_exposure(witness, "suspect", f"--since={instant}", f"--until={instant}")
        if exposure["contacts"]:
            return "listed"
        return "uncovered" if "witness" in exposure["uncovered_robots"] else None

    description = poll_until(describe_witness, 5, 1)
    return not description, f"the witness is {description or 'neither listed nor uncovered'}"


run_reproduction(reproduce_bug)
