#!/usr/bin/env python3
"""Resends a revocation of one of 4,000 imported robots, with 1 Mbit/s from each replica.

No decision follows the import. --control does not limit the rate.
"""

import contextlib
import secrets
import socket
import subprocess
import time
from pathlib import Path

from submission_harness import (
    IS_CONTROL,
    Proxy,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
)

RATE_BYTES_S = 125_000


class RateLimitedProxy(Proxy):
    """Limits each connection separately, as packet loss on a long link does."""

    def forward_bytes(
        self, source: socket.socket, destination: socket.socket, index: int, is_response: bool
    ) -> None:
        send_time = 0.0
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(8192):
                # The burst of 0.2 s compensates for scheduling delays.
                send_time = max(send_time, time.monotonic() - 0.2) + len(data) / RATE_BYTES_S
                time.sleep(max(0.0, send_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    rows = [f"amr-{index:05},north,dock,{secrets.token_hex(32)}\n" for index in range(4000)]
    Path("robots.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
    run_qlease("robot import robots.csv --yes --timeout 60")
    (Proxy if IS_CONTROL else RateLimitedProxy)()
    # If another read of the resend times out, the client falls back to a longer timeout.
    for index in range(4):
        robot_id = f"amr-{index:05}"
        save_revocation(robot_id=robot_id)
        result = run_qlease("decision resend --timeout 60", "admin/proxy.toml", check=False)
        if result.returncode != 0:
            status = get_status(robot_id)
            return True, f"resend exited with {result.returncode}; {robot_id} is {status}"
    return False, "each resend was acknowledged"


run_scenario(check_scenario)
