#!/usr/bin/env python3
"""See note-row-revokes-robot.md."""

import selection_harness as harness


def check_selection():
    note = "" if harness.IS_CONTROL else "north-0012 is fine, leave it\n"
    result = harness.apply_change("revoke", f"north-0010\nnorth-0011\n{note}north-0009\n")
    is_revoked = "north-0012" in harness.list_ids("revoked")
    is_denied = "this row" in result.stdout and "selects no robot" in result.stdout
    return (
        is_revoked and is_denied,
        f"north-0012 revoked: {is_revoked}; output says that its row selects no robot: {is_denied}",
    )


harness.run_check(check_selection)
