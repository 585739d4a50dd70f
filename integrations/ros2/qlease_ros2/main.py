"""The adapter's control loop."""

import argparse
import os
import signal
import sys
import threading
import time

from cyclonedds.domain import DomainParticipant

from qlease_ros2.agent import AgentConnector
from qlease_ros2.arguments import parse_arguments
from qlease_ros2.discovery import create_domain
from qlease_ros2.endpoints import PublisherDirectory
from qlease_ros2.limit_inputs import LimitInputs
from qlease_ros2.logs import configure_logging
from qlease_ros2.messages import Twist, TwistStamped
from qlease_ros2.outputs import SpeedLimitOutput, StatusOutput
from qlease_ros2.scans import ScanInput, ScanOptions
from qlease_ros2.state import SourceFile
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


def main() -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    configure_logging()
    arguments = parse_arguments(sys.argv[1:])
    try:
        source_file = SourceFile(arguments.state_file)
    except (OSError, ValueError) as error:
        sys.exit(f"error: --state-file {arguments.state_file}: {error}")
    # The domain is deleted with its last reference.
    _domain = create_domain(arguments.domain_id, os.environ)
    participant = DomainParticipant(arguments.domain_id)
    publishers = PublisherDirectory(participant)
    limits = LimitInputs(
        participant, arguments.limit_input, arguments.max_speed, source_file, publishers
    )
    stop_event = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop_event.set())
    run_adapter(participant, publishers, limits, arguments, stop_event)
    limits.close(time.clock_gettime(time.CLOCK_BOOTTIME))


def run_adapter(
    participant: DomainParticipant,
    publishers: PublisherDirectory,
    limits: LimitInputs,
    arguments: argparse.Namespace,
    stop_event: threading.Event,
) -> None:
    checker = create_checker(participant, arguments)
    speed_limit = SpeedLimitOutput(participant, arguments.limit_output, arguments.max_speed)
    status = StatusOutput(
        participant,
        arguments.verdict_output,
        arguments.diagnostics_output,
        checks_neighbours=bool(arguments.neighbour_input or arguments.detection_input),
    )
    velocity = VelocityOutput(
        participant,
        arguments.cmd_vel_input,
        CommandPublisher(participant, arguments.cmd_vel_output, arguments.cmd_vel_timeout),
        CommandPublisher(participant, arguments.drive_output, arguments.cmd_vel_timeout),
        COMMAND_TYPES[arguments.stamped],
    )
    while not stop_event.is_set():
        publishers.receive_changes()
        velocity.follow_publishers(publishers)
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        input_limit = limits.receive_limit(now)
        verdicts = checker.check_surroundings(now, input_limit)
        velocity.forward_commands(verdicts.speed_limit_m_s)
        speed_limit.publish_limit(now, verdicts.speed_limit_m_s, input_limit.speed_m_s)
        bypasses = [
            f"another node publishes {topic}; remap it to an input of the adapter"
            for topic in (arguments.drive_output, arguments.limit_output)
            if publishers.get_type_names(topic)
        ]
        problems = bypasses + input_limit.problems + velocity.list_problems(publishers)
        status.publish_status(now, verdicts, problems)
        velocity.wait_for_command(CHECK_INTERVAL_S)


def create_checker(
    participant: DomainParticipant, arguments: argparse.Namespace
) -> SurroundingsChecker:
    has_zone = arguments.zone or arguments.zone_input
    return SurroundingsChecker(
        AgentConnector(arguments.agent_socket, arguments.startup_speed),
        ZoneInput(participant, arguments.zone_input, arguments.zone, arguments.zone_timeout)
        if has_zone
        else None,
        [
            NeighbourInput(participant, topic, arguments.neighbour_timeout)
            for topic in arguments.neighbour_input
        ],
        ScanInput(participant, create_scan_options(arguments))
        if arguments.odometry_input
        else None,
    )


def create_scan_options(arguments: argparse.Namespace) -> ScanOptions:
    return ScanOptions(
        odometry_topic=arguments.odometry_input,
        detection_topic=arguments.detection_input,
        covariance_topic=arguments.covariance_input,
        tf_topic=arguments.tf_input,
        tf_static_topic=arguments.tf_static_input,
        map_frame=arguments.map_frame.lstrip("/"),
        map_id=arguments.map_id or arguments.map_frame.lstrip("/"),
        localisation_sigma_m=arguments.localisation_sigma,
        detection_sigma_m=arguments.detection_sigma,
        person_classes=arguments.person_class,
        other_classes=arguments.other_class,
        timeout_s=arguments.neighbour_timeout,
    )
