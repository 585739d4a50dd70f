"""The zone and the neighbours that `qlease-ros2` checks, and its launch arguments."""

import json
import math
from pathlib import Path

import pytest
from qlease_ros2.arguments import parse_arguments
from qlease_ros2.messages import SpeedLimit, String

from .harness import Cluster, wait_until
from .harness.ros2 import CONSERVATIVE_SPEED_M_S, LATCHED_QOS, create_raw_string, take_messages
from .ros2_fixtures import StartRobot, start_robot

__all__ = ["start_robot"]

NEIGHBOUR_OPTIONS = ("--zone=dock", "--neighbour-input=front")
REQUIRED_OPTIONS = ["--agent-socket=agent.sock", "--max-speed=2"]


def test_second_sensor_on_one_topic_gives_the_conservative_speed(start_robot: StartRobot) -> None:
    robot = start_robot(*NEIGHBOUR_OPTIONS)
    robot.repeat_message("front", lambda: String("[]"))
    robot.wait_for_limit(math.inf)
    writer = robot.create_writer("front", String)
    robot.adapter.wait_for_log("front has 2 publishers")
    writer.write(String("[null]"))
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
    robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 3)
    del writer
    robot.wait_for_limit(math.inf)


def test_older_of_two_latched_zones_never_applies(start_robot: StartRobot) -> None:
    robot = start_robot("--zone-input=zone")
    older, newer = robot.start_source("zone", "dock"), robot.start_source("zone", "aisle")
    older.publish_value()
    robot.wait_for_limit(math.inf)
    newer.publish_value()
    for restart_count in range(5):
        wait_until(
            lambda count=restart_count: robot.adapter.read_log().count("has 2 publishers") > count,  # type: ignore[misc]
            "both zones have arrived",
        )
        robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
        robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 1)
        robot.adapter.stop_process()
        robot.start_adapter()


def test_zone_ends_with_its_publisher_until_a_successor_names_one(start_robot: StartRobot) -> None:
    robot = start_robot("--zone-input=zone")
    source = robot.start_source("zone", "dock")
    source.publish_value()
    robot.wait_for_limit(math.inf)
    source.kill_process()
    successor = robot.start_source("zone", "dock")
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S, 30)
    successor.publish_value()
    robot.wait_for_limit(math.inf)


def test_undecodable_zone_ends_with_a_successor_of_another_qos(start_robot: StartRobot) -> None:
    robot = start_robot("--zone-input=zone")
    writer = robot.create_writer("zone", String, LATCHED_QOS)
    writer.write(create_raw_string(b"S\xfcd"))
    robot.adapter.wait_for_log("cannot decode")
    del writer
    robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 1)
    robot.repeat_message("zone", lambda: String("dock"))
    robot.wait_for_limit(math.inf)


def test_zone_that_is_not_latched_expires(start_robot: StartRobot) -> None:
    robot = start_robot("--zone-input=zone")
    writer = robot.create_writer("zone", String)

    def has_full_speed() -> bool:
        writer.write(String("dock"))
        return robot.read_limit() == math.inf

    wait_until(has_full_speed, "the zone applies")
    robot.adapter.wait_for_log("no message on zone for 2.0 s")
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)


def test_undecodable_zone_lasts_until_a_valid_one(start_robot: StartRobot) -> None:
    robot = start_robot("--zone-input=zone")
    writer = robot.create_writer("zone", String, LATCHED_QOS)
    for _ in range(2):
        writer.write(String("dock"))
        robot.wait_for_limit(math.inf)
        writer.write(create_raw_string("kühlraum".encode("latin-1")))
        robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
        robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 8)


@pytest.mark.parametrize(
    "content",
    [
        '{"neighbours":["amr-ü"]}'.encode("latin-1"),
        b'{"neighbours":[null],"neighbours":[]}',
        b'{"neighbors":[]}',
    ],
)
def test_malformed_neighbours_slow_the_robot_and_are_reported(
    shared_cluster: Cluster, start_robot: StartRobot, content: bytes
) -> None:
    robot, contents = start_robot(*NEIGHBOUR_OPTIONS), [b"[]"]
    robot.repeat_message("front", lambda: create_raw_string(contents[-1]))
    robot.wait_for_limit(math.inf)

    def count_slowed_robots() -> int:
        metrics = "".join(item.read_endpoint("metrics")[1] for item in shared_cluster.gateways)
        lines = [
            line
            for line in metrics.splitlines()
            if line.startswith("qlease_gateway_robots{") and 'reason="invalid_check"' in line
        ]
        return sum(int(line.split()[-1]) for line in lines)

    wait_until(lambda: count_slowed_robots() == 0, "no robot is slowed", interval_s=0.5)
    contents.append(content)
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
    robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 20)
    wait_until(count_slowed_robots, "a gateway counts the robot", 30, 0.5)
    contents.append(b"[]")
    robot.wait_for_limit(math.inf)
    wait_until(lambda: count_slowed_robots() == 0, "no robot is slowed", interval_s=0.5)


def test_silent_input_hides_no_contact(shared_cluster: Cluster, start_robot: StartRobot) -> None:
    suspect = shared_cluster.sandbox.create_name("suspect")
    shared_cluster.import_robots([suspect])
    robot = start_robot(*NEIGHBOUR_OPTIONS, "--neighbour-input=rear")
    robot.repeat_message("front", lambda: String(json.dumps([suspect])))
    robot.adapter.wait_for_log("no message on rear")

    def is_listed() -> bool:
        result = shared_cluster.read_json("robot explain", suspect, "--contacts", check=False)
        return robot.agent.robot_id in json.dumps(result["exposure"]["contacts"])

    wait_until(is_listed, "the contact is listed", 90, 1)


def test_observe_only_robot_is_slowed_only_without_its_agent(start_robot: StartRobot) -> None:
    robot = start_robot(*NEIGHBOUR_OPTIONS, agent_options=["--observe-only"])
    robot.wait_for_limit(math.inf)
    robot.agent.kill_process()
    robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)


def test_launch_file_sets_the_namespace_and_remaps_topics(start_robot: StartRobot) -> None:
    arguments = "--zone-input=zone --ros-args -r __node:=trust -r __ns:=/amr_1 -r zone:=/site/zone"
    robot = start_robot(*arguments.split(), "--log-level", "info", "--ros-args")
    reader = robot.create_reader("amr_1/speed_limit", SpeedLimit)
    writer = robot.create_writer("site/zone", String, LATCHED_QOS)
    writer.write(String("dock"))
    wait_until(lambda: 0 in [item.speed_limit for item in take_messages(reader)], "no limit")
    assert robot.read_limit() is None


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("--ros-args", "speed_limit"),
        ("--ros-args -r speed_limit:=a -r speed_limit:=b", "a"),
        ("--ros-args --remap /ns/speed_limit:=~/a -r __ns:=/ns -r __name:=node", "ns/node/a"),
        ("--ros-args -r other:speed_limit:=a -r qlease_ros2:speed_limit:=b", "b"),
        ("--ros-args -r rostopic://speed_limit:={node}/a -r __ns:=/", "qlease_ros2/a"),
        ("--ros-args -r __ns:=/ns -- --limit-output=/a", "a"),
        ("--ros-args -p use_sim_time:=false --params-file nav2.yaml", "speed_limit"),
        ("--ros-args -e /robot --disable-rosout-logs --log-level a:=debug", "speed_limit"),
    ],
)
@pytest.mark.usefixtures("sandbox")
def test_ros_arguments_resolve_topics(arguments: str, expected: str) -> None:
    Path("nav2.yaml").write_text("controller_server: {ros__parameters: {max_speed: 1}}")
    assert parse_arguments(REQUIRED_OPTIONS + arguments.split()).limit_output == expected


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("-p max_speed:=1", "pass --max-speed"),
        ("--params-file own.yaml", "pass --neighbour-input"),
        ("--params-file absent.yaml", "absent.yaml"),
        ("-r speed_limit", "expected NAME:=VALUE"),
        ("-r __ns:=amr", "does not start with a slash"),
        ("-r cmd_vel_unclamped:=cmd_vel", "topics must be distinct"),
        ("-r speed_limit:=a//b", "'/a//b' is invalid"),
        ("-r __ns:=/amr-1", "is invalid"),
        ("-- --limit-output=", "'/' is invalid"),
        ("--zone=dock", "unrecognized arguments: --zone=dock"),
    ],
)
@pytest.mark.usefixtures("sandbox")
def test_ros_argument_that_would_be_lost_is_refused(
    capsys: pytest.CaptureFixture[str], arguments: str, expected: str
) -> None:
    Path("own.yaml").write_text("/**: {ros__parameters: {neighbour_input: front}}")
    with pytest.raises(SystemExit):
        parse_arguments([*REQUIRED_OPTIONS, "--ros-args", *arguments.split()])
    assert expected in capsys.readouterr().err
