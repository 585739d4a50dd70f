#!/usr/bin/env python3
"""The link fails after `decision resend` has finished a mistyped revocation, and before another.

The command's question makes that order deterministic. The control keeps the link up.
"""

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
    save_revocation,
)


def resend_through_proxy() -> int:
    proxy = Proxy()
    keyboard_fd, terminal_fd = pty.openpty()
    process = subprocess.Popen(
        [QLEASE, "decision", "resend", "--config=admin/proxy.toml", "--timeout=15"],
        stdin=terminal_fd,
        stderr=subprocess.PIPE,
    )
    processes.append(process)
    assert process.stderr
    output = b""
    while b"[y/N]" not in output:
        chunk = os.read(process.stderr.fileno(), 4096)
        assert chunk, f"the resend asked no question: {output!r}"
        output += chunk
    proxy.set_connected(IS_CONTROL)
    os.write(keyboard_fd, b"y\n")
    print(process.communicate(timeout=100)[1].decode())
    return process.returncode


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    enrol_robot("amr-2")
    save_revocation(robot_id="arm-2")
    save_revocation(robot_id="amr-1")
    run_qlease("robot admit amr-1 --to-zone lift --yes --timeout 60")
    exit_codes = [resend_through_proxy()]
    while exit_codes[-1] == 4:
        assert len(exit_codes) < 5, f"the exit codes are {exit_codes}"
        exit_codes.append(run_qlease("decision resend --yes --timeout 60", check=False).returncode)
    return exit_codes[-1] == 0, f"the exit codes are {exit_codes}; amr-2 is {get_status('amr-2')}"


run_scenario(check_scenario)
