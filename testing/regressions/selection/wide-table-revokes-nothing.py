#!/usr/bin/env python3
"""Revokes from a CSV file with a column `id` and 1,022 empty columns. --control has 254."""

import selection_harness as harness


def check_selection():
    empty_cells = "," * (254 if harness.IS_CONTROL else 1022)
    rows = ("id,site", "north-0001,north", "north-0002,north")
    result = harness.apply_change("revoke", "".join(f"{row}{empty_cells}\n" for row in rows))
    revoked_ids = harness.list_ids("revoked")
    return (
        revoked_ids != ["north-0001", "north-0002"],
        f"exit code {result.returncode}, revoked: {revoked_ids}",
    )


harness.run_check(check_selection)
