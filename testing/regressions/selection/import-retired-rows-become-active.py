#!/usr/bin/env python3
"""See import-retired-rows-become-active.md."""

import selection_harness as harness


def check_selection():
    column = "status" if harness.IS_CONTROL else "Robot Status"
    result = harness.import_csv(
        f"Robot ID,site,zones,key_hash,{column}\namr-1,north,zone-0,{'a' * 64},retired\n"
    )
    is_active = "amr-1" in harness.list_ids("active")
    return is_active, f"exit code {result.returncode}, retired row is active: {is_active}"


harness.run_check(check_selection)
