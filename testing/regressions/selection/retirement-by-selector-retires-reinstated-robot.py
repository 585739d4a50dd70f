#!/usr/bin/env python3
"""See retirement-by-selector-retires-reinstated-robot.md."""

import selection_harness as harness


def check_selection():
    harness.apply_change("revoke", "north-0001").check_returncode()
    with harness.start_console():
        preview = harness.post_json(
            "/operations", {"selector": {"status": "revoked"}, "change": {"action": "retire"}}
        )
        if not harness.IS_CONTROL:
            harness.apply_change("reinstate", "north-0001").check_returncode()
        was_active = "north-0001" in harness.list_ids("active")
        harness.post_json(f"/operations/{preview['id']}/submit", {"reason": "test"})
    is_active = "north-0001" in harness.list_ids("active")
    return (
        was_active and not is_active,
        f"active before the submission: {was_active}, retired: {harness.list_ids('retired')}",
    )


harness.run_check(check_selection)
