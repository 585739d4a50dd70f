#!/usr/bin/env python3
"""See ditto-marks-drop-rows.md."""

import selection_harness as harness


def check_selection():
    mark = "same" if harness.IS_CONTROL else '"'
    ids = [f"north-000{number}" for number in range(1, 6)]
    rows = [f"{mark if index else 'lidar'}\t{robot_id}\n" for index, robot_id in enumerate(ids)]
    return harness.check_revocation("fault\tid\n" + "".join(rows), ids)


harness.run_check(check_selection)
