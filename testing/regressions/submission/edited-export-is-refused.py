#!/usr/bin/env python3
"""Adds a column to a full export, and passes the file to `--ids-from` and `robot import`.

--control omits the key rotation, so the export has no row for a retired key.
"""

import subprocess
from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    if not IS_CONTROL:
        run_qlease(f"robot rotate-key amr-1 --key-hash {'ab' * 32} --reason age --yes --timeout 60")
    header, *rows = run_qlease("robot export --timeout 60").stdout.splitlines()
    lines = [f"{header},checked", *(f"{row},yes" for row in rows)]
    Path("edited.csv").write_text("\n".join(lines) + "\n")
    exit_codes = [
        run_qlease(f"robot {command} --yes --timeout 60", check=False).returncode
        for command in ("import edited.csv", "label --ids-from edited.csv --set model=x2")
    ]
    return any(exit_codes), f"import and label exited with {exit_codes}, expected [0, 0]"


run_scenario(check_scenario)
