"""The speed limits that `qlease-ros2` takes from other sources, across faults and restarts."""

import json
import math
import os
import signal
import time
from pathlib import Path

import pytest
from qlease_ros2.messages import SpeedLimit, String
from qlease_ros2.state import ANY_GUID, SourceFile

from .harness import Cluster, run_command, wait_until
from .harness.ros2 import (
    CONSERVATIVE_SPEED_M_S,
    LATCHED_QOS,
    LEASE_EXPIRY_S,
    Ros2Robot,
    SourceNode,
    create_limit,
)
from .ros2_fixtures import StartRobot, start_robot

__all__ = ["start_robot"]

OPTIONS = ("--limit-input=filter", "--state-file=state/limits.json")
SLOW_SYNC = "strace -f -qq --seccomp-bpf -o /dev/null -e fsync -e inject=fsync:delay_exit=3s"


@pytest.fixture(autouse=True)
def create_state_directory(shared_cluster: Cluster) -> None:
    Path("state").mkdir()


def apply_limit(robot: Ros2Robot, source: SourceNode, expected: float, index: int = 0) -> None:
    def is_applied() -> bool:
        source.publish_value(index)
        return robot.read_limit() == expected

    wait_until(is_applied, f"the limit is {expected}")


def test_silent_filter_never_slows_the_robot(start_robot: StartRobot) -> None:
    robot = start_robot(*OPTIONS)
    robot.wait_for_limit(math.inf)
    robot.adapter.stop_process()
    writer = robot.create_writer("filter", SpeedLimit)
    for _ in range(2):
        robot.start_adapter()
        wait_until(writer.get_matched_subscriptions, "the filter is discovered")
        wait_until(lambda: str(writer.guid) in Path("state/limits.json").read_text(), "its GUID")
        robot.wait_for_limit(math.inf)
        robot.adapter.stop_process()


def test_limit_outlasts_the_clearing_of_a_costmap(start_robot: StartRobot) -> None:
    robot = start_robot(*OPTIONS)
    robot.publish_limit(robot.create_writer("filter", SpeedLimit), 0.5, 0.5)
    writer = robot.create_writer("filter", SpeedLimit)
    robot.assert_limit_holds(0.5, 2)
    robot.adapter.stop_process()
    del writer
    writer = robot.create_writer("filter", SpeedLimit)
    robot.start_adapter()
    robot.assert_limit_holds(0.5, 2)
    robot.publish_limit(writer, 0, math.inf)


@pytest.mark.parametrize("ending", ["stop", "kill", "slow_sync", "freed_disk", "full_disk"])
def test_limit_that_changes_during_a_restart_is_not_exceeded(
    shared_cluster: Cluster, start_robot: StartRobot, ending: str
) -> None:
    state_directory = Path("state").resolve()
    if ending.endswith("disk"):
        shared_cluster.sandbox.mount_small_disk(state_directory)
        shared_cluster.sandbox.fill_disk(state_directory)
    robot = start_robot(*OPTIONS, wrapper=SLOW_SYNC.split() if ending == "slow_sync" else ())
    source = robot.start_source("filter", "1.5", "0.4")
    apply_limit(robot, source, 1.5)
    if ending == "stop":
        robot.adapter.stop_process()
    elif ending == "slow_sync":
        tracer_id = robot.adapter.popen.pid
        children = Path(f"/proc/{tracer_id}/task/{tracer_id}/children").read_text()
        os.kill(int(children), signal.SIGTERM)
        robot.adapter.wait_for_exit()
    else:
        robot.adapter.kill_process()
    if ending == "freed_disk":
        (state_directory / "filler").unlink()
    source.publish_value(1)
    robot.start_adapter()
    robot.adapter.wait_for_log("filter may have changed")
    robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 2)
    apply_limit(robot, source, 0.4, index=1)
    if ending.endswith("disk"):
        run_command("umount --lazy", state_directory)


def test_restart_of_the_source_ends_an_unknown_limit(start_robot: StartRobot) -> None:
    robot = start_robot(*OPTIONS)
    source = robot.start_source("filter", "0.5")
    apply_limit(robot, source, 0.5)
    robot.adapter.kill_process()
    source.kill_process()
    robot.start_adapter()
    robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 1)
    robot.start_source("filter", "0.5")
    robot.wait_for_limit(math.inf)


@pytest.mark.parametrize("is_low_first", [False, True])
def test_stalled_source_of_a_shared_topic_keeps_its_limit(
    start_robot: StartRobot, is_low_first: bool
) -> None:
    robot = start_robot(*OPTIONS)
    limits = ["0.5", "1.5"] if is_low_first else ["1.5", "0.5"]
    sources = {limit: robot.start_source("filter", limit) for limit in limits}
    apply_limit(robot, sources["1.5"], 1.5)
    apply_limit(robot, sources["0.5"], 0.5)
    robot.adapter.wait_for_log("filter has 2 publishers")
    sources["0.5"].pause_process()
    for _ in range(LEASE_EXPIRY_S):
        sources["1.5"].publish_value()
        robot.assert_limit_holds(0.5, 1)
    robot.adapter.stop_process()
    sources["0.5"].resume_process()
    robot.start_adapter()
    for _ in range(LEASE_EXPIRY_S):
        sources["1.5"].publish_value()
        robot.assert_limit_holds(0.5, 1)
    apply_limit(robot, sources["0.5"], 0.5)


def test_latched_limit_does_not_replace_that_of_an_exited_source(start_robot: StartRobot) -> None:
    robot = start_robot(*OPTIONS)
    latched_writer = robot.create_writer("filter", SpeedLimit, LATCHED_QOS)
    robot.publish_limit(latched_writer, 1.5, 1.5)
    robot.publish_limit(robot.create_writer("filter", SpeedLimit), 0.5, 0.5)
    robot.assert_limit_holds(0.5, 2)
    robot.adapter.stop_process()
    robot.start_adapter()
    robot.assert_limit_holds(0.5, LEASE_EXPIRY_S)
    robot.publish_limit(robot.create_writer("filter", SpeedLimit), 0, 1.5)


def test_latched_limit_applies_again_after_a_restart(start_robot: StartRobot) -> None:
    robot = start_robot(*OPTIONS)
    writer = robot.create_writer("filter", SpeedLimit, LATCHED_QOS)
    robot.publish_limit(writer, 1.5, 1.5)
    robot.adapter.kill_process()
    writer.write(create_limit(0.8))
    robot.start_adapter()
    robot.wait_for_limit(0.8)


def test_publisher_of_another_type_gives_the_conservative_speed(start_robot: StartRobot) -> None:
    robot = start_robot(*OPTIONS)
    robot.wait_for_limit(math.inf)
    writer = robot.create_writer("filter", String)
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
    robot.adapter.wait_for_log("filter has the type std_msgs::msg::dds_::String_")
    del writer
    robot.wait_for_limit(math.inf)


def test_slow_disk_delays_no_revocation(shared_cluster: Cluster, start_robot: StartRobot) -> None:
    (peer,) = shared_cluster.start_agents(shared_cluster.sandbox.create_name("peer"))
    options = ("--zone=dock", "--neighbour-input=neighbours", *OPTIONS)
    robot = start_robot(*options, wrapper=SLOW_SYNC.split())
    robot.repeat_message("neighbours", lambda: String(json.dumps([peer.robot_id])))
    robot.wait_for_limit(math.inf)
    writer = robot.create_writer("filter", SpeedLimit)
    robot.publish_limit(writer, 1.5, 1.5)
    shared_cluster.submit_change("robot revoke", peer.robot_id)
    acknowledged_at = time.monotonic()
    _writer = robot.create_writer("filter", SpeedLimit)
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
    assert time.monotonic() - acknowledged_at <= 2.5


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ('{"format_version": 1, "limits": {"/filter": 0.5, "/filter 01-ab": 0.5}}', ["01-ab"]),
        ('{"format_version": 1, "limits": {"filter": 0.5}}', [ANY_GUID]),
        ('{"format_version": 1, "limits": {}}', []),
        ('{"format_version": 2, "publishers": {"fil', [ANY_GUID]),
        ("\0\0\0", [ANY_GUID]),
        ("", [ANY_GUID]),
        ("max_speed: 2", None),
        ('{"format_version": 3}', None),
    ],
)
def test_state_file_opens_or_stays_untouched(content: str, expected: list[str] | None) -> None:
    path = Path("state/limits.json")
    path.write_text(content)
    if expected is None:
        with pytest.raises(ValueError, match=r"[Ee]xpect"):
            SourceFile(path)
        assert path.read_text() == content
        return
    source_file = SourceFile(path)
    source_file.close()
    assert source_file.list_stored_guids("filter") == expected
