"""Publish the agent's motion mode as a Nav2 speed limit, and clamp velocity commands to it."""

import argparse
import contextlib
import math
import os
import signal
import sys
import time
from pathlib import Path

import qlease
from cyclonedds.core import InstanceState, ReadCondition, SampleState, ViewState, WaitSet
from cyclonedds.domain import Domain, DomainParticipant
from cyclonedds.util import duration

from qlease_ros2.discovery import create_domain_config
from qlease_ros2.limits import CommandClamp
from qlease_ros2.outputs import SpeedLimitOutput, VelocityOutput
from qlease_ros2.state import InputLimits

# A restarted Nav2 controller has no limit until the next message.
PUBLISH_INTERVAL_S = 0.1

# The largest DDS domain whose ports fit 16 bits.
DOMAIN_ID_MAX = 232


def main() -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    arguments = parse_arguments()
    try:
        client = qlease.Client(arguments.agent_socket)
    except qlease.QleaseError as error:
        sys.exit(f"error: {error}")
    try:
        inputs = InputLimits(arguments.limit_input, arguments.state_file)
    except (OSError, ValueError) as error:
        sys.exit(f"error: --state-file {arguments.state_file}: {error}")
    with contextlib.suppress(KeyboardInterrupt):
        run_outputs(client, inputs, arguments)


def run_outputs(client: qlease.Client, inputs: InputLimits, arguments: argparse.Namespace) -> None:
    # The domain is deleted with its last reference.
    _domain = Domain(arguments.domain_id, create_domain_config(os.environ))
    participant = DomainParticipant(arguments.domain_id)
    speed_limit = SpeedLimitOutput(participant, arguments.limit_output, inputs, arguments.max_speed)
    velocity = VelocityOutput(
        participant,
        arguments.cmd_vel_output,
        arguments.cmd_vel_input,
        arguments.stamped,
        CommandClamp(arguments.cmd_vel_timeout),
    )
    wait_set = WaitSet(participant)
    wait_set.attach(
        ReadCondition(velocity.reader, SampleState.Any | ViewState.Any | InstanceState.Any)
    )
    publish_at = -math.inf
    while True:
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        lease_limit = client.get_motion().speed_limit_m_s
        velocity.forward_commands(now, lease_limit)
        if now >= publish_at:
            publish_at = now + PUBLISH_INTERVAL_S
            speed_limit.publish_limit(lease_limit)
        wait_set.wait(duration(seconds=publish_at - now))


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
        "--cmd-vel-timeout",
        type=parse_positive_number,
        default=0.5,
        help="seconds until the last command is replaced by zero; default: %(default)s",
    )
    parser.add_argument(
        "--stamped",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="use TwistStamped, as Nav2 does by default, instead of Twist",
    )
    parser.add_argument("--state-file", type=Path, help="keeps the input limits across restarts")
    arguments = parser.parse_args()
    if arguments.limit_input and arguments.state_file is None:
        parser.error("--limit-input requires --state-file")
    topics = [
        *arguments.limit_input,
        arguments.limit_output,
        arguments.cmd_vel_input,
        arguments.cmd_vel_output,
    ]
    if len({topic.lstrip("/") for topic in topics}) < len(topics):
        parser.error(f"topics must be distinct, got {topics}")
    if not 0 <= arguments.domain_id <= DOMAIN_ID_MAX:
        parser.error(f"--domain-id is {arguments.domain_id}, expected 0 to {DOMAIN_ID_MAX}")
    return arguments


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a finite number above 0")
    return float(text)
