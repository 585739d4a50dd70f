#!/usr/bin/env python3
"""Counts the bytes of the resend of one revocation, after eight label changes of 2,000 robots.

The label changes are signed an hour earlier. --control makes only one.
"""

import contextlib
import os
import secrets
import socket
import subprocess
from pathlib import Path

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    run_qlease,
    run_scenario,
    save_revocation,
)

CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"
OFFSET_S = -3600
ROBOT_COUNT, CHANGE_COUNT = 2000, 8
# Each label change takes about 0.4 MB.
BYTE_COUNT_MAX = 2_500_000


class CountingProxy(Proxy):
    byte_count = 0

    def forward_bytes(
        self, source: socket.socket, destination: socket.socket, index: int, is_response: bool
    ) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.byte_count += len(data) * is_response
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    add_operator("eva")
    rows = [
        f"amr-{index:05},north,dock,{secrets.token_hex(32)},model=carrier;serial_number={index}\n"
        for index in range(ROBOT_COUNT)
    ]
    Path("robots.csv").write_text("id,site,zones,key_hash,labels\n" + "".join(rows))
    Path("offset").write_bytes(OFFSET_S.to_bytes(8, "little", signed=True))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE_FILE], check=True)
    os.environ.update(LD_PRELOAD=str(Path("clock.so").resolve()), CLOCK_OFFSET_FILE="offset")
    run_qlease("robot import robots.csv --yes --timeout 60")
    for index in range(1 if IS_CONTROL else CHANGE_COUNT):
        run_qlease(f"robot label --site north --set firmware={index} --yes --timeout 60")
    del os.environ["LD_PRELOAD"]
    save_revocation("eva/offline.toml", "amr-00001")
    proxy = CountingProxy()
    run_qlease("decision resend --timeout 60", "eva/proxy.toml")
    return proxy.byte_count > BYTE_COUNT_MAX, f"the resend received {proxy.byte_count} bytes"


run_scenario(check_scenario)
