"""The ROS 2 adapter with malformed messages and a blocked standard error."""

import math
import subprocess
import sys

import pytest
from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from harness import Workspace, wait_until
from qlease_ros2.inputs import InputTopic, MissingInputError
from qlease_ros2.messages import (
    INPUT_QOS_PROFILES,
    LATCHED_QOS,
    Header,
    SpeedLimit,
    String,
    Time,
    Twist,
    TwistStamped,
    Vector3,
)
from test_ros2 import HEADER, create_reader, create_writer, participant, start_adapter

__all__ = ["participant"]


def encode_in_latin_1(message: IdlStruct) -> IdlStruct:
    """Make `message` serialize its question mark as a byte that is invalid in UTF-8."""
    content = message.serialize().replace(b"map?", b"map\xfc")
    message.serialize = lambda *_, **__: content
    return message


@pytest.mark.parametrize("is_decodable", [False, True])
def test_malformed_limit_gives_the_conservative_speed_until_a_valid_one(
    workspace: Workspace, participant: DomainParticipant, is_decodable: bool
) -> None:
    state_file = workspace.directory / "limits.json"
    agent, _ = start_adapter(workspace, "--limit-input=filter_limit", f"--state-file={state_file}")
    writer = create_writer(participant, "filter_limit", SpeedLimit)
    reader = create_reader(participant, "speed_limit", SpeedLimit)

    def check_limit(message: SpeedLimit, expected_limit: float) -> bool:
        writer.write(message)
        return expected_limit in [sample.speed_limit for sample in reader.take(100)]

    wait_until(lambda: check_limit(SpeedLimit(HEADER, False, 1.5), 1.5))
    malformed = (
        SpeedLimit(HEADER, False, math.nan)
        if is_decodable
        else encode_in_latin_1(SpeedLimit(Header(Time(), "map?"), False, 1.0))
    )
    wait_until(lambda: check_limit(malformed, 0.3), timeout_s=20)
    wait_until(
        lambda: (
            workspace.read_agent_json("status", agent.robot_id).get("limit_reason")
            == "invalid_check"
        )
    )
    wait_until(lambda: check_limit(SpeedLimit(HEADER, False, 1.4), 1.4))


def test_undecodable_command_is_replaced_by_zero(
    workspace: Workspace, participant: DomainParticipant
) -> None:
    adapter = workspace.start_adapter(workspace.directory / "absent.sock", "--cmd-vel-timeout=600")
    writer = create_writer(participant, "cmd_vel_unclamped", TwistStamped)
    reader = create_reader(participant, "cmd_vel_limited", TwistStamped)

    def check_speed(command: TwistStamped, expected_speed: float) -> bool:
        writer.write(command)
        return expected_speed in [sample.twist.linear.x for sample in reader.take(100)]

    wait_until(lambda: check_speed(TwistStamped(HEADER, Twist(Vector3(0.2))), 0.2))
    malformed = encode_in_latin_1(TwistStamped(Header(Time(), "map?"), Twist(Vector3(0.2))))
    wait_until(lambda: check_speed(malformed, 0.0), timeout_s=20)
    wait_until(lambda: "cmd_vel_unclamped: cannot decode" in adapter.read_log())
    wait_until(lambda: check_speed(TwistStamped(HEADER, Twist(Vector3(0.1))), 0.1))


def test_zone_lasts_exactly_as_long_as_its_own_publisher(participant: DomainParticipant) -> None:
    # Endpoints of one process match synchronously. Half of the random handles have the top bit set.
    topic = InputTopic(
        participant, "local_zone", String, INPUT_QOS_PROFILES, lambda item: item.data
    )
    _silent_writer = create_writer(participant, "local_zone", String, LATCHED_QOS)

    def read_zone() -> str:
        topic.receive_messages(0)
        return topic.read_value(0, 0)

    for _ in range(32):
        writer = create_writer(participant, "local_zone", String, LATCHED_QOS)
        writer.write(String("dock"))
        assert read_zone() == "dock"
        del writer
        with pytest.raises(MissingInputError, match="has exited"):
            wait_until(lambda: read_zone() != "dock", timeout_s=20)


def test_logging_does_not_wait_for_standard_error() -> None:
    program = """
import logging, os
from qlease_ros2.logs import configure_logging
configure_logging()
for _ in range(10_000):
    logging.error("x" * 1000)
os._exit(0)
"""
    with subprocess.Popen([sys.executable, "-c", program], stderr=subprocess.PIPE) as process:
        try:
            assert process.wait(60) == 0
        finally:
            process.kill()
