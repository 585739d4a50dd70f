"""The VDA 5050 bridge, a broker and mock vehicles."""

import json
import os
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from .assertions import wait_until
from .cluster import REPOSITORY
from .operator import Operator
from .process import Process
from .sandbox import Sandbox

STATE_INTERVAL_S = 0.2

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


def start_bridge(operator: Operator, *options: str, host: str = "127.0.0.1") -> Process:
    """Starts the bridge of north from its source."""
    return operator.sandbox.start_process(
        operator.sandbox.create_name("bridge"),
        *(sys.executable, "-B", "-c", "from qlease_vda5050.main import main; main()"),
        *("--site=north", "--vda-version=2.1.0", f"--broker-host={host}"),
        f"--qlease={operator.program}",
        *options,
        PYTHONPATH=str(REPOSITORY / "integrations/vda5050"),
        **operator.environment,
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

    def wait_for_confirmation(self, bridge: Process) -> None:
        """Waits until the last report of `bridge` about this vehicle is that it is paused."""
        prefix = f"'{self.serial_number}') reports paused="
        wait_until(
            lambda: self.is_paused and bridge.read_log().rpartition(prefix)[2].startswith("True"),
            f"the bridge confirms the pause of {self.serial_number}",
        )
