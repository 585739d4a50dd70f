#!/usr/bin/env python3
# expected-failure
"""Sends plain HTTP to a gateway's monitoring port. --control sends it to the status port."""

import socket

from reports_harness import IS_CONTROL, Gateway, run_scenario


def check_scenario(_replicas: object) -> tuple[bool, str]:
    gateway = Gateway(0)
    host, port = (gateway.address if IS_CONTROL else gateway.monitoring_address).split(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        response = connection.recv(12)
    return response.startswith(b"HTTP/"), f"port {port} answered {response!r}"


run_scenario(check_scenario)
