#!/usr/bin/env -S python3 -B
"""A planner names a suspect once and then stops calling. In the control, it makes one more call."""

import time
from datetime import datetime

from client_fixture import Cluster, poll_until, run_reproduction, wait_until
from exposure_fixture import read_exposure

REPORT_INTERVAL_S = 30
# The report interval, the 2 s for which a contact outlasts its last call, and a margin for stalls.
LATENESS_MAX_S = 45


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"suspect": "", "marker": ""})
    witness = cluster.start_agent("witness")
    # The suspect is named early in an interval, so the next one ends almost 60 s later.
    wait_until(lambda: witness.check_surroundings(["marker"]), "the check that names marker")
    wait_until(lambda: read_exposure(witness, "marker")["contacts"], "the first report", 90, 1)
    wait_until(lambda: witness.check_surroundings(["suspect"]), "the check that names suspect")
    contact_time = time.time()
    if cluster.is_control:
        witness.check_surroundings()
    wait_until(lambda: read_exposure(witness, "suspect")["contacts"], "the second report", 90, 1)

    def is_end_late() -> bool:
        return any(
            datetime.fromisoformat(contact["last_at"]).timestamp() > contact_time + LATENESS_MAX_S
            for contact in read_exposure(witness, "suspect")["contacts"]
        )

    is_late = bool(poll_until(is_end_late, REPORT_INTERVAL_S + 4, 1))
    return is_late, f"the contact ends over {LATENESS_MAX_S} s after its only call: {is_late}"


run_reproduction(reproduce_bug)
