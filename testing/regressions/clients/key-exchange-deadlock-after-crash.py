#!/usr/bin/env -S python3 -B
"""Kills amr-2 before it stores a pair key, and loses its first ciphertext.

The control loses none.
"""

import re
import time

from client_fixture import drop_packets, poll_until, run_command, run_reproduction, wait_until

PORT = 7900
# A session datagram (0x01 0x01) of this size holds a ciphertext of 768 bytes.
FIRST_CIPHERTEXT = f"udp sport {PORT} udp length > 780 @th,64,16 0x0101 numgen inc mod 1000000 0"


def reproduce_bug(cluster):
    observer, peer = (
        cluster.start_agent("amr-1"),
        cluster.start_agent("amr-2", f"--listen=127.0.0.1:{PORT}"),
    )
    # Learning the gateways stores the pair keys too. Afterwards they are stored every 30 s.
    poll_until((peer.directory / "state/sites.toml").exists, 30)
    time.sleep(1)
    wait_until(lambda: observer.has_full_speed(["amr-2"]), "the first key exchange")
    peer.kill_process()
    time.sleep(8)
    if not cluster.is_control:
        drop_packets(FIRST_CIPHERTEXT)
    peer.start_process()
    peer.wait_for_lease()
    started_at = time.monotonic()
    is_trusted = poll_until(lambda: observer.has_full_speed(["amr-2"]), 40, 0.1)
    lost_count = sum(map(int, re.findall(r"packets (\d+)", run_command("nft", "list ruleset"))))
    verdict = (
        "trusted"
        if is_trusted
        else f"untrusted ({observer.check_surroundings(['amr-2'])['untrusted']})"
    )
    return (
        not is_trusted,
        f"amr-2 is {verdict} {time.monotonic() - started_at:.1f} s after its new lease; lost "
        f"datagrams: {lost_count}",
    )


run_reproduction(reproduce_bug)
