#!/usr/bin/env -S python3 -B
"""Changes the conservative speed repeatedly while no gateway answers.

In the control, all answer.
"""

import itertools
import re
import time

from client_fixture import drop_packets, poll_until, replace_file, run_reproduction


def reproduce_bug(cluster):
    agent = cluster.start_agent("amr-1")
    poll_until((agent.directory / "state/sites.toml").exists, 30)
    if not cluster.is_control:
        for address in itertools.chain(*cluster.gateways.values()):
            drop_packets(f"udp dport {address.rpartition(':')[2]}")
    config_text = re.split(r"(?m)^\[robot\]", agent.config_file.read_text())[0]
    delays_s, deadline = [], time.monotonic() + 20
    while time.monotonic() < deadline:
        speed = round(0.1 + len(delays_s) % 100 / 1000, 3)
        replace_file(agent.config_file, f"{config_text}[robot]\nconservative_speed_m_s = {speed}\n")
        changed_at = time.monotonic()
        poll_until(
            lambda: agent.send_request("get_motion")["greeting"]["conservative_speed_m_s"] == speed,
            20,
        )
        delays_s.append(time.monotonic() - changed_at)
    late_count = sum(delay_s > 1.2 for delay_s in delays_s)
    return (
        late_count > 0,
        f"{late_count} of {len(delays_s)} reloads took over 1.2 s, and the slowest "
        f"{max(delays_s):.1f} s",
    )


run_reproduction(reproduce_bug)
