#!/usr/bin/env python3
"""See import-calls-differing-revoked-row-unchanged.md."""

import selection_harness as harness


def check_selection():
    header, row = "id,site,zones,key_hash,status\n", f"amr-1,north,zone-0,{'a' * 64},revoked\n"
    harness.import_csv(header + row, check=True)
    key_hash = ("a" if harness.IS_CONTROL else "b") * 64
    result = harness.import_csv(header + row.replace("a" * 64, key_hash), "--update")
    is_stored = key_hash in harness.run_qlease("robot", "export", check=True).stdout
    is_reported = result.returncode != 0 or "amr-1" in result.stdout
    return (
        not is_stored and not is_reported,
        f"row's key stored: {is_stored}, row reported: {is_reported}",
    )


harness.run_check(check_selection)
