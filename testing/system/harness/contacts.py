"""Reads the contact list of `robot explain --contacts`."""

import datetime
from typing import Any

from .operator import Operator

# No report covers an agent's first 3 s, and ages are rounded. A test of another gap starts later.
START_GAP_S = 5


def format_time(offset_s: float = 0) -> str:
    """Returns the time `offset_s` from now, in RFC 3339 form."""
    now = datetime.datetime.now(datetime.UTC)
    return (now + datetime.timedelta(seconds=offset_s)).isoformat()


def read_exposure(operator: Operator, robot_id: str, *options: str) -> Any:
    return operator.read_json("robot explain --contacts", robot_id, *options)["exposure"]


def list_contact_ids(exposure: Any) -> list[str]:
    return [contact["id"] for contact in exposure["contacts"]]
