"""Vehicles without an agent, which publish VDA 5050 to Mosquitto for a real proxy."""

import json
import math
import socket
import time
from datetime import UTC, datetime

from harness import QLEASE, SITE, Workspace, read_boot_time, wait_until
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

CONSERVATIVE_SPEED_M_S = 0.3


class ProxiedFleet:
    """Also acts as the fleet manager, which applies the proxy's advisory limits."""

    def __init__(self, workspace: Workspace, count: int) -> None:
        self.advisories: dict[int, tuple[float, float]] = {}
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        config_file, token_file = workspace.directory / "broker.conf", workspace.directory / "token"
        config_file.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\n")
        workspace.start_program("mosquitto", "-c", config_file).wait_for_log("running")
        options = [f"--site={SITE}", "--zone=zone-0", "--proxied", f"--out={token_file}", "--yes"]
        workspace.run_qlease("robot", "join-token", "create", "--count=10000", *options)
        token_option = f"--token-file={token_file}"
        workspace.start_program(
            QLEASE.with_name("qlease-vda5050"),
            *(f"--site={SITE}", "--vda-version=2.1.0", "--allow-anonymous-broker", token_option),
            *("--broker-host=127.0.0.1", f"--broker-port={port}"),
            f"--state-dir={workspace.directory / 'proxy'}",
        )
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.on_message = self.handle_message
        self.client.connect("127.0.0.1", port)
        self.client.subscribe([("uagv/v2/acme/+/instantActions", 0), ("qlease/+/vehicles/#", 0)])
        self.client.loop_start()
        workspace.callback(self.client.disconnect)

        def are_all_waiting() -> bool:
            for index in range(count):
                self.publish_message(index, "state", read_boot_time(), driving=False)
            output = workspace.run_qlease("robot", "waiting", token_option, "--output=json")
            return len(json.loads(output)) == count

        wait_until(are_all_waiting)
        workspace.run_qlease("robot", "approve", token_option, "--yes")

    def publish_message(self, index: int, subtopic: str, time_s: float, **fields: object) -> None:
        # Each vehicle's clock is wrong by another minute.
        wall_time = datetime.fromtimestamp(
            time.time() + time_s - read_boot_time() + 60 * index, UTC
        )
        message = {"timestamp": wall_time.isoformat(timespec="milliseconds"), **fields}
        self.client.publish(f"uagv/v2/acme/{index}/{subtopic}", json.dumps(message))

    def publish_pose(self, index: int, time_s: float, pose: dict[str, float]) -> None:
        position = {"mapId": "floor-1", "positionInitialized": True, "theta": 0}
        position |= {"x": pose["x"], "y": pose["y"]}
        velocity = {"vx": pose["vx"], "vy": pose["vy"]}
        self.publish_message(
            index, "visualization", time_s, agvPosition=position, velocity=velocity
        )

    def get_speed_limit(self, index: int) -> float:
        limit_m_s, valid_until_s = self.advisories.get(index, (0, 0))
        return limit_m_s if time.time() < valid_until_s else CONSERVATIVE_SPEED_M_S

    def handle_message(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        index, content = int(message.topic.split("/")[-2]), json.loads(message.payload)
        if "actions" in content:
            self.publish_message(index, "state", read_boot_time(), actionStates=content["actions"])
        else:
            valid_until_s = datetime.fromisoformat(content["valid_until"]).timestamp()
            self.advisories[index] = (content["speed_limit_m_s"] or math.inf, valid_until_s)
