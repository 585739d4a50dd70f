#!/usr/bin/env python3
"""Imports a cluster's own export, in which a label has a Greek question mark.

--control uses the ASCII question mark.
"""

import subprocess
from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    character = "?" if IS_CONTROL else "\N{GREEK QUESTION MARK}"
    run_qlease(f"robot label amr-1 --set note=spare{character}yes --yes")
    Path("export.csv").write_text(run_qlease("robot export").stdout)
    result = run_qlease("robot import export.csv --yes", check=False)
    assert "Rows:" in result.stdout, result.stderr
    return "1 unchanged" not in result.stdout, f"the import exited with {result.returncode}"


run_scenario(check_scenario)
