"""Reads `robot explain --contacts` for the tests of lost contacts."""

import json
import time
from datetime import datetime, timezone
from typing import Any

from client_fixture import Agent, wait_until

# The command checks the coverage only of times that are older than 40 s.
REPORT_DELAY_S = 42


def read_exposure(witness: Agent, robot_id: str, *options: str) -> dict[str, Any]:
    arguments = ("robot", "explain", robot_id, "--contacts", "--output=json", *options)
    exposure: dict[str, Any] = json.loads(witness.cluster.run_qlease(*arguments))["exposure"]
    return exposure


def check_omitted_contact(witness: Agent, contact_time: float) -> tuple[bool, str]:
    """Return whether `witness` is neither listed nor uncovered at the Unix time `contact_time`.

    The robots `suspect` and `marker` must be enrolled. A listed contact with `marker` shows that
    the gateways have all earlier reports of `witness`.
    """
    wait_until(lambda: witness.check_surroundings(["marker"]), "the check that names marker")
    time.sleep(max(contact_time + REPORT_DELAY_S - time.time(), 0))
    wait_until(lambda: read_exposure(witness, "marker")["contacts"], "the report of marker", 90, 1)
    instant = datetime.fromtimestamp(contact_time, timezone.utc).isoformat()
    exposure = read_exposure(witness, "suspect", f"--since={instant}", f"--until={instant}")
    is_uncovered = witness.robot_id in exposure["uncovered_robots"]
    is_listed = bool(read_exposure(witness, "suspect")["contacts"])
    return (
        not is_listed and not is_uncovered,
        f"{witness.robot_id} is listed: {is_listed}; it is uncovered: {is_uncovered}",
    )
