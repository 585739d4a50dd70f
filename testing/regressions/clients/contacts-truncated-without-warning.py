#!/usr/bin/env -S python3 -B
"""A suspect names 257 neighbours in each check. The control names 256."""

import json
import time
from datetime import datetime, timezone
from typing import Any

from client_fixture import Cluster, run_reproduction, wait_until

# The command checks the coverage only of times that are older than 40 s.
REPORT_DELAY_S = 42


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    neighbour_ids = [f"amr-{index}" for index in range(256 if cluster.is_control else 257)]
    cluster.import_robots("north", dict.fromkeys(neighbour_ids, ""))
    suspect = cluster.start_agent("suspect")
    wait_until(lambda: suspect.check_surroundings(neighbour_ids), "the first check")
    time.sleep(3)
    instant, due_time = datetime.now(timezone.utc).isoformat(), time.monotonic() + REPORT_DELAY_S

    def read_exposure() -> dict[str, Any] | None:
        suspect.check_surroundings(neighbour_ids)
        if time.monotonic() < due_time:
            return None
        period = (f"--since={instant}", f"--until={instant}")
        output = cluster.run_qlease("robot", "explain", "suspect", *period, "--output=json")
        exposure = json.loads(output)["exposure"]
        return exposure if exposure["contacts"] else None

    exposure = wait_until(read_exposure, "the suspect's report", 120, 0.5)
    count, has_warning = len(exposure["contacts"]), "suspect" in exposure["uncovered_robots"]
    return (
        count < len(neighbour_ids) and not has_warning,
        f"{count} of {len(neighbour_ids)} are listed; the suspect is uncovered: {has_warning}",
    )


run_reproduction(reproduce_bug)
