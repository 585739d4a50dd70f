#!/usr/bin/env python3
"""See chat-message-drops-numeric-ids.md."""

import selection_harness as harness


def check_selection():
    ids = ["101", "102", "103", "104"]
    harness.import_csv(
        "id,site,zones,key_hash\n" + "".join(f"{name},north,zone-0,{name:a>64}\n" for name in ids),
        check=True,
    )
    greeting = "" if harness.IS_CONTROL else "Hi, please revoke these\n"
    return harness.check_revocation(greeting + "101, 102\n103, 104\n", ids)


harness.run_check(check_selection)
