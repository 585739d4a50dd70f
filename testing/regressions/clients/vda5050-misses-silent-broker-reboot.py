#!/usr/bin/env -S python3 -B
"""Restarts the broker as after a power loss of its host, and then resumes a revoked vehicle.

The control kills only the broker's process, so the bridge's connection is closed.
"""

import subprocess
import sys
import time

from client_fixture import (
    Cluster,
    format_vehicle_labels,
    poll_until,
    run_command,
    run_reproduction,
    wait_until,
)
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

BROKER_IP = "10.77.0.2"
TOPIC_PREFIX = "uagv/v2/acme/A17"
# The bridge promises an error after 10 s without a confirmation.
PAUSE_TIMEOUT_S = 20


def start_broker(cluster: Cluster, name: str) -> subprocess.Popen[bytes]:
    """Start a broker in a new network namespace, behind the interface `broker`."""
    config_file = cluster.directory / "mosquitto.conf"
    config_file.write_text("listener 1883 0.0.0.0\nallow_anonymous true\n")
    process = cluster.start_process(name, "unshare", "--net", "mosquitto", "-c", config_file)
    wait_until(lambda: "running" in cluster.read_log(name), name)
    run_command("ip", "link", "add", "broker", "type", "veth", "peer", "eth0", "netns", process.pid)
    prefix = ("nsenter", "--net", f"--target={process.pid}")
    # The namespace must outlast the broker until its connections are closed.
    cluster.start_process("namespace", *prefix, "sleep", "900")
    run_command(*prefix, "ip", "address", "add", f"{BROKER_IP}/24", "dev", "eth0")
    run_command(*prefix, "ip", "link", "set", "eth0", "up")
    run_command("ip", "address", "add", "10.77.0.1/24", "dev", "broker")
    run_command("ip", "link", "set", "broker", "up")
    return process


class Vehicle:
    """A driving vehicle that pauses at its first instant action."""

    def __init__(self) -> None:
        self.is_paused = False
        self.client = Client(CallbackAPIVersion.VERSION2, reconnect_on_failure=False)
        self.client.on_message = self.handle_action
        self.client.connect(BROKER_IP)
        self.client.subscribe(f"{TOPIC_PREFIX}/instantActions")
        self.client.loop_start()

    def handle_action(self, *_: object) -> None:
        self.is_paused = True

    def publish_state(self) -> bool:
        """Return whether the published state is paused."""
        is_paused = self.is_paused
        self.client.publish(f"{TOPIC_PREFIX}/state", f'{{"paused":{str(is_paused).lower()}}}')
        return is_paused


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"amr-1": format_vehicle_labels("A17")})
    cluster.run_qlease("robot", "revoke", "amr-1", "--reason=incident", "--yes")
    broker = start_broker(cluster, "first-broker")
    vehicle = Vehicle()
    cluster.start_process(
        "bridge",
        *(sys.executable, "-c", "from qlease_vda5050.main import main; main()"),
        *("--site=north", "--vda-version=2.1.0", f"--broker-host={BROKER_IP}"),
        f"--qlease={cluster.binary}",
    )
    wait_until(
        lambda: vehicle.publish_state() and "paused=True" in cluster.read_log("bridge"),
        "the first pause",
    )
    # A retransmitted segment would make the restarted host reset the connection.
    time.sleep(2)
    if cluster.is_control:
        broker.kill()
        wait_until(lambda: "cannot connect" in cluster.read_log("bridge"), "the disconnection")
    run_command("ip", "link", "delete", "broker")
    broker.kill()
    start_broker(cluster, "second-broker")
    is_paused = poll_until(Vehicle().publish_state, PAUSE_TIMEOUT_S, 0.5)
    return not is_paused, (
        f"the resumed vehicle got {'a' if is_paused else 'no'} startPause within "
        f"{PAUSE_TIMEOUT_S} s; logged errors: {cluster.read_log('bridge').count('ERROR')}"
    )


run_reproduction(reproduce_bug)
