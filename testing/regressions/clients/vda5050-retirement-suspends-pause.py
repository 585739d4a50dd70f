#!/usr/bin/env -S python3 -B
"""Retires a revoked vehicle, which resumes while the bridge's `robot explain` is delayed.

The delay stands for the queue after a large retirement. The control omits the retirement.
"""

import time

from client_fixture import (
    Cluster,
    Vda5050Site,
    format_vehicle_labels,
    poll_until,
    run_reproduction,
    wait_until,
)

WRAPPER_TEMPLATE = """#!/bin/sh
case "$*" in *explain*amr-1*) sleep 300 ;; esac
exec "{program}" "$@"
"""
STATE_TOPIC = "uagv/v2/acme/amr-1/state"


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    wrapper = cluster.directory / "qlease"
    wrapper.write_text(WRAPPER_TEMPLATE.format(program=cluster.binary))
    wrapper.chmod(0o755)
    cluster.binary = wrapper
    site = Vda5050Site(cluster)
    cluster.import_robots("north", {"amr-1": format_vehicle_labels("amr-1")})
    cluster.run_qlease("robot", "revoke", "amr-1", "--reason=test", "--yes")
    wait_until(lambda: "amr-1" in site.pause_times, "the first startPause")
    site.client.publish(STATE_TOPIC, '{"paused":true}')
    if not cluster.is_control:
        cluster.run_qlease("robot", "retire", "amr-1", "--reason=test", "--yes")
    time.sleep(5)
    site.pause_times.clear()

    def is_pause_repeated() -> bool:
        site.client.publish(STATE_TOPIC, '{"paused":false}')
        return "amr-1" in site.pause_times

    is_repeated = bool(poll_until(is_pause_repeated, 15, 0.2))
    return not is_repeated, f"the resumed vehicle got startPause: {is_repeated}"


run_reproduction(reproduce_bug)
