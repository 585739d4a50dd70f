#!/usr/bin/env python3
"""Revokes and reinstates from a CSV file whose quoted note has a comma, a line break and numbers.
--control has a space in place of the line break.
"""

import selection_harness as harness


def check_selection():
    separator = " " if harness.IS_CONTROL else "\n"
    text = f'id,notes\nnorth-0001,"hit rack 7, then{separator}stopped at dock 2"\nnorth-0002,ok\n'
    exit_codes = [harness.apply_change("revoke", text).returncode]
    assert harness.list_ids("revoked") == ["north-0001", "north-0002"]
    exit_codes.append(harness.apply_change("reinstate", text).returncode)
    revoked_ids = harness.list_ids("revoked")
    return (
        any(exit_codes) or bool(revoked_ids),
        f"exit codes of revoke and reinstate: {exit_codes}, still revoked: {revoked_ids}",
    )


harness.run_check(check_selection)
