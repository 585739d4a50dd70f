#!/usr/bin/env python3
"""Pauses one of two gateways behind one host name, and reads the robots' modes in the console.

--control gives each gateway its own name.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from reports_harness import (
    IS_CONTROL,
    Gateway,
    call_api,
    configure_gateways,
    count_console_modes,
    mount_points,
    publish_gateways,
    run_scenario,
    start_agents,
    start_console,
    wait_until,
)

POLL_COUNT = 8
# A stall of the host can fail a single poll, and can shorten one attempt.
FAILED_POLL_COUNT_MIN = 3
ATTEMPT_COUNT_MAX = 2


def count_failed_polls() -> int:
    is_failed_by_time: dict[int, bool] = {}
    while len(is_failed_by_time) < POLL_COUNT:
        status, overview = call_api("/overview")
        assert status == 200, overview
        modes = next(site["modes"] for site in overview["sites"] if site["name"] == "north")
        is_failed_by_time[overview["time_ms"]] = modes["unknown"] > 0
        time.sleep(0.2)
    return sum(is_failed_by_time.values())


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    # The bind mount exists only in this script's mount namespace.
    Path("hosts").write_text(
        "127.0.0.1 north-0.test north.test\n127.0.0.2 north-1.test north.test\n"
    )
    subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)
    mount_points.append("/etc/hosts")
    os.environ["RESOLV_MULTI"] = "on"
    gateways = [Gateway(0), Gateway(1)]
    # The gateway that keeps running has every report.
    publish_gateways(gateways[0].address)
    configure_gateways(
        north=["north-0.test:7500", "north-1.test:7500"] if IS_CONTROL else ["north.test:7500"]
    )
    start_agents(2)
    start_console()
    for _ in range(ATTEMPT_COUNT_MAX):
        assert wait_until(lambda: count_console_modes() == {"normal": 2}), count_console_modes()
        gateways[1].process.send_signal(signal.SIGSTOP)
        try:
            failed_count = count_failed_polls()
        finally:
            gateways[1].process.send_signal(signal.SIGCONT)
        if failed_count >= FAILED_POLL_COUNT_MIN:
            break
        time.sleep(5)
    return (
        failed_count >= FAILED_POLL_COUNT_MIN,
        f"modes were unknown in {failed_count} of {POLL_COUNT} polls",
    )


run_scenario(check_scenario)
