#!/usr/bin/env -S python3 -B
"""A lift without zones challenges an admitted robot repeatedly. In the control, it challenges none."""

import ctypes
import json
import time

from client_fixture import LibraryClient, poll_until, run_reproduction, wait_until


def try_challenge(client):
    challenge, nonce = ctypes.c_void_p(), ctypes.create_string_buffer(32)
    status = client.library.qlease_challenge_robot(
        client.handle, b"amr-1", b"zone-0", ctypes.byref(challenge), nonce
    )
    client.library.qlease_free_challenge(challenge)
    return status == 0


def find_slowdown(cluster):
    explanation = json.loads(cluster.run_qlease("robot", "explain", "lift-1", "--output=json"))
    findings = explanation["findings"]
    return next((item["message"] for item in findings if item["code"] == "limited"), None)


def reproduce_bug(cluster):
    cluster.start_agent("amr-1")
    lift = cluster.start_agent("lift-1")
    cluster.run_qlease("robot", "remove-zones", "lift-1", "--from-zone=zone-0", "--yes")
    wait_until(lambda: lift.send_request("get_status").get("zones") == [], "a grant without zones")
    client = LibraryClient(lift)
    for _ in range(0 if cluster.is_control else 3):
        wait_until(lambda: try_challenge(client), "a challenge")
        time.sleep(1.5)
    message = poll_until(lambda: find_slowdown(cluster), 12, 0.5)
    return message, f"`robot explain lift-1` says: {message or 'nothing about a slowdown'}"


run_reproduction(reproduce_bug)
