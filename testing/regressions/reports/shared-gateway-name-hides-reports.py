#!/usr/bin/env python3
"""Publishes one host name that resolves to both gateways. --control gives each gateway its own
name.
"""

import os
import subprocess
import time
from pathlib import Path

from reports_harness import (
    IS_CONTROL,
    Gateway,
    configure_gateways,
    count_console_modes,
    measure_silent_counts,
    mount_points,
    publish_gateways,
    run_scenario,
    start_agents,
    start_console,
)


def check_scenario(replicas):
    # The bind mount exists only in this script's mount namespace.
    Path("hosts").write_text(
        "127.0.0.1 north-0.test north.test\n127.0.0.2 north-1.test north.test\n"
    )
    subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)
    mount_points.append("/etc/hosts")
    os.environ["RESOLV_MULTI"] = "on"
    gateways = [Gateway(0), Gateway(1)]
    addresses = ["north-0.test:7500", "north-1.test:7500"] if IS_CONTROL else ["north.test:7500"]
    if publish_gateways(*addresses, check=IS_CONTROL).returncode != 0:
        publish_gateways(*[gateway.address for gateway in gateways])
        return False, "set-gateways refuses a name with two addresses"
    configure_gateways(north=addresses)
    agents = start_agents(12)
    start_console()
    time.sleep(15)
    readers = {
        "gateway 0": gateways[0].count_modes,
        "gateway 1": gateways[1].count_modes,
        "console": count_console_modes,
    }
    silent_counts = measure_silent_counts(agents, readers, 40)
    return any(
        silent_counts.values()
    ), f"of {len(agents)} running robots with leases, reported as silent: {silent_counts}"


run_scenario(check_scenario)
