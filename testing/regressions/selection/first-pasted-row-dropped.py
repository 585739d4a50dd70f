#!/usr/bin/env python3
"""See first-pasted-row-dropped.md."""

import selection_harness as harness


def check_selection():
    harness.import_csv(
        "id,site,zones,key_hash\n"
        + "".join(
            f"{name},north,zone-0,{index + 10:064x}\n"
            for index, name in enumerate(["atlas", "boreas"])
        ),
        check=True,
    )
    first_id = "atlas" if harness.IS_CONTROL else "Atlas"
    return harness.check_revocation(
        f"{first_id}\tstolen\nboreas\tstolen\nnorth-0001\tstolen\n",
        ["atlas", "boreas", "north-0001"],
    )


harness.run_check(check_selection)
