"""A proxy that vouches for mock vehicles, through a broker with passwords and access rules."""

import json
import math
import os
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from ssl import SSLContext
from typing import Any

from jsonschema import Draft202012Validator
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from .agent import Agent
from .assertions import wait_until
from .cluster import REPOSITORY, Cluster
from .process import Process, run_command
from .sandbox import Sandbox
from .vda5050 import PASSWORD, Observer, get_topic_prefix, start_proxy, validate_message

POSITION_INTERVAL_S = 0.2
STEP_INTERVAL_S = 0.005
PLANAR_DATUM = "7b1f0a52-3c0e-4d7a-9a51-0f6d2c1e8b44"
# The vehicle file's lines for a MassRobotics vehicle.
MASSROBOTICS_SETTINGS = f'clock_error_ms = 20\nmap_ids."{PLANAR_DATUM}" = "floor-1"\n'
ACL_FILE = REPOSITORY / "deploy/mosquitto/access-rules"

Message = dict[str, Any]


def read_boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def set_map(site: Cluster) -> None:
    """Gives north the zone dock from x = -5 to 5, and the zone aisle from there to 15."""
    zones = [
        {
            "zoneId": name,
            "zoneType": "RELEASE",
            "vertices": [{"x": left + x, "y": y} for x, y in [(0, -5), (10, -5), (10, 5), (0, 5)]],
        }
        for name, left in [("dock", -5), ("aisle", 5)]
    ]
    Path("map.json").write_text(json.dumps({"mapId": "floor-1", "zoneSetId": "a", "zones": zones}))
    site.submit_change("site set-map north map.json")


class MockVehicle:
    """Drives along the map's x axis at y = 0, reports at 5 Hz and obeys instant actions.

    It faces along the y axis and moves sideways, so a velocity in the wrong frame cannot match.
    """

    def __init__(self, sandbox: Sandbox, serial_number: str, version: str, x: float) -> None:
        self.sandbox, self.serial_number, self.version = sandbox, serial_number, version
        self.robot_id = f"acme.{serial_number}"
        self.topic_prefix = f"{self.get_interface_prefix()}/acme/{serial_number}"
        self.start_x, self.speed_m_s, self.start_time_s = x, 0.0, read_boot_time()
        self.clock_offset_s, self.delay_s = 0.0, 0.0
        self.is_reporting, self.is_localised, self.is_retaining = True, True, False
        self.position_fields: Message = {}
        self.paused_at_s: float | None = None
        self.action_states: list[Message] = []
        self.queue: deque[tuple[float, str, str]] = deque()
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.username_pw_set(f"acme-{serial_number}", PASSWORD)
        self.client.reconnect_delay_set(1, 1)
        self.client.on_connect = self.handle_connect
        self.client.on_message = self.handle_actions
        self.client.connect("127.0.0.1")
        self.client.loop_start()
        self.is_stopped = threading.Event()
        sandbox.callback(self.client.disconnect)
        sandbox.callback(self.is_stopped.set)
        threading.Thread(target=self.publish_messages, daemon=True).start()

    def get_interface_prefix(self) -> str:
        return get_topic_prefix(self.version)

    def get_x(self, time_s: float) -> float:
        return self.start_x + self.speed_m_s * (time_s - self.start_time_s)

    def format_timestamp(self) -> str:
        now = datetime.fromtimestamp(time.time() + self.clock_offset_s, UTC)
        return now.isoformat(timespec="milliseconds").replace("+00:00", "Z")

    def create_header(self) -> Message:
        names = {
            "version": self.version,
            "manufacturer": "acme",
            "serialNumber": self.serial_number,
        }
        return {"headerId": 0, "timestamp": self.format_timestamp(), **names}

    def create_visualization(self) -> Message:
        header = self.create_header()
        position = {"x": self.get_x(read_boot_time()), "y": 0, "theta": 1.5707, "mapId": "floor-1"}
        position |= self.position_fields
        velocity = {"velocity": {"vx": 0, "vy": -self.speed_m_s, "omega": 0}}
        if self.version.startswith("2."):
            position["positionInitialized"] = self.is_localised
            return header | velocity | {"agvPosition": position}
        position["localized"] = self.is_localised
        return header | velocity | {"referenceStateHeaderId": 0, "mobileRobotPosition": position}

    def create_state(self) -> Message:
        state = self.create_header() | {"orderId": "", "orderUpdateId": 0, "errors": []}
        state |= {"lastNodeId": "", "lastNodeSequenceId": 0, "nodeStates": [], "edgeStates": []}
        state |= {"driving": self.speed_m_s != 0, "paused": self.paused_at_s is not None}
        state |= {"operatingMode": "AUTOMATIC", "actionStates": self.action_states}
        if self.version.startswith("2."):
            state["batteryState"] = {"batteryCharge": 80, "charging": False}
            return state | {"safetyState": {"eStop": "NONE", "fieldViolation": False}}
        state |= {"actionStates": [], "instantActionStates": self.action_states}
        state["powerSupply"] = {"stateOfCharge": 80, "charging": False}
        return state | {"safetyState": {"activeEmergencyStop": "NONE", "fieldViolation": False}}

    def validate_messages(self) -> None:
        validate_message(self.version, "state", self.create_state())
        validate_message(self.version, "visualization", self.create_visualization())
        validate_message(self.version, "connection", self.create_connection("ONLINE"))

    def create_connection(self, state: str) -> Message:
        return self.create_header() | {"connectionState": state}

    def send_connection(self, message: Message) -> None:
        self.client.publish(f"{self.topic_prefix}/connection", json.dumps(message), 1, retain=True)

    def publish_connection(self, state: str) -> None:
        message = self.create_connection(state)
        validate_message(self.version, "connection", message)
        self.send_connection(message)

    def handle_connect(self, *_arguments: object) -> None:
        self.client.subscribe(f"{self.topic_prefix}/instantActions")
        self.send_connection(self.create_connection("ONLINE"))

    def handle_actions(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        for action in json.loads(message.payload)["actions"]:
            # A retransmission of version 2.0 may have only `actionName`.
            if "actionType" not in action and self.version.startswith("2.0."):
                continue
            if action["actionType"] == "startPause" and self.paused_at_s is None:
                self.paused_at_s = read_boot_time()
            self.action_states.append({"actionId": action["actionId"], "actionStatus": "FINISHED"})
        self.queue_message("state", self.create_state())

    def queue_message(self, subtopic: str, message: Message) -> None:
        self.queue.append((read_boot_time(), subtopic, json.dumps(message)))

    def queue_position(self) -> None:
        self.queue_message("visualization", self.create_visualization())

    def publish_messages(self) -> None:
        position_time_s = 0.0
        while not self.is_stopped.wait(STEP_INTERVAL_S):
            if self.is_reporting and read_boot_time() >= position_time_s:
                position_time_s = read_boot_time() + POSITION_INTERVAL_S
                self.queue_position()
            while self.queue and self.queue[0][0] + self.delay_s <= read_boot_time():
                _, subtopic, text = self.queue.popleft()
                self.send_message(subtopic, text)

    def send_message(self, subtopic: str, text: str) -> None:
        self.client.publish(f"{self.topic_prefix}/{subtopic}", text, 0, self.is_retaining)


class MassRoboticsVehicle(MockVehicle):
    """Sends status reports. Its serial number is its UUID."""

    def get_interface_prefix(self) -> str:
        return "massrobotics"

    def handle_connect(self, *_arguments: object) -> None:
        pass

    def create_status_report(self) -> Message:
        angle = {"x": 0, "y": 0, "z": math.sin(math.pi / 2), "w": math.cos(math.pi / 2)}
        report: Message = {"uuid": self.serial_number, "timestamp": self.format_timestamp()}
        location = {"x": self.get_x(read_boot_time()), "y": 0, "planarDatum": PLANAR_DATUM}
        report |= {"location": location | {"angle": angle}, "velocity": {"linear": -self.speed_m_s}}
        report |= self.position_fields
        return report | {"operationalState": "navigating" if self.is_localised else "offline"}

    def create_identity_report(self) -> Message:
        report: Message = {"uuid": self.serial_number, "timestamp": self.format_timestamp()}
        report |= {"manufacturerName": "acme", "robotModel": "mock", "robotSerialNumber": "1"}
        return report | {"baseRobotEnvelope": {"x": 0.7, "y": 0.7}}

    def validate_messages(self) -> None:
        """Needs the path of MassRobotics' AMR_Interop_Standard.json, which has no licence."""
        if schema_file := os.environ.get("MASSROBOTICS_SCHEMA_FILE"):
            validator = Draft202012Validator(json.loads(Path(schema_file).read_text()))
            validator.validate(self.create_identity_report())
            validator.validate(self.create_status_report())

    def queue_position(self) -> None:
        self.queue_message("statusReport", self.create_status_report())


class WebSocketVehicle(MassRoboticsVehicle):
    """Sends its reports to the proxy's WebSocket port, once `connect_socket` has been called."""

    socket: ClientConnection | None = None

    def connect_socket(self, url: str, context: SSLContext) -> None:
        socket = self.sandbox.enter_context(connect(url, ssl=context, proxy=None))
        socket.send("not JSON")
        socket.send(json.dumps(self.create_identity_report()))
        self.socket = socket

    def send_message(self, subtopic: str, text: str) -> None:
        if self.socket:
            with suppress(ConnectionClosed):
                self.socket.send(text)


class ProxiedSite:
    """A broker with the documented access rules for `serial_numbers`, a join token and an agent."""

    def __init__(self, site: Cluster, serial_numbers: Sequence[str]) -> None:
        self.site, self.sandbox = site, site.sandbox
        users = ["qlease-proxy", "fleet-manager", *(f"acme-{name}" for name in serial_numbers)]
        Path("passwords").write_text("".join(f"{user}:{PASSWORD}\n" for user in users))
        run_command("mosquitto_passwd -U passwords")
        common_rules, separator, vehicle_rules = ACL_FILE.read_text().partition("user acme-0017")
        rules = [(separator + vehicle_rules).replace("0017", name) for name in serial_numbers]
        Path("access-rules").write_text("\n".join([common_rules, *rules]))
        self.write_broker_config(allows_anonymous=False)
        self.broker = self.sandbox.start_process("broker", "mosquitto", "-c", "mosquitto.conf")
        self.broker.wait_for_log("running")
        self.fleet_manager = Observer(self.sandbox, "qlease/+/vehicles/#", username="fleet-manager")
        site.submit_change(
            "robot join-token create --site north --zone dock --proxied --count 10000 --out token"
        )
        self.viewer = site.add_operator("proxy", "--site=north", role="viewer")
        self.agent: Agent = site.start_agents("observer")[0]

    @staticmethod
    def write_broker_config(allows_anonymous: bool) -> None:
        lines = ["user root", "password_file passwords", "acl_file access-rules"]
        lines += [f"allow_anonymous {str(allows_anonymous).lower()}", "set_tcp_nodelay true"]
        Path("mosquitto.conf").write_text("\n".join([*lines, "listener 1883 127.0.0.1\n"]))

    def start_proxy(self, *options: str) -> Process:
        return start_proxy(
            self.viewer,
            *("--state-dir=proxy", "--token-file=token", *options),
            versions=["2.1.0", "3.0.0"],
            MQTT_USERNAME="qlease-proxy",
            MQTT_PASSWORD=PASSWORD,
        )

    def list_waiting_ids(self) -> list[str]:
        robots = self.site.read_json("robot waiting --token-file token")
        return [robot["id"] for robot in robots]

    def approve_robots(self, robot_ids: Sequence[str]) -> None:
        wait_until(lambda: self.list_waiting_ids() == sorted(robot_ids), "the vehicles wait")
        self.site.submit_change("robot approve --token-file token")

    def admit_vehicles(self, *vehicles: MockVehicle) -> None:
        """Approves `vehicles`, and waits until the agent trusts each at its position."""
        self.approve_robots([vehicle.robot_id for vehicle in vehicles])
        wait_until(lambda: self.is_trusted(*vehicles), "the agent trusts the vehicles")

    def check_positions(
        self, own_x: float, vx: float, others: Sequence[float], time_s: float
    ) -> Message:
        """Checks a scan from `own_x` at y = -1.5 that detects robots at `others`."""
        pose = {"map": "floor-1", "x": own_x, "y": -1.5, "yaw": 0, "vx": vx, "vy": 0}
        return self.agent.send_request(
            "check_detections",
            time_us=int(time_s * 1e6),
            zone="dock",
            pose=pose | {"sigma_m": 0.03},
            detections=[{"x": x - own_x, "y": 1.5, "sigma_m": 0.04} for x in others],
        )

    def match_vehicles(self, *vehicles: MockVehicle) -> list[Message]:
        """Returns the agent's verdict on each of `vehicles`, while it drives beside the first."""
        time_s = read_boot_time()
        positions = [vehicle.get_x(time_s) for vehicle in vehicles]
        response = self.check_positions(positions[0], vehicles[0].speed_m_s, positions, time_s)
        return list(response["matches"])

    def is_trusted(self, *vehicles: MockVehicle) -> bool:
        matches = [(match["robot_id"], match["reason"]) for match in self.match_vehicles(*vehicles)]
        return matches == [(vehicle.robot_id, None) for vehicle in vehicles]

    def get_advisory(self, serial_number: str) -> Message:
        topic = f"qlease/north/vehicles/acme/{serial_number}/limit"
        return dict(self.fleet_manager.messages.get(topic, {"reason": "absent"}))

    def wait_for_reason(self, serial_number: str, reason: str | None) -> None:
        description = f"the advisory limit of {serial_number} has the reason {reason}"
        wait_until(lambda: self.get_advisory(serial_number)["reason"] == reason, description)
