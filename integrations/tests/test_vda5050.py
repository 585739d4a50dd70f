"""The VDA 5050 bridge against `qlease dev`, mosquitto and the virtual robot of vda-5050-lib."""

import json
import shutil
import signal
import socket
import sys
import time
import uuid
from pathlib import Path

import pytest
from harness import QLEASE, SITE, Process, Workspace, run_cluster, wait_until
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from qlease_vda5050.bridge import build_pause_message
from qlease_vda5050.registry import Vehicle, parse_vehicle

MANUFACTURER = "acme"


class Warehouse:
    """A broker, the bridge, virtual robots, and an observer of their messages."""

    def __init__(
        self, workspace: Workspace, version: str, topic_prefix: str, *options: str
    ) -> None:
        self.options = options
        self.workspace, self.version, self.topic_prefix = workspace, version, topic_prefix
        self.paused_by_serial_number: dict[str, bool] = {}
        self.actions: list[tuple[str, str]] = []
        self.action_fields: set[frozenset[str]] = set()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        self.broker = self.start_broker()
        self.observer = Client(CallbackAPIVersion.VERSION2)
        self.observer.on_connect = lambda client, *_: client.subscribe(f"{topic_prefix}/#")
        self.observer.on_message = self._record_message
        self.observer.connect_async("127.0.0.1", self.port)
        self.observer.loop_start()
        workspace.callback(self.observer.loop_stop)
        self.bridge = self.start_bridge()

    def start_bridge(self) -> Process:
        return self.workspace.start_program(
            Path(sys.executable).with_name("qlease-vda5050"),
            f"--site={SITE}",
            f"--vda-version={self.version}",
            "--broker-host=127.0.0.1",
            f"--broker-port={self.port}",
            f"--qlease={QLEASE}",
            *self.options,
        )

    def start_broker(self, settings: str = "") -> Process:
        config_path = self.workspace.directory / "mosquitto.conf"
        config_path.write_text(f"listener {self.port} 127.0.0.1\nallow_anonymous true\n{settings}")
        broker = self.workspace.start_program(
            shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", config_path
        )
        wait_until(lambda: "running" in broker.read_log())
        return broker

    def start_robot(self, serial_number: str) -> str:
        script_path = Path(__file__).with_name("virtual_robot") / "robot.js"
        interface_name = self.topic_prefix.split("/")[0]
        self.workspace.start_program(
            "node",
            script_path,
            f"mqtt://127.0.0.1:{self.port}",
            self.version,
            interface_name,
            MANUFACTURER,
            serial_number,
        )
        wait_until(lambda: serial_number in self.paused_by_serial_number)
        return self.workspace.enrol_robot(
            f"vda5050.manufacturer={MANUFACTURER}", f"vda5050.serial_number={serial_number}"
        )

    def resume_robot(self, serial_number: str) -> None:
        """Send stopPause, as a fleet manager would."""
        message = build_pause_message(
            Vehicle(MANUFACTURER, serial_number), self.version, 0, str(uuid.uuid4())
        )
        self.observer.publish(
            f"{self.topic_prefix}/{MANUFACTURER}/{serial_number}/instantActions",
            message.replace("startPause", "stopPause"),
        )

    def check_silence(self) -> bool:
        """Return whether no action is sent for more than two retry intervals."""
        action_count = len(self.actions)
        time.sleep(2.5)
        return len(self.actions) == action_count

    def _record_message(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        serial_number, name = message.topic.split("/")[-2:]
        content = json.loads(message.payload)
        if name == "state":
            self.paused_by_serial_number[serial_number] = content.get("paused", False)
        elif name == "instantActions":
            for action in content["actions"]:
                self.actions.append(
                    (serial_number, action.get("actionType") or action["actionName"])
                )
                self.action_fields.add(frozenset(action))


@pytest.mark.parametrize(
    ("version", "topic_prefix"), [("2.1.0", "uagv/v2"), ("3.0.0", "vda5050/v3")]
)
def test_revoked_robot_is_paused_across_a_broker_restart(
    workspace: Workspace, version: str, topic_prefix: str
) -> None:
    warehouse = Warehouse(workspace, version, topic_prefix)
    revoked, active = f"revoked-{version}", f"active-{version}"
    robot_id = warehouse.start_robot(revoked)
    warehouse.start_robot(active)
    expected_states = {revoked: True, active: False}

    warehouse.broker.stop_process()
    workspace.revoke_robot(robot_id)
    wait_until(lambda: f"{robot_id} is revoked" in warehouse.bridge.read_log())
    warehouse.start_broker()
    wait_until(lambda: warehouse.paused_by_serial_number == expected_states)
    wait_until(warehouse.check_silence)

    warehouse.resume_robot(revoked)
    wait_until(lambda: warehouse.actions[-2:] == [(revoked, "stopPause"), (revoked, "startPause")])
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")
    wait_until(warehouse.check_silence)
    assert warehouse.paused_by_serial_number == expected_states
    assert [action for action in warehouse.actions if action != (revoked, "startPause")] == [
        (revoked, "stopPause")
    ]


def test_vehicle_of_version_2_0_is_paused_despite_a_trailing_slash(workspace: Workspace) -> None:
    warehouse = Warehouse(workspace, "2.0.0", "site/v2", "--topic-prefix=site/v2/")
    robot_id = warehouse.start_robot("old")
    workspace.revoke_robot(robot_id)
    wait_until(lambda: warehouse.paused_by_serial_number["old"])
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")


def test_patch_version_has_the_topics_of_its_major_version(workspace: Workspace) -> None:
    warehouse = Warehouse(workspace, "3.0.1", "vda5050/v3")
    robot_id = workspace.enrol_robot(
        f"vda5050.manufacturer={MANUFACTURER}", "vda5050.serial_number=new"
    )
    workspace.revoke_robot(robot_id)
    wait_until(lambda: ("new", "startPause") in warehouse.actions)
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")


def test_retired_robot_is_paused_until_its_vehicle_is_enrolled_again(workspace: Workspace) -> None:
    warehouse = Warehouse(workspace, "3.0.0", "vda5050/v3")
    robot_id = warehouse.start_robot("retired")
    workspace.run_qlease("robot", "retire", robot_id, "--reason=test", "--yes")
    wait_until(lambda: warehouse.paused_by_serial_number["retired"])

    warehouse.bridge.stop_process()
    warehouse.resume_robot("retired")
    wait_until(lambda: not warehouse.paused_by_serial_number["retired"])
    warehouse.start_bridge()
    wait_until(lambda: warehouse.paused_by_serial_number["retired"])

    def resume_without_a_new_pause() -> bool:
        warehouse.resume_robot("retired")
        wait_until(warehouse.check_silence)
        return not warehouse.paused_by_serial_number["retired"]

    workspace.enrol_robot(f"vda5050.manufacturer={MANUFACTURER}", "vda5050.serial_number=retired")
    wait_until(resume_without_a_new_pause)


def test_unanswered_pause_of_version_2_0_is_sent_in_each_form(workspace: Workspace) -> None:
    warehouse = Warehouse(workspace, "2.0.0", "uagv/v2")
    robot_id = workspace.enrol_robot(
        f"vda5050.manufacturer={MANUFACTURER}", "vda5050.serial_number=strict"
    )
    workspace.revoke_robot(robot_id)
    wait_until(lambda: len(warehouse.action_fields) == 3, timeout_s=30)
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")


def test_pause_that_the_broker_denies_is_an_error(workspace: Workspace) -> None:
    warehouse = Warehouse(workspace, "2.1.0", "uagv/v2")
    robot_id = warehouse.start_robot("denied")
    warehouse.broker.stop_process()
    # An empty access control list denies every topic.
    warehouse.start_broker("acl_file /dev/null\n")
    workspace.revoke_robot(robot_id)
    wait_until(lambda: "'denied') is not paused" in warehouse.bridge.read_log())
    assert not warehouse.paused_by_serial_number["denied"]
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")


def test_outage_pauses_no_robot(tmp_path: Path) -> None:
    with Workspace(tmp_path, tmp_path / "cluster/operator.toml") as workspace:
        with run_cluster(tmp_path):
            warehouse = Warehouse(workspace, "3.0.0", "vda5050/v3")
            warehouse.start_robot("active")
        wait_until(lambda: "cannot read revocations" in warehouse.bridge.read_log())
        warehouse.bridge.popen.send_signal(signal.SIGHUP)
        assert warehouse.check_silence()
        assert (warehouse.actions, warehouse.paused_by_serial_number) == ([], {"active": False})
        assert warehouse.bridge.popen.poll() is None


@pytest.mark.parametrize("serial_number", ["", "a/b", "+", "#", "$SYS", "a\uffff"])
def test_label_that_is_not_one_topic_level_is_rejected(serial_number: str) -> None:
    assert (
        parse_vehicle(
            {"vda5050.manufacturer": MANUFACTURER, "vda5050.serial_number": serial_number}
        )
        is None
    )
