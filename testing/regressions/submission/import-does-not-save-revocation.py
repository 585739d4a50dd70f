#!/usr/bin/env python3
"""The link fails while `robot import --update` asks to revoke one robot and to label another.

The control's file only revokes.
"""

import csv
import os
import pty
import subprocess

from submission_harness import (
    IS_CONTROL,
    QLEASE,
    Proxy,
    enrol_robot,
    get_status,
    processes,
    run_qlease,
    run_scenario,
    wait_for_line,
)


def write_inventory() -> None:
    rows = list(csv.DictReader(run_qlease("robot export --timeout 60").stdout.splitlines()))
    rows[0]["status"] = "revoked"
    if not IS_CONTROL:
        rows[1]["labels"] = "firmware=2.2"
    with open("edited.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    enrol_robot("amr-2")
    write_inventory()
    proxy = Proxy()
    keyboard_fd, terminal_fd = pty.openpty()
    process = subprocess.Popen(
        [QLEASE, "robot", "import", "edited.csv", "--update", "--config=admin/proxy.toml"],
        env={**os.environ, "QLEASE_TIMEOUT": "20"},
        stdin=terminal_fd,
        stderr=subprocess.PIPE,
        text=True,
    )
    processes.append(process)
    assert wait_for_line(process, "to update"), "the import showed no preview"
    proxy.set_connected(False)
    os.write(keyboard_fd, b"y\n")
    print(process.communicate(timeout=100)[1])
    resend_code = run_qlease("decision resend --timeout 60", check=False).returncode
    status = get_status()
    return (
        process.returncode in (4, 5) and resend_code == 0 and status == "active",
        f"import exited with {process.returncode}, resend with {resend_code}; amr-1 is {status}",
    )


run_scenario(check_scenario)
