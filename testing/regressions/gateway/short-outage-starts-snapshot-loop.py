#!/usr/bin/env python3
"""Interrupts the uplink for about 1 s, in which two decisions change the site.

The feed of replica 0 resumes first, as it can by TCP's retransmission timers. The control has one
decision in the outage.
"""

import json
import re
import subprocess
import time

from gateway_harness import (
    UPLINK_IP,
    Cluster,
    poll_until,
    read_endpoint,
    read_metric,
    run_reproduction,
    run_shell,
    wait_until,
)

# An outage over 3 s closes the connections, which a loaded machine can cause.
ATTEMPT_COUNT = 4
MEASUREMENT_DURATION_S = 4
# A snapshot of 4,000 robots has 230 kB, and idle feeds carry under 10 kB on TCP.
IDLE_BYTES_MAX = 150_000


def read_tcp_bytes() -> int:
    output = subprocess.check_output(["nft", "--json", "list counter ip uplink tcp_bytes"])
    return json.loads(output)["nftables"][1]["counter"]["bytes"]


def count_udp_feeds() -> int:
    return len(re.findall(r'state="udp"\S* 1', read_endpoint(7510, "metrics") or ""))


def read_reference_version() -> int:
    """Returns the version of gateway 1, which does not use the uplink."""
    metrics = read_endpoint(7511, "metrics")
    return int(re.search(r"(?m)^qlease_gateway_site_version (\d+)", metrics)[1])


def interrupt_uplink(cluster: Cluster, robot_ids: list[str]) -> None:
    run_shell(
        f"nft 'add rule ip uplink outage ip saddr {UPLINK_IP} drop; "
        f"add rule ip uplink outage ip daddr {UPLINK_IP} drop'"
    )
    for robot_id in robot_ids:
        version = read_reference_version()
        cluster.start_change("robot", "admit", robot_id, "--to-zone", "aisle")
        wait_until(
            lambda version=version: read_reference_version() > version, f"{robot_id} is admitted"
        )
    run_shell(
        "nft 'flush chain ip uplink outage; "
        f"add rule ip uplink outage ip saddr {UPLINK_IP} tcp sport != 7400 ip length > 100 drop'"
    )
    version = read_reference_version()
    poll_until(lambda: read_metric("site_version") == version, 1.5)
    run_shell("nft flush chain ip uplink outage")
    wait_until(lambda: read_metric("site_version") == version, f"gateway 0 has version {version}")


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.start_gateway(1, replica_host="127.0.0.1")
    cluster.import_robots(4000)
    run_shell(
        "nft 'add table ip uplink; add counter ip uplink tcp_bytes; "
        "add chain ip uplink outage { type filter hook input priority 0; }; "
        "add chain ip uplink accounting { type filter hook input priority 1; }; "
        f"add rule ip uplink accounting ip saddr {UPLINK_IP} ip protocol tcp "
        "counter name tcp_bytes'"
    )
    for attempt in range(ATTEMPT_COUNT):
        # Attestations use TCP only until a connection's first lost datagram.
        cluster.start_gateway(0, should_wait=False)
        wait_until(
            lambda: read_metric("grants") == 4000 and count_udp_feeds() >= 5, "feeds use UDP"
        )
        decision_count = 1 if is_control else 2
        interrupt_uplink(
            cluster, [f"robot-{2 * attempt + index}" for index in range(decision_count)]
        )
        time.sleep(4)
        start_bytes = read_tcp_bytes()
        time.sleep(MEASUREMENT_DURATION_S)
        byte_count = read_tcp_bytes() - start_bytes
        if byte_count > IDLE_BYTES_MAX:
            break
        cluster.stop_process(cluster.gateways[0])
    return (
        byte_count > IDLE_BYTES_MAX,
        f"after outage {attempt + 1}, a gateway with the current version received {byte_count} "
        f"bytes on TCP in {MEASUREMENT_DURATION_S} s",
    )


run_reproduction(reproduce_bug)
