#!/usr/bin/env -S python3 -B
"""Makes one check for each of two sensors in every cycle. Only the second sees a robot, without ID.

The control omits the first check.
"""

import math
import time

from client_fixture import Cluster, run_reproduction

SAMPLE_COUNT = 150


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    import qlease

    agent = cluster.start_agent("amr-1")
    client = qlease.Client(str(agent.socket_path))
    reported_count = 0
    for _ in range(SAMPLE_COUNT):
        if not cluster.is_control:
            client.check_surroundings("zone-0", [])
        assert client.check_surroundings("zone-0", [None]).speed_limit_m_s < math.inf
        time.sleep(0.11)
        reason = agent.send_request("get_status").get("limit_reason")
        reported_count += reason == "unidentified_neighbour"
    return (
        reported_count < SAMPLE_COUNT / 3,
        f"the agent reported the limit after {reported_count} of {SAMPLE_COUNT} limited cycles",
    )


run_reproduction(reproduce_bug)
