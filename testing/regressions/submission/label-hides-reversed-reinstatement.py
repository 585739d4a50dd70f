#!/usr/bin/env python3
"""Resends a revocation from a clock 10 minutes fast, after a reinstatement and a label change.

--control omits the label change.
"""

import os
import subprocess
from pathlib import Path

from submission_harness import (
    IS_CONTROL,
    add_operator,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
)

CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"
OFFSET_S = 600


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    add_operator("eva")
    Path("offset").write_bytes(OFFSET_S.to_bytes(8, "little"))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE_FILE], check=True)
    os.environ.update(LD_PRELOAD=str(Path("clock.so").resolve()), CLOCK_OFFSET_FILE="offset")
    save_revocation("eva/offline.toml")
    del os.environ["LD_PRELOAD"]
    run_qlease("robot revoke amr-1 --reason incident --yes --timeout 60")
    run_qlease("robot reinstate amr-1 --reason inspected --yes --timeout 60")
    if not IS_CONTROL:
        run_qlease("robot label amr-1 --set firmware=2 --yes --timeout 60")
    result = run_qlease("decision resend --timeout 60", "eva/direct.toml", check=False)
    is_named, status = "`reinstate` to amr-1" in result.stderr, get_status()
    return (
        status == "revoked" and not is_named,
        f"resend exited with {result.returncode}; amr-1 is {status}; is_named is {is_named}",
    )


run_scenario(check_scenario)
