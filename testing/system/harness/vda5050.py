"""The vehicle proxy, a broker, and vehicles that the proxy only pauses."""

import json
import os
import threading
from collections.abc import Callable, Sequence
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

from jsonschema import Draft202012Validator
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from .assertions import poll_until, wait_until
from .cluster import QLEASE, REPOSITORY
from .operator import Operator
from .process import Process, run_command
from .sandbox import Sandbox

STATE_INTERVAL_S = 0.2
PASSWORD = "test-password"

EncodeState = Callable[[dict[str, Any]], bytes]


def format_labels(serial_number: str) -> str:
    return f"vda5050.manufacturer=acme;vda5050.serial_number={serial_number}"


def import_vehicles(
    operator: Operator, serial_numbers: dict[str, str], site: str = "north"
) -> None:
    """Enrols a robot for each ID in `serial_numbers`."""
    rows = [
        f"{robot_id},{site},dock,{os.urandom(32).hex()},{format_labels(serial_number)}\n"
        for robot_id, serial_number in serial_numbers.items()
    ]
    Path("vehicles.csv").write_text("".join(["id,site,zones,key_hash,labels\n", *rows]))
    operator.submit_change("robot import vehicles.csv")


def start_broker(sandbox: Sandbox, *settings: str) -> Process:
    lines = ["user root", "allow_anonymous true", *(settings or ["listener 1883 0.0.0.0"])]
    Path("mosquitto.conf").write_text("\n".join(lines) + "\n")
    name = sandbox.create_name("broker")
    broker = sandbox.start_process(name, "mosquitto", "-c", "mosquitto.conf")
    broker.wait_for_log("running")
    return broker


def start_proxy(
    operator: Operator,
    *options: str,
    versions: Sequence[str] = ("2.1.0",),
    **environment: str,
) -> Process:
    """Starts the proxy of north. The program is always that of this build."""
    return operator.sandbox.start_process(
        operator.sandbox.create_name("proxy"),
        QLEASE.with_name("qlease-vda5050"),
        *("--site=north", "--broker-host=127.0.0.1"),
        *(f"--vda-version={version}" for version in versions),
        *options,
        **operator.environment,
        **environment,
    )


def get_topic_prefix(version: str) -> str:
    return "uagv/v2" if version.startswith("2.") else "vda5050/v3"


def validate_message(version: str, subtopic: str, message: dict[str, Any]) -> None:
    """Raises an error unless `message` fits the schema of the Verband der Automobilindustrie.

    vda5050-sdk has the unchanged schemas of 2.1.0, and vda-5050-lib has its own form of 3.0.
    """
    if version.startswith("2."):
        path = distribution("vda5050-sdk").locate_file(
            f"vda5050/validation/schemas/{subtopic}.json"
        )
        Draft202012Validator(json.loads(path.read_text())).validate(message)
    else:
        script_file = REPOSITORY / "testing/system/virtual_robot/validate.js"
        run_command("node", script_file, subtopic, input_text=json.dumps(message))


class Observer:
    """Records the newest message of each topic, and every instant action. It reconnects."""

    def __init__(self, sandbox: Sandbox, *filters: str, username: str | None = None) -> None:
        self.messages: dict[str, Any] = {}
        self.actions: list[tuple[str, dict[str, Any]]] = []
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.username_pw_set(username, username and PASSWORD)
        self.client.reconnect_delay_set(1, 1)
        subscriptions = [(text, 0) for text in filters or ["#"]]
        self.client.on_connect = lambda client, *_: client.subscribe(subscriptions)
        self.subscribed = threading.Event()
        self.client.on_subscribe = lambda *_: self.subscribed.set()
        self.client.on_message = self.record_message
        self.client.connect("127.0.0.1")
        self.client.loop_start()
        sandbox.callback(self.client.disconnect)
        wait_until(self.subscribed.is_set, "the observer subscribes")

    def record_message(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        content = self.messages[message.topic] = json.loads(message.payload)
        if message.topic.endswith("/instantActions"):
            self.actions += [(message.topic.split("/")[-2], item) for item in content["actions"]]

    def list_action_types(self) -> list[tuple[str, str]]:
        """Returns the serial number and the type of each action so far."""
        return [(name, item.get("actionType") or item["actionName"]) for name, item in self.actions]

    def check_silence(self) -> bool:
        """Returns whether no action is sent for more than two retry intervals."""
        action_count = len(self.actions)
        return not poll_until(lambda: len(self.actions) > action_count, 2.5)


def start_virtual_robot(
    sandbox: Sandbox, serial_number: str, version: str, interface_name: str = "", **environment: str
) -> Process:
    """Starts the virtual robot of vda-5050-lib, which validates what it sends and receives."""
    return sandbox.start_process(
        sandbox.create_name("virtual-robot"),
        *(
            "node",
            REPOSITORY / "testing/system/virtual_robot/robot.js",
            "mqtt://127.0.0.1",
            version,
        ),
        *(interface_name or get_topic_prefix(version).split("/")[0], "acme", serial_number),
        **environment,
    )


class Vehicle:
    """Obeys startPause, and publishes its state five times a second."""

    def __init__(self, sandbox: Sandbox, serial_number: str, host: str = "127.0.0.1") -> None:
        self.is_paused = False
        self.encode_state: EncodeState = lambda state: json.dumps(state).encode()
        self.serial_number, self.topic_prefix = serial_number, f"uagv/v2/acme/{serial_number}"
        self.action_ids: list[str] = []
        self.client = Client(CallbackAPIVersion.VERSION2, reconnect_on_failure=False)
        self.client.on_message = self.handle_actions
        self.client.connect(host)
        self.client.subscribe(f"{self.topic_prefix}/instantActions")
        self.client.loop_start()
        self.is_stopped = threading.Event()
        sandbox.callback(self.is_stopped.set)
        threading.Thread(target=self.publish_states, daemon=True).start()

    def handle_actions(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        for action in json.loads(message.payload)["actions"]:
            if action["actionId"] not in self.action_ids:
                self.action_ids.append(action["actionId"])
                self.is_paused = True

    def publish_states(self) -> None:
        while not self.is_stopped.wait(STATE_INTERVAL_S):
            actions = [{"actionId": id_, "actionStatus": "FINISHED"} for id_ in self.action_ids]
            state = {"paused": self.is_paused, "actionStates": actions, "information": "prüfen"}
            self.client.publish(f"{self.topic_prefix}/state", self.encode_state(state))

    def wait_for_pause(self, timeout_s: float = 60) -> None:
        wait_until(lambda: self.is_paused, f"{self.serial_number} is paused", timeout_s)

    def wait_for_confirmation(self, proxy: Process) -> None:
        """Waits until the last report of `proxy` about this vehicle is that it is paused."""
        prefix = f"acme/{self.serial_number} reports paused="
        wait_until(
            lambda: self.is_paused and proxy.read_log().rpartition(prefix)[2].startswith("true"),
            f"the proxy confirms the pause of {self.serial_number}",
        )
