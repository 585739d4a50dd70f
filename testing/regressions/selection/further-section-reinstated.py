#!/usr/bin/env python3
"""See further-section-reinstated.md."""

import selection_harness as harness


def check_selection():
    harness.run_qlease(
        "robot", "revoke", "--site", "north", "--reason", "test", "--yes", check=True
    )
    texts = {
        "north-0002": "north-0001\nKeep revoked (aisle 3):\nnorth-0002\n",
        "north-0004": "north-0003\nKeep\nnorth-0004\n",
        "north-0006": "north-0005\nkeep,north-0006\n",
    }
    for text in texts.values():
        harness.apply_change("reinstate", text.splitlines()[0] if harness.IS_CONTROL else text)
    active_ids = sorted(set(texts) & set(harness.list_ids("active")))
    return bool(active_ids), f"reinstated although marked to stay revoked: {active_ids}"


harness.run_check(check_selection)
