"""The ROS 2 adapter against a real agent and Cyclone DDS endpoints, on loopback only."""

import json
import math
import signal
import socket
import struct
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import pytest
from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Policy, Qos
from cyclonedds.sub import DataReader
from harness import REPOSITORY, Agent, Process, Workspace, wait_until
from qlease_ros2.diagnostic_messages import DiagnosticArray
from qlease_ros2.discovery import LOCALHOST_CONFIG, create_domain, create_domain_config
from qlease_ros2.endpoints import PublisherDirectory, StatePublisher
from qlease_ros2.limits import CommandClamp, clamp_twist, decode_limit, encode_limit
from qlease_ros2.messages import (
    BEST_EFFORT_QOS,
    QOS,
    Header,
    SpeedLimit,
    String,
    Time,
    Twist,
    TwistStamped,
    Vector3,
    create_topic,
)
from qlease_ros2.outputs import summarize_status
from qlease_ros2.surroundings import Verdicts, merge_neighbours, parse_neighbours
from qlease_ros2.velocity import CommandPublisher, VelocityOutput

DOMAIN_ID = 77
HEADER = Header(Time(1, 2), "map")
LOOPBACK_CONFIG = """<CycloneDDS><Domain>
  <General>
    <Interfaces><NetworkInterface address="127.0.0.1"/></Interfaces>
    <AllowMulticast>false</AllowMulticast>
  </General>
  <Discovery>
    <ParticipantIndex>auto</ParticipantIndex>
    <MaxAutoParticipantIndex>4</MaxAutoParticipantIndex>
    <Peers><Peer address="127.0.0.1"/></Peers>
  </Discovery>
</Domain></CycloneDDS>"""


class MessageReader(DataReader):
    """Omits each `InvalidSample`, which has no data and reports that a writer has ended."""

    def take(self, count_max: int = 1) -> list:
        return [sample for sample in super().take(count_max) if sample.sample_info.valid_data]


@pytest.fixture
def participant(workspace: Workspace, monkeypatch: pytest.MonkeyPatch) -> DomainParticipant:
    workspace.environment |= {
        "CYCLONEDDS_URI": LOOPBACK_CONFIG,
        "ROS_LOCALHOST_ONLY": "1",
        "ROS_DOMAIN_ID": str(DOMAIN_ID),
    }
    monkeypatch.setenv("CYCLONEDDS_URI", LOOPBACK_CONFIG)
    return DomainParticipant(DOMAIN_ID)


def start_adapter(workspace: Workspace, *options: str) -> tuple[Agent, Process]:
    agent = workspace.start_agent()
    return agent, workspace.start_adapter(agent.socket_path, *options)


def test_subscriber_gets_the_minimum_limit_again_after_its_restart(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    agent, _ = start_adapter(
        workspace,
        "--limit-input=/filter_limit",
        f"--state-file={workspace.directory / 'limits.json'}",
    )
    writer = DataWriter(participant, create_topic(participant, "filter_limit", SpeedLimit), QOS)
    command = (sys.executable, Path(__file__).with_name("nav2_subscriber.py"), DOMAIN_ID)
    subscriber = workspace.start_program(*command)
    wait_until(lambda: subscriber.read_last_line() == "0.0")

    def check_limit(message: SpeedLimit, expected: str) -> bool:
        writer.write(message)
        return subscriber.read_last_line() == expected

    wait_until(lambda: check_limit(SpeedLimit(HEADER, True, 40.0), "0.8"))
    workspace.revoke_robot(agent.robot_id)
    wait_until(lambda: subscriber.read_last_line() == "0.3")
    subscriber.popen.kill()
    subscriber = workspace.start_program(*command)
    wait_until(lambda: subscriber.read_last_line() == "0.3")
    wait_until(lambda: check_limit(SpeedLimit(HEADER, False, 0.1), "0.1"))
    wait_until(lambda: check_limit(SpeedLimit(HEADER, False, 0.0), "0.3"))


@pytest.mark.parametrize("is_latched", [False, True], ids=["best_effort", "transient_local"])
def test_input_limit_applies_with_any_publisher_qos(
    workspace: Workspace, participant: DomainParticipant, is_latched: bool
) -> None:
    policy = Policy.Durability.TransientLocal if is_latched else Policy.Reliability.BestEffort
    writer = DataWriter(
        participant, create_topic(participant, "filter_limit", SpeedLimit), Qos(policy, base=QOS)
    )
    reader = MessageReader(participant, create_topic(participant, "speed_limit", SpeedLimit), QOS)
    message = SpeedLimit(HEADER, False, 0.5)
    writer.write(message)
    state_file = workspace.directory / "limits.json"
    start_adapter(workspace, "--limit-input=filter_limit", f"--state-file={state_file}")

    def check_limit() -> bool:
        if not is_latched:
            writer.write(message)
        return [sample.speed_limit for sample in reader.take()] == [0.5]

    wait_until(check_limit, timeout_s=20)


@pytest.mark.parametrize(
    ("environment", "is_local"),
    [
        ({}, False),
        ({"ROS_LOCALHOST_ONLY": "0", "ROS_AUTOMATIC_DISCOVERY_RANGE": "SUBNET"}, False),
        ({"ROS_LOCALHOST_ONLY": "1"}, True),
        ({"ROS_AUTOMATIC_DISCOVERY_RANGE": "LOCALHOST"}, True),
    ],
)
def test_discovery_follows_the_ros_variables(environment: dict[str, str], is_local: bool) -> None:
    config = create_domain_config(environment | {"CYCLONEDDS_URI": "user.xml"})
    assert config.split(",") == [LOCALHOST_CONFIG] * is_local + ["user.xml"]


@pytest.mark.parametrize("is_stamped", [False, True])
def test_commands_are_clamped_when_the_agent_freezes(
    workspace: Workspace, participant: DomainParticipant, is_stamped: bool
) -> None:
    agent, adapter = start_adapter(workspace, *([] if is_stamped else ["--no-stamped"]))
    message_type = TwistStamped if is_stamped else Twist
    writer = DataWriter(
        participant, create_topic(participant, "cmd_vel_unclamped", message_type), QOS
    )
    reader = MessageReader(participant, create_topic(participant, "cmd_vel", message_type), QOS)

    def create_command(speed: float) -> Twist | TwistStamped:
        twist = Twist(Vector3(x=speed), Vector3(z=speed / 2))
        return TwistStamped(HEADER, twist) if is_stamped else twist

    def check_output(expected_speed: float) -> bool:
        writer.write(create_command(1.2))
        return reader.take() == [create_command(expected_speed)]

    wait_until(lambda: check_output(1.2))
    adapter.popen.send_signal(signal.SIGHUP)
    agent.program.pause_process()
    wait_until(lambda: check_output(0.3))
    wait_until(lambda: reader.take() == [create_command(0.0)])


def create_writer(
    participant: DomainParticipant, topic: str, message_type: type, qos: Qos = QOS
) -> DataWriter:
    return DataWriter(participant, create_topic(participant, topic, message_type), qos)


def create_reader(participant: DomainParticipant, topic: str, message_type: type) -> DataReader:
    qos = Qos(Policy.History.KeepAll, base=QOS)
    return MessageReader(participant, create_topic(participant, topic, message_type), qos)


def wait_for_speed(writer: DataWriter, reader: DataReader, expected_speed: float) -> None:
    def check_output() -> bool:
        writer.write(Twist(Vector3(1.2)))
        return Twist(Vector3(expected_speed)) in reader.take(100)

    wait_until(check_output, timeout_s=20)


def test_best_effort_twist_flows_by_default_even_before_the_agent_starts(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    robot_id = workspace.enrol_robot()
    workspace.start_adapter(workspace.directory / robot_id / "agent.sock")
    writer = create_writer(participant, "cmd_vel_unclamped", Twist, BEST_EFFORT_QOS)
    reader = create_reader(participant, "cmd_vel", Twist)
    wait_for_speed(writer, reader, 0.3)
    workspace.start_agent(robot_id)
    wait_for_speed(writer, reader, 1.2)


def test_agent_unit_does_not_wait_for_the_network() -> None:
    unit = (REPOSITORY / "deploy/systemd/qlease-agent.service").read_text()
    assert "network-online.target" not in unit


def test_command_that_bypasses_the_clamp_is_corrected_and_wrong_topics_are_reported(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    adapter = workspace.start_adapter(workspace.directory / "absent.sock", "--no-stamped")
    writers = [
        create_writer(participant, "cmd_vel", Twist),
        create_writer(participant, "cmd_vel_unclamped", TwistStamped),
    ]
    wait_for_speed(writers[0], create_reader(participant, "cmd_vel", Twist), 0.3)
    wait_until(
        lambda: "has the type geometry_msgs::msg::dds_::TwistStamped_" in adapter.read_last_line()
    )
    status = wait_until(create_reader(participant, "diagnostics", DiagnosticArray).take)[0].status[
        0
    ]
    assert status.level == 2
    assert "another node publishes cmd_vel" in status.message
    writers.clear()
    wait_until(lambda: adapter.read_last_line().endswith("limit 0.3 m/s: agent_unavailable"))


def test_drive_topic_gets_only_limited_commands_from_every_publisher(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    adapter = workspace.start_adapter(workspace.directory / "absent.sock")
    drive, recorder = (create_reader(participant, "cmd_vel_limited", Twist) for _ in range(2))
    for topic in ("cmd_vel_unclamped", "cmd_vel"):
        writer = create_writer(participant, topic, Twist)
        wait_for_speed(writer, drive, 0.3)
        wait_until(lambda: Twist() in drive.take(100))
    assert {command.linear.x for command in recorder.take(10_000)} == {0.3, 0.0}
    wait_until(lambda: adapter.read_last_line().endswith("limit 0.3 m/s: agent_unavailable"))


@pytest.mark.parametrize(
    ("drive_topic", "recorded_topics", "expected_problem_count"),
    [
        ("cmd_vel", ["cmd_vel_limited"], 1),
        ("cmd_vel", ["cmd_vel", "cmd_vel_limited"], 1),
        ("mistyped", ["cmd_vel", "cmd_vel_limited"], 1),
        ("cmd_vel_limited", ["cmd_vel", "cmd_vel_limited"], 0),
    ],
)
def test_recorder_neither_hides_nor_causes_the_bypass_error(
    participant: DomainParticipant,
    drive_topic: str,
    recorded_topics: list[str],
    expected_problem_count: int,
) -> None:
    # Endpoints of one process match synchronously.
    robot, recorder = DomainParticipant(DOMAIN_ID), DomainParticipant(DOMAIN_ID)
    prefix = f"test_{robot.guid.hex}/"
    _endpoints = [
        create_writer(robot, f"{prefix}cmd_vel", Twist),
        create_reader(robot, prefix + drive_topic, Twist),
        *(create_reader(recorder, prefix + topic, Twist) for topic in recorded_topics),
    ]
    output, drive = (
        CommandPublisher(participant, prefix + topic, 0.5)
        for topic in ("cmd_vel", "cmd_vel_limited")
    )
    velocity = VelocityOutput(participant, f"{prefix}input", output, drive, [Twist])
    publishers = PublisherDirectory(participant)
    publishers.receive_changes()
    velocity.follow_publishers(publishers)
    assert len(velocity.list_problems(publishers)) == expected_problem_count


def test_adapter_starts_beside_33_local_participants() -> None:
    domain_id = DOMAIN_ID + 1
    first_port = 7410 + 250 * domain_id
    with ExitStack() as sockets:
        for port in range(first_port, first_port + 2 * 33):
            sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
        assert create_domain(domain_id, {"ROS_LOCALHOST_ONLY": "1"}).get_participants() == []


def test_subscriber_that_matches_during_the_query_gets_the_state(
    participant: DomainParticipant,
) -> None:
    publisher = StatePublisher(participant, "state", String, repeat_interval_s=1)
    reader = create_reader(participant, "state", String)
    with patch.object(DataWriter, "get_matched_subscriptions", side_effect=[IndexError, [1]]):
        publisher.publish_state(0, None, lambda: String("text"))
    assert reader.take() == [String("text")]


def test_reader_returns_no_sample_for_a_deleted_writer(participant: DomainParticipant) -> None:
    # Endpoints of one process match synchronously.
    reader = create_reader(participant, "deleted", String)
    writer = create_writer(participant, "deleted", String)
    writer.write(String("text"))
    assert reader.take() == [String("text")]
    del writer
    assert reader.take() == []


def test_status_names_what_is_not_checked() -> None:
    verdicts = Verdicts(math.inf, None)
    assert summarize_status(verdicts, [], checks_neighbours=True) == (0, "no limit")
    level, summary = summarize_status(verdicts, [], checks_neighbours=False)
    assert level == 1
    assert "--neighbour-input" in summary


def test_unchanged_speed_limit_is_not_published_in_every_cycle(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    workspace.start_adapter(workspace.directory / "absent.sock")
    reader = create_reader(participant, "speed_limit", SpeedLimit)
    wait_until(reader.take)
    time.sleep(2)
    assert len(reader.take(100)) <= 2


def test_only_valid_inputs_give_full_speed(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    start_adapter(
        workspace, "--zone-input=zone", "--neighbour-input=front", "--neighbour-input=rear"
    )
    writers = {
        topic: create_writer(participant, topic, String) for topic in ("zone", "front", "rear")
    }
    reader = create_reader(participant, "qlease/verdicts", String)

    def wait_for_verdicts(inputs: dict[str, str], expected_text: str) -> dict[str, object]:
        def find_message() -> str | None:
            for topic, text in inputs.items():
                writers[topic].write(String(text))
            return next(
                (item.data for item in reader.take(100) if expected_text in item.data), None
            )

        return json.loads(wait_until(find_message, timeout_s=20))

    valid = {"zone": "zone-0", "front": "[]", "rear": '{"neighbours": [], "approaching": ["a"]}'}
    for inputs, expected_text in [
        ({"front": "[]", "rear": "[]"}, "no message on zone"),
        (valid | {"zone": "zone-1"}, "zone_not_admitted"),
        (valid | {"zone": "absent"}, "is unknown"),
        (valid | {"front": '["a/b"]'}, "contains '/'"),
        (valid | {"front": "a, b"}, "front: message is not JSON"),
        (valid | {"rear": "[null]"}, "unidentified"),
        ({"zone": "zone-0", "front": "[]"}, "no message on rear"),
    ]:
        assert wait_for_verdicts(inputs, expected_text)["speed_limit_m_s"] == 0.3
        assert wait_for_verdicts(valid, '"speed_limit_m_s": null')["zone"] == "zone-0"
    del writers["zone"], valid["zone"]
    assert wait_for_verdicts(valid, "zone has exited")["speed_limit_m_s"] == 0.3


@pytest.mark.parametrize(
    "text",
    [
        "",
        "null",
        "{}",
        '"a"',
        "[1]",
        '{"neighbours": [], "neighbors": ["a"]}',
        pytest.param("[" * 100_000, id="nested"),
    ],
)
def test_malformed_neighbour_message_is_not_an_empty_list(text: str) -> None:
    with pytest.raises(ValueError, match=r"expected|not JSON"):
        parse_neighbours(text)


def test_id_is_repeated_only_if_one_source_repeats_it() -> None:
    sources = [["a", "b", "b", None], ["a", "b", None]]
    assert merge_neighbours(sources) == ["a", "b", "b", None, None]


def test_speed_limit_has_the_cdr_layout_of_the_nav2_message() -> None:
    expected = b"\0\1\0\0" + struct.pack("<iII4s?7xd", 1, 2, 4, b"map\0", False, 0.3)
    assert SpeedLimit(HEADER, False, 0.3).serialize() == expected


def test_limit_never_raises_the_maximum_speed() -> None:
    assert encode_limit(0.3, max_speed=0.2) == 0.0


@pytest.mark.parametrize("value", [-1.0, 101.0, math.nan, math.inf])
def test_invalid_input_limit_is_refused(value: float) -> None:
    with pytest.raises(ValueError, match="out of range"):
        decode_limit(SpeedLimit(HEADER, True, value), max_speed=2.0)


def test_clamp_limits_the_norm_and_zeroes_non_finite_commands() -> None:
    assert clamp_twist(Twist(Vector3(-3.0, 4.0)), 2.5) == Twist(Vector3(-1.5, 2.0))
    assert clamp_twist(Twist(Vector3(math.nan, 4.0)), 2.5) == Twist()


def test_last_command_is_corrected_once_when_the_limit_falls_and_when_it_expires() -> None:
    clamp = CommandClamp(command_timeout_s=0.5)
    clamp.handle_command(0.0, Twist(Vector3(1.0)), math.inf)
    corrections = [clamp.poll_correction(now, 0.25) for now in (0.1, 0.2, 0.5, 0.6)]
    assert corrections == [Twist(Vector3(0.25)), None, Twist(), None]
