"""Apply qlease's speed limit to Nav2 and to velocity commands, and publish its verdicts."""

import argparse
import math
import os
from collections.abc import Sequence
from pathlib import Path

from qlease_ros2.ros_arguments import NodeNames, parse_ros_arguments, split_arguments

# The largest DDS domain whose ports fit 16 bits.
DOMAIN_ID_MAX = 232

# The options that name a topic or a list of topics.
TOPIC_OPTIONS = (
    "zone_input",
    "neighbour_input",
    "odometry_input",
    "detection_input",
    "covariance_input",
    "tf_input",
    "tf_static_input",
    "verdict_output",
    "diagnostics_output",
    "limit_input",
    "limit_output",
    "cmd_vel_input",
    "cmd_vel_output",
    "drive_output",
)


def parse_arguments(command_line: Sequence[str]) -> argparse.Namespace:
    parser = create_parser()
    own_arguments, ros_arguments = split_arguments(command_line)
    arguments = parser.parse_args(own_arguments)
    arguments.drive_output = arguments.drive_output or f"{arguments.cmd_vel_output}_limited"
    if arguments.limit_input and arguments.state_file is None:
        parser.error("--limit-input requires --state-file")
    if arguments.neighbour_input and not (arguments.zone or arguments.zone_input):
        parser.error("--neighbour-input requires --zone-input or --zone")
    if arguments.odometry_input and arguments.neighbour_input:
        parser.error("--odometry-input and --neighbour-input exclude each other")
    for option, required in [
        ("odometry_input", "localisation_sigma"),
        ("detection_input", "odometry_input"),
        ("detection_input", "detection_sigma"),
        ("covariance_input", "odometry_input"),
    ]:
        if getattr(arguments, option) and not getattr(arguments, required):
            parser.error(f"--{option} requires --{required}".replace("_", "-"))
    try:
        names = parse_ros_arguments(ros_arguments, vars(arguments))
    except ValueError as error:
        parser.error(f"--ros-args: {error}")
    try:
        topics = resolve_topics(arguments, names)
    except ValueError as error:
        parser.error(str(error))
    if len(set(topics)) < len(topics):
        parser.error(f"topics must be distinct, got {topics}")
    if not 0 <= arguments.domain_id <= DOMAIN_ID_MAX:
        parser.error(f"--domain-id is {arguments.domain_id}, expected 0 to {DOMAIN_ID_MAX}")
    return arguments


def resolve_topics(arguments: argparse.Namespace, names: NodeNames) -> list[str]:
    """Replace each topic in `arguments` by its full name, and return all of them."""
    topics: list[str] = []
    for option in TOPIC_OPTIONS:
        if (value := getattr(arguments, option)) is not None:
            is_list = isinstance(value, list)
            resolved = [names.resolve_topic(name)[1:] for name in (value if is_list else [value])]
            setattr(arguments, option, resolved if is_list else resolved[0])
            topics += resolved
    return topics


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agent-socket", required=True, help="the agent's Unix socket")
    parser.add_argument(
        "--max-speed",
        required=True,
        type=parse_positive_number,
        help="the Nav2 controller's maximum speed in m/s",
    )
    parser.add_argument(
        "--domain-id",
        type=int,
        default=os.environ.get("ROS_DOMAIN_ID") or "0",
        help="default: $ROS_DOMAIN_ID or 0",
    )
    zone = parser.add_mutually_exclusive_group()
    zone.add_argument(
        "--zone-input", type=parse_name, help="String topic with the name of the current zone"
    )
    zone.add_argument("--zone", type=parse_name, help="the zone of a robot that never leaves it")
    parser.add_argument(
        "--zone-timeout",
        type=parse_positive_number,
        default=2.0,
        help="seconds for which a zone that is not latched lasts; default: %(default)s",
    )
    parser.add_argument(
        "--neighbour-input",
        action="append",
        default=[],
        type=parse_name,
        help="String topic with the sensed robots in JSON; repeatable",
    )
    parser.add_argument(
        "--neighbour-timeout",
        type=parse_positive_number,
        default=0.5,
        help="seconds of silence until the conservative speed applies; default: %(default)s",
    )
    parser.add_argument(
        "--startup-speed",
        type=parse_positive_number,
        default=0.3,
        help="the limit in m/s until the agent first answers; default: %(default)s",
    )
    parser.add_argument("--verdict-output", default="qlease/verdicts", help="default: %(default)s")
    parser.add_argument("--diagnostics-output", default="/diagnostics", help="default: %(default)s")
    parser.add_argument(
        "--limit-input",
        action="append",
        default=[],
        type=parse_name,
        help="topic of another SpeedLimit source; repeatable",
    )
    parser.add_argument("--limit-output", default="speed_limit", help="default: %(default)s")
    parser.add_argument("--cmd-vel-input", default="cmd_vel_unclamped", help="default: %(default)s")
    parser.add_argument("--cmd-vel-output", default="cmd_vel", help="default: %(default)s")
    parser.add_argument(
        "--drive-output",
        type=parse_name,
        help="topic with the limited commands of both cmd_vel topics; default: OUTPUT_limited",
    )
    parser.add_argument(
        "--cmd-vel-timeout",
        type=parse_positive_number,
        default=0.5,
        help="seconds until the last command is replaced by zero; default: %(default)s",
    )
    parser.add_argument(
        "--stamped",
        action=argparse.BooleanOptionalAction,
        help="accept only TwistStamped, or only Twist; default: the publisher's type",
    )
    parser.add_argument(
        "--state-file", type=Path, help="remembers the limit sources across restarts"
    )
    add_scan_options(parser)
    return parser


def add_scan_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("detections")
    for option, default, description in [
        ("--odometry-input", None, "Odometry topic of the footprint's centre"),
        ("--detection-input", None, "Detection3DArray topic with all near objects"),
        ("--covariance-input", None, "PoseWithCovarianceStamped topic of the localisation"),
        ("--tf-input", "/tf", "default: %(default)s"),
        ("--tf-static-input", "/tf_static", "default: %(default)s"),
        ("--map-frame", "map", "default: %(default)s"),
        ("--map-id", None, "the floor's mapId in the site's map; default: the map frame"),
    ]:
        group.add_argument(option, type=parse_name, default=default, help=description)
    for option in ("--localisation-sigma", "--detection-sigma"):
        description = "the least standard deviation in metres; a message's covariance can raise it"
        group.add_argument(option, type=parse_positive_number, help=description)
    for option, default_names, description in [
        ("--person-class", ["person"], "a further class_id of people; repeatable"),
        ("--other-class", [], "a class_id of objects that are no robots; repeatable"),
    ]:
        group.add_argument(
            option, action="append", default=default_names, type=parse_name, help=description
        )


def parse_name(text: str) -> str:
    """Refuse the value of an unset shell variable, which would otherwise turn a check off."""
    if not text:
        raise argparse.ArgumentTypeError("name is empty")
    return text


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a finite number above 0")
    return float(text)
