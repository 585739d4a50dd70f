#!/usr/bin/env python3
"""Starts the console for 4,000 robots behind a slow link. --control leaves the link unlimited."""

import os

from transport_harness import run_reproduction, wait_until

RATE_KBIT_S = int(os.environ.get("RATE_KBIT_S", 1000))
OBSERVATION_S = 90


def check_bug(cluster):
    cluster.start_cluster()
    cluster.import_robots(4000)
    if not cluster.is_control:
        cluster.limit_link(RATE_KBIT_S)
    start_size = cluster.read_received_size()
    cluster.start_console()
    load_duration_s = wait_until(
        lambda: cluster.call_console("/overview")[1].get("sites"), OBSERVATION_S, 1
    )
    received_mb = (cluster.read_received_size() - start_size) / 1e6
    print(f"read_error: {cluster.call_console('/overview')[1].get('read_error')}")
    status, body = cluster.revoke_in_console(0)
    print(f"revocation: HTTP {status} {str(body)[:300]}")
    if load_duration_s is None:
        return (
            True,
            f"the console shows no site after {OBSERVATION_S} s and {received_mb:.1f} MB at "
            f"{RATE_KBIT_S} kbit/s; a revocation returned HTTP {status}",
        )
    return (
        False,
        f"the console loaded in {load_duration_s:.0f} s with {received_mb:.1f} MB; a revocation "
        f"returned HTTP {status}",
    )


run_reproduction(check_bug)
