#!/usr/bin/env python3
"""Publishes gateway 1 instead of gateway 0, which keeps running for the documented minute.
--control publishes both.
"""

import time

from reports_harness import (
    IS_CONTROL,
    Gateway,
    measure_silent_counts,
    publish_gateways,
    run_scenario,
    start_agents,
    wait_until,
)


def check_scenario(replicas):
    old_gateway, new_gateway = Gateway(0), Gateway(1)
    publish_gateways(old_gateway.address)
    agents = start_agents(6)
    for gateway in old_gateway, new_gateway:
        assert wait_until(lambda: gateway.count_modes() == {"normal": len(agents)}, 60), (
            "a robot is not reported as normal"
        )
    time.sleep(30)
    publish_gateways(*([old_gateway.address] if IS_CONTROL else []), new_gateway.address)
    silent_counts = measure_silent_counts(
        agents, {"old gateway": old_gateway.count_modes, "new gateway": new_gateway.count_modes}
    )
    return any(
        silent_counts.values()
    ), f"of {len(agents)} running robots with leases, reported as silent: {silent_counts}"


run_scenario(check_scenario)
