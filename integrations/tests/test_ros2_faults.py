"""The ROS 2 adapter with malformed messages, a failing disk and a blocked standard error."""

import math
import subprocess
import sys
import threading
import time
from pathlib import Path
from unittest.mock import patch

import pytest
from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.pub import DataWriter
from harness import Workspace, wait_until
from qlease_ros2.messages import (
    LATCHED_INPUT_QOS_PROFILES,
    Header,
    SpeedLimit,
    String,
    Time,
    Twist,
    TwistStamped,
    Vector3,
    create_topic,
)
from qlease_ros2.outputs import SpeedLimitOutput
from qlease_ros2.state import InputLimits, read_limits, write_limits
from qlease_ros2.surroundings import MissingInputError, ZoneInput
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
    wait_until(lambda: "cmd_vel_unclamped: cannot decode" in adapter.log_path.read_text())
    wait_until(lambda: check_speed(TwistStamped(HEADER, Twist(Vector3(0.1))), 0.1))


def test_zone_lasts_exactly_as_long_as_its_own_publisher(participant: DomainParticipant) -> None:
    # Endpoints of one process match synchronously. Half of the random handles have the top bit set.
    zone_input = ZoneInput(participant, "local_zone", None)
    _silent_writer = create_writer(participant, "local_zone", String)
    for _ in range(32):
        writer = create_writer(participant, "local_zone", String)
        writer.write(String("dock"))
        assert zone_input.read_zone() == "dock"
        del writer
        with pytest.raises(MissingInputError, match="has exited"):
            wait_until(lambda: zone_input.read_zone() != "dock", timeout_s=20)


def test_newest_limit_is_stored_after_a_blocked_and_failed_write(tmp_path: Path) -> None:
    path = tmp_path / "limits.json"
    limits = InputLimits(["filter"], path)
    has_started, may_fail = threading.Event(), threading.Event()

    def fail_sync(_descriptor: int) -> None:
        assert threading.current_thread() is not threading.main_thread()
        has_started.set()
        may_fail.wait()
        raise OSError("disk failure")

    with patch("os.fsync", fail_sync):
        limits.set_limit("filter", 0.5)
        assert has_started.wait(60)
        assert limits.get_minimum() == 0.5
    may_fail.set()
    wait_until(lambda: read_limits(path) == {"filter": 0.5})


def kill_during_write(path: Path, function_name: str) -> None:
    """Apply a limit of 0.5 in a process that is killed when its write calls `function_name`."""
    program = f"""
import json, os, pathlib, signal
from qlease_ros2.state import InputLimits
limits = InputLimits(["filter"], pathlib.Path({str(path)!r}))
{function_name} = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
limits.set_limit("filter", 0.5)
signal.pause()
"""
    assert subprocess.run([sys.executable, "-c", program], timeout=60).returncode == -9


@pytest.mark.parametrize(
    ("function_name", "stored", "expected"),
    [
        ("os.fsync", {}, 0.5),
        ("os.fsync", {"filter": 0.8}, 0.5),
        ("os.fsync", {"filter": 0.2}, 0.2),
        ("json.dump", {"filter": 0.2}, 0.2),
    ],
)
def test_lower_limit_survives_a_kill_during_a_write(
    tmp_path: Path, function_name: str, stored: dict[str, float], expected: float
) -> None:
    path = tmp_path / "limits.json"
    write_limits(path, stored)
    kill_during_write(path, function_name)
    assert InputLimits(["filter"], path).get_minimum() == expected
    assert read_limits(path) == {"filter": expected}


@pytest.mark.parametrize(
    ("action", "discovery_timeout_s", "expected"),
    [("none", 0, 0.5), ("delete", math.inf, 0.5), ("delete", 0, 1.5), ("publish", math.inf, 1.0)],
)
def test_stored_limit_lasts_until_its_publisher_replaces_it_or_is_deleted(
    tmp_path: Path,
    participant: DomainParticipant,
    action: str,
    discovery_timeout_s: float,
    expected: float,
) -> None:
    # Endpoints of one process match and deliver synchronously.
    topic, path = f"test_{participant.guid.hex}/limit", tmp_path / "limits.json"
    writers = [create_writer(participant, topic, SpeedLimit) for _ in range(2)]

    def run_adapter(limits_by_index: dict[int, float]) -> float:
        inputs = InputLimits([topic], path)
        with patch("qlease_ros2.outputs.DISCOVERY_TIMEOUT_S", discovery_timeout_s):
            output = SpeedLimitOutput(participant, f"{topic}_output", inputs, 2.0)
        for index, limit in limits_by_index.items():
            writers[index].write(SpeedLimit(HEADER, False, limit))
        assert output.receive_limits() == []
        with patch("qlease_ros2.state.FINAL_WRITE_TIMEOUT_S", None):
            inputs.close()
        return inputs.get_minimum()

    assert run_adapter({0: 1.5, 1: 0.5}) == 0.5
    assert run_adapter({0: 1.5}) == 0.5
    if action == "delete":
        del writers[1]
    assert run_adapter({0: 1.5, 1: 1.0} if action == "publish" else {0: 1.5}) == expected


@pytest.mark.parametrize(
    ("limits", "deleted_count", "discovery_timeout_s", "expected"),
    [
        ([0.5, 0.0], 1, 0, math.inf),
        ([0.5, 1.5], 2, 0, 1.5),
        ([0.5, 0.0], 1, math.inf, 0.5),
        ([0.5, 0.0], 0, 0, 0.5),
        ([0.0, 0.5], 2, 0, 0.5),
    ],
)
def test_superseded_limit_of_a_deleted_publisher_expires_without_a_new_message(
    tmp_path: Path,
    participant: DomainParticipant,
    limits: list[float],
    deleted_count: int,
    discovery_timeout_s: float,
    expected: float,
) -> None:
    topic, path = f"test_{participant.guid.hex}/limit", tmp_path / "limits.json"
    writers = [create_writer(participant, topic, SpeedLimit) for _ in limits]
    inputs = InputLimits([topic], path)
    output = SpeedLimitOutput(participant, f"{topic}_output", inputs, 2.0)
    for index, limit in enumerate(limits):
        writers[index].write(SpeedLimit(HEADER, False, limit))
    assert output.receive_limits() == []
    assert inputs.get_minimum() == 0.5
    with patch("qlease_ros2.state.FINAL_WRITE_TIMEOUT_S", None):
        inputs.close()

    del writers[:deleted_count]
    inputs = InputLimits([topic], path)
    with patch("qlease_ros2.outputs.DISCOVERY_TIMEOUT_S", discovery_timeout_s):
        output = SpeedLimitOutput(participant, f"{topic}_output", inputs, 2.0)
    assert output.receive_limits() == []
    inputs.close()
    assert inputs.get_minimum() == expected


def test_redelivered_zone_does_not_replace_a_newer_one(participant: DomainParticipant) -> None:
    topic = f"test_{participant.guid.hex}/zone"
    zone_input = ZoneInput(participant, topic, None)
    writers = [create_writer(participant, topic, String) for _ in range(2)]
    timestamp = time.time_ns()
    for index, zone, offset_ns, expected in [
        (0, "dock", 0, "dock"),
        (1, "lift", 1, "lift"),
        (0, "dock", 0, "lift"),
        (0, "dock", 2, "dock"),
    ]:
        writers[index].write(String(zone), timestamp + offset_ns)
        assert zone_input.read_zone() == expected


@pytest.mark.parametrize(("published_limit", "expected"), [(1.5, 1.5), (0.0, math.inf)])
def test_latched_limit_is_the_newest_after_a_restart_only_if_it_is_published_again(
    tmp_path: Path, participant: DomainParticipant, published_limit: float, expected: float
) -> None:
    topic, path = f"test_{participant.guid.hex}/limit", tmp_path / "limits.json"
    dds_topic = create_topic(participant, topic, SpeedLimit)
    latched_writer = DataWriter(participant, dds_topic, LATCHED_INPUT_QOS_PROFILES[-1])
    inputs = InputLimits([topic], path)
    output = SpeedLimitOutput(participant, f"{topic}_output", inputs, 2.0)
    latched_writer.write(SpeedLimit(HEADER, False, published_limit))
    assert output.receive_limits() == []
    create_writer(participant, topic, SpeedLimit).write(SpeedLimit(HEADER, False, 0.5))
    assert output.receive_limits() == []
    with patch("qlease_ros2.state.FINAL_WRITE_TIMEOUT_S", None):
        inputs.close()

    inputs = InputLimits([topic], path)
    output = SpeedLimitOutput(participant, f"{topic}_output", inputs, 2.0)
    assert output.receive_limits() == []
    assert inputs.get_minimum() == 0.5
    latched_writer.write(SpeedLimit(HEADER, False, published_limit))
    assert output.receive_limits() == []
    inputs.close()
    assert inputs.get_minimum() == expected


def test_expected_failure_limit_survives_a_kill_before_its_write(tmp_path: Path) -> None:
    path = tmp_path / "limits.json"
    kill_during_write(path, "json.dump")
    limit = InputLimits(["filter"], path).get_minimum()
    with pytest.raises(AssertionError, match="known bug"):
        assert limit == 0.5, "known bug ros2-kill-forgets-limit"


@pytest.mark.parametrize("package", ["qlease_ros2", "qlease_vda5050"])
def test_logging_does_not_wait_for_standard_error(package: str) -> None:
    program = f"""
import logging, os
from {package}.logs import configure_logging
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
