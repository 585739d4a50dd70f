"""The ROS 2 adapter against a real agent and Cyclone DDS endpoints, on loopback only."""

import math
import signal
import struct
import sys
from pathlib import Path

import pytest
from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Policy, Qos
from cyclonedds.sub import DataReader
from harness import Agent, Program, Workspace, wait_until
from qlease_ros2.discovery import LOCALHOST_CONFIG, create_domain_config
from qlease_ros2.limits import CommandClamp, clamp_twist, decode_limit, encode_limit
from qlease_ros2.messages import (
    QOS,
    Header,
    SpeedLimit,
    Time,
    Twist,
    TwistStamped,
    Vector3,
    create_topic,
)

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


@pytest.fixture
def participant(workspace: Workspace, monkeypatch: pytest.MonkeyPatch) -> DomainParticipant:
    workspace.environment |= {
        "CYCLONEDDS_URI": LOOPBACK_CONFIG,
        "ROS_LOCALHOST_ONLY": "1",
        "ROS_DOMAIN_ID": str(DOMAIN_ID),
    }
    monkeypatch.setenv("CYCLONEDDS_URI", LOOPBACK_CONFIG)
    return DomainParticipant(DOMAIN_ID)


def start_adapter(workspace: Workspace, *options: str) -> tuple[Agent, Program]:
    agent = workspace.start_agent()
    return agent, workspace.start_program(
        Path(sys.executable).with_name("qlease-ros2"),
        f"--agent-socket={agent.socket_path}",
        "--max-speed=2",
        *options,
    )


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
    subscriber.process.kill()
    subscriber = workspace.start_program(*command)
    wait_until(lambda: subscriber.read_last_line() == "0.3")
    wait_until(lambda: check_limit(SpeedLimit(HEADER, False, 0.1), "0.1"))
    wait_until(lambda: check_limit(SpeedLimit(HEADER, False, 0.0), "0.3"))


def test_input_limit_survives_a_restart_of_the_adapter(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    options = ["--limit-input=filter_limit", f"--state-file={workspace.directory / 'limits.json'}"]
    _, adapter = start_adapter(workspace, *options, "--limit-output=before")
    writer = DataWriter(participant, create_topic(participant, "filter_limit", SpeedLimit), QOS)
    before, after = (
        DataReader(participant, create_topic(participant, name, SpeedLimit), QOS)
        for name in ("before", "after")
    )

    def check_limit() -> bool:
        writer.write(SpeedLimit(HEADER, False, 0.5))
        return [sample.speed_limit for sample in before.take()] == [0.5]

    wait_until(check_limit)
    adapter.process.kill()
    start_adapter(workspace, *options, "--limit-output=after")
    assert wait_until(after.take)[0].speed_limit == 0.5


@pytest.mark.parametrize("is_latched", [False, True], ids=["best_effort", "transient_local"])
def test_input_limit_applies_with_any_publisher_qos(
    workspace: Workspace, participant: DomainParticipant, is_latched: bool
) -> None:
    policy = Policy.Durability.TransientLocal if is_latched else Policy.Reliability.BestEffort
    writer = DataWriter(
        participant, create_topic(participant, "filter_limit", SpeedLimit), Qos(policy, base=QOS)
    )
    reader = DataReader(participant, create_topic(participant, "speed_limit", SpeedLimit), QOS)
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
    reader = DataReader(participant, create_topic(participant, "cmd_vel", message_type), QOS)

    def create_command(speed: float) -> Twist | TwistStamped:
        twist = Twist(Vector3(x=speed), Vector3(z=speed / 2))
        return TwistStamped(HEADER, twist) if is_stamped else twist

    def check_output(expected_speed: float) -> bool:
        writer.write(create_command(1.2))
        return reader.take() == [create_command(expected_speed)]

    wait_until(lambda: check_output(1.2))
    adapter.process.send_signal(signal.SIGHUP)
    agent.program.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: check_output(0.3))
    wait_until(lambda: reader.take() == [create_command(0.0)])


def test_speed_limit_has_the_cdr_layout_of_the_nav2_message() -> None:
    expected = b"\0\1\0\0" + struct.pack("<iII4s?7xd", 1, 2, 4, b"map\0", False, 0.3)
    assert SpeedLimit(HEADER, False, 0.3).serialize() == expected


def test_limit_never_raises_the_maximum_speed() -> None:
    assert encode_limit(0.3, max_speed=0.2) == 0.0


@pytest.mark.parametrize("value", [-1.0, 101.0, math.nan, math.inf])
def test_invalid_input_limit_is_ignored(value: float) -> None:
    assert decode_limit(SpeedLimit(HEADER, True, value), max_speed=2.0) is None


def test_clamp_limits_the_norm_and_zeroes_non_finite_commands() -> None:
    assert clamp_twist(Twist(Vector3(-3.0, 4.0)), 2.5) == Twist(Vector3(-1.5, 2.0))
    assert clamp_twist(Twist(Vector3(math.nan, 4.0)), 2.5) == Twist()


def test_last_command_is_corrected_once_when_the_limit_falls_and_when_it_expires() -> None:
    clamp = CommandClamp(command_timeout_s=0.5)
    clamp.handle_command(0.0, Twist(Vector3(1.0)), math.inf)
    corrections = [clamp.poll_correction(now, 0.25) for now in (0.1, 0.2, 0.5, 0.6)]
    assert corrections == [Twist(Vector3(0.25)), None, Twist(), None]
