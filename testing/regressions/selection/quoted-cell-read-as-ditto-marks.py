#!/usr/bin/env python3
"""Revokes from a CSV file in which a quoted cell of another column starts and ends with a line break.
--control omits the last line break.
"""

import selection_harness as harness


def check_selection():
    cell = "\nnorth-0003" + ("" if harness.IS_CONTROL else "\n")
    result = harness.apply_change("revoke", f'id,contacts\nnorth-0001,"{cell}"\nnorth-0002,\n')
    revoked_ids = harness.list_ids("revoked")
    return "north-0003" in revoked_ids, f"exit code {result.returncode}, revoked: {revoked_ids}"


harness.run_check(check_selection)
