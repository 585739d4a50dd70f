#!/usr/bin/env python3

"""Deletes the column `key_hash` of a full export, and passes the file to `--ids-from`.

--control omits the key rotation, so the export has no row for a retired key.
"""

import csv
import subprocess

from submission_harness import IS_CONTROL, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    if not IS_CONTROL:
        run_qlease(f"robot rotate-key amr-1 --key-hash {'ab' * 32} --reason age --yes --timeout 60")
    rows = csv.DictReader(run_qlease("robot export --timeout 60").stdout.splitlines())
    with open("edited.csv", "w") as file:
        writer = csv.DictWriter(file, ["id", "site", "status"], extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)
    result = run_qlease(
        "robot label --ids-from edited.csv --set model=x2 --yes --timeout 60", check=False
    )
    print(result.stderr)
    return result.returncode != 0, f"label exited with {result.returncode}, expected 0"


run_scenario(check_scenario)
