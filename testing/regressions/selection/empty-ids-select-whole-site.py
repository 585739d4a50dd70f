#!/usr/bin/env python3
"""See empty-ids-select-whole-site.md."""

import selection_harness as harness


def check_selection():
    ids = ["north-0001"] if harness.IS_CONTROL else []
    with harness.start_console():
        preview = harness.post_json(
            "/operations",
            {"selector": {"ids": ids, "site": "north"}, "change": {"action": "revoke"}},
        )
        if "id" in preview:
            harness.post_json(f"/operations/{preview['id']}/submit", {"reason": "test"})
    revoked_count = len(harness.list_ids("revoked"))
    return revoked_count > len(ids), f"{len(ids)} IDs revoked {revoked_count} robots"


harness.run_check(check_selection)
