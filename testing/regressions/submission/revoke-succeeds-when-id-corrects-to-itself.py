#!/usr/bin/env python3
"""Enrols a robot between two reads of a revocation that then fails, because the link is cut.

--control enrols the robot before the revocation starts.
"""

import contextlib
import socket
import subprocess
import threading

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    enrol_robot,
    get_status,
    run_scenario,
    start_qlease,
)

# A connection's request after the handshake and the read of the given IDs: the search for spellings.
SEARCH_REQUEST_INDEX = 2
ATTEMPT_COUNT = 3


class HoldingProxy(Proxy):
    """Holds the search until `is_released`, and drops every request that arrives after that."""

    def reset_link(self):
        self.has_response = {}
        self.is_holding, self.is_released = threading.Event(), threading.Event()

    def forward_bytes(self, source, destination, _, is_response):
        request_index = 0
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if is_response:
                    self.has_response[destination] = True
                elif self.is_released.is_set():
                    continue
                else:
                    request_index += self.has_response.pop(source, False)
                    if request_index >= SEARCH_REQUEST_INDEX:
                        self.is_holding.set()
                        self.is_released.wait()
                destination.sendall(data)


def check_scenario(_):
    add_operator("eva")
    proxy = HoldingProxy()
    for index in range(ATTEMPT_COUNT):
        robot_id = f"new-{index}"
        proxy.reset_link()
        if IS_CONTROL:
            enrol_robot(robot_id)
            proxy.is_released.set()
        revocation = start_qlease(
            f"robot revoke {robot_id} --reason stolen --yes --timeout 3",
            "eva/proxy.toml",
            subprocess.PIPE,
        )
        if not IS_CONTROL:
            proxy.is_holding.wait(5)
            enrol_robot(robot_id)
            proxy.is_released.set()
        print(revocation.stderr.read())
        exit_code, status = revocation.wait(), get_status(robot_id)
        if has_bug := exit_code == 0 and status == "active":
            break
    return has_bug, f"revoke exited with {exit_code}; {robot_id} is {status}"


run_scenario(check_scenario)
