#!/usr/bin/env python3
"""Resumes a replica that missed 80 decisions and a gateway's restart. The control omits that."""

import signal
import time
from pathlib import Path

from gateway_harness import Cluster, SetupError, run_reproduction, wait_for_readiness


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site(gateway_count=1)
    cluster.import_robots(80)
    cluster.replicas[6].send_signal(signal.SIGSTOP)
    changes = []
    for index in range(80):
        changes.append(
            cluster.start_change("robot", "admit", f"robot-{index}", "--to-zone", "aisle")
        )
        time.sleep(0.3)
    if any(change.wait() for change in changes):
        raise SetupError(f"a change failed: {Path('changes.log').read_text()[-600:]}")
    if not is_control:
        cluster.stop_process(cluster.gateways[0])
        cluster.start_gateway(0)
    log_offset = len(Path("gateway-0.log").read_text())
    cluster.replicas[6].send_signal(signal.SIGCONT)
    wait_for_readiness(7416)
    time.sleep(2)
    suspension_count = Path("gateway-0.log").read_text().count("is suspended", log_offset)
    return suspension_count > 0, f"the gateway logged {suspension_count} suspensions"


run_reproduction(reproduce_bug)
