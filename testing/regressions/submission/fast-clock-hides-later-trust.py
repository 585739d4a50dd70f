#!/usr/bin/env python3
"""Resends a retirement that was signed on a clock 2 minutes fast, after the ID got a new robot.

--control signs it on a correct clock.
"""

import os
import subprocess
from pathlib import Path

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    create_preview,
    enrol_robot,
    get_status,
    list_pending,
    processes,
    run_qlease,
    run_scenario,
    start_console,
    submit_preview,
)

OFFSET_S = 0 if IS_CONTROL else 120
CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"


def save_retirement() -> None:
    """Makes eva's console sign a retirement of amr-1 while it reaches no replica."""
    Path("offset").write_bytes(OFFSET_S.to_bytes(8, "little"))
    os.environ["CLOCK_OFFSET_FILE"] = str(Path("offset").resolve())
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE_FILE], check=True)
    proxy = Proxy()
    os.environ["LD_PRELOAD"] = str(Path("clock.so").resolve())
    start_console("eva/proxy.toml")
    del os.environ["LD_PRELOAD"]
    operation_id = create_preview("retire")
    proxy.set_connected(False)
    submit_preview(operation_id)
    processes[-1].kill()
    assert len(list_pending("eva/direct.toml")) == 1, "expected one saved decision"


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    add_operator("eva")
    save_retirement()
    run_qlease("robot retire amr-1 --reason scrapped --yes --timeout 60")
    run_qlease("robot release amr-1 --reason replacement --yes --timeout 60")
    enrol_robot("amr-1")
    result = run_qlease("decision resend --timeout 60", "eva/direct.toml", check=False)
    status = get_status()
    return (
        status != "active",
        f"resend without --yes exited with {result.returncode}; the new robot is {status}",
    )


run_scenario(check_scenario)
