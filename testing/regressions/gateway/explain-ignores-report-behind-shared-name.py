#!/usr/bin/env -S python3 -B
"""Explains a slowed robot while one of the two addresses of its gateways' name has no gateway.

The control configures the same two addresses without the name.
"""

import json
from pathlib import Path
from typing import Any

from gateway_harness import Cluster, run_reproduction, wait_until


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site(gateway_count=1)
    (agent,) = cluster.start_agents(1)
    with Path("hosts").open("a") as hosts:
        hosts.write("127.0.0.1 gateways.test\n127.0.0.77 gateways.test\n")
    addresses = ["127.0.0.1:7500", "127.0.0.77:7500"] if is_control else ["gateways.test:7500"]
    with Path("admin/operator.toml").open("a") as config:
        config.write(f"[gateways]\nnorth = {json.dumps(addresses)}\n")
    explanation: dict[str, Any] = {}

    def has_slowdown_report() -> bool:
        agent.get_limit_reason(zone="aisle")
        output = cluster.run_command("robot", "explain", "amr-0", "--output=json", "--timeout", 40)
        explanation.update(json.loads(output))
        report = explanation["report"]
        return "zone_not_admitted" in json.dumps(report) and report["age_ms"] < 10_000

    wait_until(has_slowdown_report, "the robot reports its limit")
    findings = explanation["findings"]
    return (
        all(finding["code"] != "limited" for finding in findings),
        f"the report has zone_not_admitted, and the findings are {findings}",
    )


run_reproduction(reproduce_bug)
