#!/usr/bin/env -S python3 -B
"""Reads the contacts of a site of 10,000 robots at 0.5 Mbit/s. The control has 4 Mbit/s."""

import json

from gateway_harness import Cluster, run_reproduction, run_shell

ATTEMPT_COUNT_MAX = 3


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site()
    cluster.import_robots(10_000)
    with open("admin/operator.toml", "a") as config:
        config.write('[gateways]\nnorth = ["127.0.0.1:7500", "127.0.0.1:7501"]\n')
    for command in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {4000 if is_control else 500}kbit",
        "qdisc add dev lo parent 1:1 bfifo limit 64000",
        "filter add dev lo parent 1: protocol ip u32 match ip sport 7500 0xfffe flowid 1:1",
    ):
        run_shell(f"tc {command}")
    # A stall of the machine can end one attempt. The bug ends all.
    for _ in range(ATTEMPT_COUNT_MAX):
        options = ("--contacts", "--output=json", "--timeout=60")
        output = cluster.run_command("robot", "explain", "robot-0", *options)
        exposure = json.loads(output)["exposure"]
        warnings = str(exposure["warnings"])
        if len(exposure["uncovered_robots"]) >= 10_000 and "holds are missing" not in warnings:
            return False, "both gateways answered"
    return True, warnings


run_reproduction(reproduce_bug)
