"""Apply qlease's speed limit to Nav2 and to velocity commands, and publish its verdicts."""

import argparse
import contextlib
import math
import os
import signal
import sys
import time
from pathlib import Path

from cyclonedds.domain import DomainParticipant

from qlease_ros2.agent import AgentConnector
from qlease_ros2.discovery import create_domain
from qlease_ros2.endpoints import PublisherDirectory
from qlease_ros2.logs import configure_logging
from qlease_ros2.messages import Twist, TwistStamped
from qlease_ros2.outputs import SpeedLimitOutput, StatusOutput
from qlease_ros2.state import InputLimits
from qlease_ros2.surroundings import NeighbourInput, SurroundingsChecker, ZoneInput
from qlease_ros2.velocity import Command, CommandPublisher, VelocityOutput

# The longest time between two checks: half of what the revocation bound allows for.
CHECK_INTERVAL_S = 0.05

# The accepted types for each value of --stamped.
COMMAND_TYPES: dict[bool | None, list[type[Command]]] = {
    None: [Twist, TwistStamped],
    False: [Twist],
    True: [TwistStamped],
}

# The largest DDS domain whose ports fit 16 bits.
DOMAIN_ID_MAX = 232


def main() -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    arguments = parse_arguments()
    configure_logging()
    try:
        inputs = InputLimits(arguments.limit_input, arguments.state_file)
    except (OSError, ValueError) as error:
        sys.exit(f"error: --state-file {arguments.state_file}: {error}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.closing(inputs):
        run_adapter(inputs, arguments)


def run_adapter(inputs: InputLimits, arguments: argparse.Namespace) -> None:
    # The domain is deleted with its last reference.
    _domain = create_domain(arguments.domain_id, os.environ)
    participant = DomainParticipant(arguments.domain_id)
    publishers = PublisherDirectory(participant)
    checker = create_checker(participant, arguments)
    speed_limit = SpeedLimitOutput(participant, arguments.limit_output, inputs, arguments.max_speed)
    status = StatusOutput(
        participant,
        arguments.verdict_output,
        arguments.diagnostics_output,
        checks_neighbours=bool(arguments.neighbour_input),
    )
    velocity = VelocityOutput(
        participant,
        arguments.cmd_vel_input,
        CommandPublisher(participant, arguments.cmd_vel_output, arguments.cmd_vel_timeout),
        CommandPublisher(participant, arguments.drive_output, arguments.cmd_vel_timeout),
        COMMAND_TYPES[arguments.stamped],
    )
    while True:
        publishers.receive_changes()
        velocity.follow_publishers(publishers)
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        verdicts = checker.check_surroundings(now, speed_limit.receive_limits())
        velocity.forward_commands(verdicts.speed_limit_m_s)
        speed_limit.publish_limit(now, verdicts.speed_limit_m_s)
        bypasses = [
            f"another node publishes {topic}; remap it to an input of the adapter"
            for topic in (arguments.drive_output, arguments.limit_output)
            if publishers.get_type_names(topic)
        ]
        status.publish_status(now, verdicts, bypasses + velocity.list_problems(publishers))
        velocity.wait_for_command(CHECK_INTERVAL_S)


def create_checker(
    participant: DomainParticipant, arguments: argparse.Namespace
) -> SurroundingsChecker:
    has_zone = arguments.zone or arguments.zone_input
    return SurroundingsChecker(
        AgentConnector(arguments.agent_socket, arguments.startup_speed),
        ZoneInput(participant, arguments.zone_input, arguments.zone) if has_zone else None,
        [
            NeighbourInput(participant, topic, arguments.neighbour_timeout)
            for topic in arguments.neighbour_input
        ],
    )


def parse_arguments() -> argparse.Namespace:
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
    parser.add_argument("--diagnostics-output", default="diagnostics", help="default: %(default)s")
    parser.add_argument(
        "--limit-input",
        action="append",
        default=[],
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
    parser.add_argument("--state-file", type=Path, help="keeps the input limits across restarts")
    arguments = parser.parse_args()
    arguments.drive_output = arguments.drive_output or f"{arguments.cmd_vel_output}_limited"
    if arguments.limit_input and arguments.state_file is None:
        parser.error("--limit-input requires --state-file")
    if arguments.neighbour_input and not (arguments.zone or arguments.zone_input):
        parser.error("--neighbour-input requires --zone-input or --zone")
    topics = [
        *filter(None, [arguments.zone_input]),
        *arguments.neighbour_input,
        arguments.verdict_output,
        arguments.diagnostics_output,
        *arguments.limit_input,
        arguments.limit_output,
        arguments.cmd_vel_input,
        arguments.cmd_vel_output,
        arguments.drive_output,
    ]
    if len({topic.lstrip("/") for topic in topics}) < len(topics):
        parser.error(f"topics must be distinct, got {topics}")
    if not 0 <= arguments.domain_id <= DOMAIN_ID_MAX:
        parser.error(f"--domain-id is {arguments.domain_id}, expected 0 to {DOMAIN_ID_MAX}")
    return arguments


def parse_name(text: str) -> str:
    """Refuse the value of an unset shell variable, which would otherwise turn a check off."""
    if not text:
        raise argparse.ArgumentTypeError("name is empty")
    return text


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a finite number above 0")
    return float(text)
