#!/usr/bin/env python3
"""Restores a retired robot, a released ID, and a robot that was moved while revoked. Their vehicles must stay paused.

The control keeps the old cluster. Needs mosquitto and paho-mqtt.
"""

import os
import shutil
import sys
from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    PROJECT_DIRECTORY,
    QLEASE,
    Cluster,
    poll_until,
    run_reproduction,
    start_process,
    wait_until,
)


def reproduce_bug():
    from paho.mqtt.client import Client
    from paho.mqtt.enums import CallbackAPIVersion

    cluster = old_cluster = Cluster("old")
    cluster.create_site()
    cluster.run_client("site", "create", "south", "--zone=dock", "--yes")
    for robot_id in ("revoked-1", "retired-1", "released-1", "moved-1"):
        cluster.enrol_robot(
            robot_id,
            "--label=vda5050.manufacturer=acme",
            f"--label=vda5050.serial_number={robot_id}",
        )
        cluster.revoke_robot(robot_id)
    cluster.run_client("robot", "retire", "retired-1", "--reason=compromised", "--yes")
    for action in ("retire", "release"):
        cluster.run_client("robot", action, "released-1", "--reason=compromised", "--yes")
    cluster.run_client("robot", "move", "moved-1", "--to-site=south", "--to-zone=dock", "--yes")
    if not IS_CONTROL:
        cluster.run_client("backup", "create", "--out=backup.archive")
        cluster.stop_servers()
        cluster = old_cluster.restore_backup()

    Path("mosquitto.conf").write_text("listener 1883 127.0.0.1\nallow_anonymous true\n")
    start_process(
        "broker.log", shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", "mosquitto.conf"
    )
    wait_until(lambda: "running" in Path("broker.log").read_text(), "the broker")
    paused_ids = set()

    def record_pause(_client, _userdata, message):
        if b"startPause" in message.payload:
            paused_ids.add(message.topic.split("/")[-2])

    observer = Client(CallbackAPIVersion.VERSION2)
    observer.on_message = record_pause
    observer.connect("127.0.0.1")
    observer.subscribe("vda5050/v3/acme/+/instantActions")
    observer.loop_start()
    environment = {
        **os.environ,
        "QLEASE_CONFIG": str(cluster.config_file),
        "PYTHONPATH": str(PROJECT_DIRECTORY / "integrations/vda5050"),
    }
    options = [
        "--site=north",
        "--vda-version=3.0.0",
        "--broker-host=127.0.0.1",
        f"--qlease={QLEASE}",
    ]
    start_process(
        "bridge.log",
        sys.executable,
        "-c",
        "from qlease_vda5050.main import main; main()",
        *options,
        env=environment,
    )
    wait_until(lambda: "revoked-1" in paused_ids, "the pause of the revoked vehicle")
    is_paused = poll_until(lambda: {"retired-1", "released-1", "moved-1"} <= paused_ids, 15)
    return (
        not is_paused,
        f"with the robots {cluster.get_robot_statuses()}, the bridge sent startPause to "
        f"{sorted(paused_ids)} within 15 s",
    )


run_reproduction(reproduce_bug)
