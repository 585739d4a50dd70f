#!/usr/bin/env python3
"""Publishes a second gateway that operator.toml does not list. --control lists both."""

import time

from reports_harness import (
    IS_CONTROL,
    Gateway,
    configure_gateways,
    count_console_modes,
    measure_silent_counts,
    publish_gateways,
    run_scenario,
    start_agents,
    start_console,
    wait_until,
)


def check_scenario(replicas):
    gateways = [Gateway(0), Gateway(1)]
    addresses = [gateway.address for gateway in gateways]
    publish_gateways(*addresses)
    configure_gateways(north=addresses if IS_CONTROL else addresses[:1])
    agents = start_agents(12)
    assert wait_until(lambda: gateways[0].count_modes() == {"normal": len(agents)}, 60), (
        "a robot is not reported as normal"
    )
    start_console()
    time.sleep(10)
    silent_count = measure_silent_counts(agents, {"console": count_console_modes}, 40)["console"]
    return (
        silent_count > 0,
        f"the console calls {silent_count} of {len(agents)} running robots silent; the listed "
        f"gateway counts {gateways[0].count_modes()}",
    )


run_scenario(check_scenario)
