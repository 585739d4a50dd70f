#!/usr/bin/env -S python3 -B
"""Slows a robot with a malformed neighbour message.

The control does so with an unidentified neighbour.
"""

import re
import urllib.request

import tomllib
from client_fixture import (
    CONSERVATIVE_SPEED_M_S,
    Ros2Robot,
    poll_until,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster):
    address = tomllib.loads((cluster.directory / "cluster/gateway-0-0/config.toml").read_text())[
        "monitoring_address"
    ]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def count_robots(mode):
        metrics = opener.open(f"http://{address}/metrics", timeout=10).read().decode()
        return sum(
            map(
                int,
                re.findall(
                    rf'^qlease_gateway_robots{{.*mode="{mode}".*}} (\d+)', metrics, re.MULTILINE
                ),
            )
        )

    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0", "--neighbour-input=neighbours")
    robot.repeat_string("neighbours", b'{"neighbours":[]}')
    robot.wait_for_full_speed()
    # The site also has two simulated robots.
    wait_until(lambda: count_robots("normal") == 3, "three robots in normal mode", interval_s=0.5)
    robot.repeated_content = b'{"neighbours":[null]}' if cluster.is_control else b'{"neighbors":[]}'
    wait_until(lambda: robot.read_speed_limit() == CONSERVATIVE_SPEED_M_S, "the conservative speed")
    is_reported = poll_until(lambda: count_robots("normal") < 3, 30, 0.5)
    counts = f"normal={count_robots('normal')} conservative={count_robots('conservative')}"
    return (
        not is_reported,
        f"with one of three robots limited to {robot.read_speed_limit()} m/s, the gateway exports "
        f"{counts}",
    )


run_reproduction(reproduce_bug)
