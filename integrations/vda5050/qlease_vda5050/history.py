"""Interprets the history of `qlease robot explain`, which has the newest event first."""

from typing import Any


def is_only_blocked(history: list[dict[str, Any]]) -> bool:
    """Return whether `history` is complete, and its ID has never been enrolled or retired."""
    return has_only_actions(history, "block", "revoke", "release")


def has_only_actions(history: list[dict[str, Any]], *actions: str) -> bool:
    """Return whether `history` is complete, and consists of `actions`."""
    return any(event["version"] == 1 for event in history) and all(
        event["action"] in actions for event in history
    )


def has_left_site_revoked(history: list[dict[str, Any]], site: str) -> bool | None:
    """Return whether the robot was moved from `site` while revoked, and was not active since.

    Return None if `history` is truncated and the result depends on the omitted events.
    """
    if _replay_history(history, site, initial_state=False):
        return True
    is_truncated = bool(history) and history[-1]["version"] > 1
    return None if is_truncated and _replay_history(history, site, initial_state=True) else False


def _replay_history(history: list[dict[str, Any]], site: str, *, initial_state: bool) -> bool:
    is_in_site = is_revoked = has_left = initial_state
    for event in reversed(history):
        if event["action"] in ("revoke", "block"):
            is_revoked = True
        elif event["action"] == "reinstate":
            is_revoked = has_left = False
        elif event["action"] == "release":
            is_revoked = False
        elif event["action"] in ("enrol", "enrol_revoked", "move"):
            has_left = event["action"] == "move" and (has_left or (is_in_site and is_revoked))
            is_in_site = event["details"].startswith(f"site {site};")
            if event["action"] != "move":
                is_revoked = event["action"] == "enrol_revoked"
    return has_left
