"""Forwards velocity commands through a CommandClamp, in the type that their publisher uses."""

import math
import time
from collections.abc import Sequence
from dataclasses import replace
from uuid import UUID

from cyclonedds.core import InstanceState, ReadCondition, SampleState, ViewState, WaitSet
from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Policy, Qos
from cyclonedds.util import duration

from qlease_ros2.endpoints import (
    PublisherDirectory,
    Subscription,
    UndecodableMessage,
    list_matched_handles,
)
from qlease_ros2.limits import CommandClamp, clamp_twist
from qlease_ros2.messages import (
    BEST_EFFORT_QOS,
    QOS,
    Twist,
    TwistStamped,
    create_header,
    create_topic,
)
from qlease_ros2.stall import StallTracker

Command = Twist | TwistStamped

COMMAND_READER_QOS = Qos(Policy.IgnoreLocal.Participant, base=BEST_EFFORT_QOS)

# Bounds the time for which a fast publisher delays the next check.
TAKE_PASS_COUNT_MAX = 4


def compute_speeds(command: Command | UndecodableMessage) -> tuple[float, ...]:
    """Return the linear and the angular speed. An undecodable or non-finite command is a stop."""
    if isinstance(command, UndecodableMessage):
        return 0, 0
    twist = clamp_twist(get_twist(command), math.inf)
    return tuple(math.hypot(item.x, item.y, item.z) for item in (twist.linear, twist.angular))


def get_twist(command: Command) -> Twist:
    return command.twist if isinstance(command, TwistStamped) else command


def create_zero_command(command_type: type[Command]) -> Command:
    return TwistStamped(create_header(""), Twist()) if command_type is TwistStamped else Twist()


class CommandPublisher:
    """Publishes limited commands on one topic, and corrects the last one of each type."""

    def __init__(self, participant: DomainParticipant, topic: str, timeout_s: float) -> None:
        self.topic = topic
        self.last_command: Command | None = None
        self._participant = participant
        self._timeout_s = timeout_s
        self._clamps: dict[type[Command], CommandClamp] = {}
        self._last_commands: dict[type[Command], Command] = {}
        self._writers: dict[type[Command], DataWriter[Command]] = {}
        self._participant_keys: dict[int, UUID] = {}

    def add_type(self, command_type: type[Command]) -> None:
        if command_type not in self._writers:
            topic = create_topic(self._participant, self.topic, command_type)
            self._writers[command_type] = DataWriter(self._participant, topic, QOS)
            self._clamps[command_type] = CommandClamp(self._timeout_s)

    def list_subscribers(self) -> set[UUID]:
        """Return the participants that read the last command's type, or before one any type."""
        known, self._participant_keys = self._participant_keys, {}
        for command_type, writer in self._writers.items():
            if self.last_command is None or isinstance(self.last_command, command_type):
                for handle in list_matched_handles(writer.get_matched_subscriptions):
                    if handle in known:
                        self._participant_keys[handle] = known[handle]
                    elif endpoint := writer.get_matched_subscription_data(handle):
                        self._participant_keys[handle] = endpoint.participant_key
        return set(self._participant_keys.values())

    def publish_command(self, now: float, command: Command, limit: float, age_s: float = 0) -> None:
        """Publish zero instead of a command whose `age_s` has reached the timeout."""
        self.last_command = self._last_commands[type(command)] = command
        twist = Twist() if self.is_expired(age_s) else get_twist(command)
        clamp = self._clamps[type(command)]
        self.publish_twist(command, clamp.handle_command(now - age_s, twist, limit))

    def mark_replaced(self, command_type: type[Command]) -> None:
        self._clamps[command_type].mark_replaced()

    def is_expired(self, age_s: float) -> bool:
        return age_s >= self._timeout_s

    def publish_correction(self, now: float, limit: float) -> None:
        for command_type, command in self._last_commands.items():
            if (correction := self._clamps[command_type].poll_correction(now, limit)) is not None:
                self.publish_twist(command, correction)

    def publish_twist(self, command: Command, twist: Twist) -> None:
        """Publish `twist` with the type and the header of `command`."""
        message = replace(command, twist=twist) if isinstance(command, TwistStamped) else twist
        self._writers[type(command)].write(message)


class VelocityOutput:
    """Limits `input_topic` to `output`, and all commands on either of them to `drive`.

    It creates endpoints only for the types in use, because ROS tools refuse a topic with two.
    """

    def __init__(
        self,
        participant: DomainParticipant,
        input_topic: str,
        output: CommandPublisher,
        drive: CommandPublisher,
        command_types: Sequence[type[Command]],
    ) -> None:
        self._participant = participant
        self._input_topic = input_topic
        self._output = output
        self._drive = drive
        self._types_by_name = {item.__idl_typename__: item for item in command_types}
        self._wait_set = WaitSet(participant)
        self._subscriptions: dict[tuple[str, str], Subscription[Command]] = {}
        self._stalls = StallTracker()
        self._errors_by_topic: dict[str, str] = {}

    def follow_publishers(self, publishers: PublisherDirectory) -> None:
        for topic in (self._input_topic, self._output.topic):
            for type_name in publishers.get_type_names(topic) & self._types_by_name.keys():
                if (topic, type_name) not in self._subscriptions:
                    self._create_endpoints(topic, type_name)

    def forward_commands(self, limit: float) -> None:
        commands = self._take_commands()
        # An earlier reading would miss a stall before the messages were taken.
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        age_s = self._stalls.record_poll(now)
        for type_name, (topic, command) in commands.items():
            if isinstance(command, UndecodableMessage):
                # It may have been a stop command, so the previous one must not continue.
                zero_command = create_zero_command(self._types_by_name[type_name])
                self._drive.publish_command(now, zero_command, limit)
                self._output.publish_command(now, zero_command, limit)
                continue
            self._drive.publish_command(now, command, limit, age_s)
            twist = get_twist(command)
            if topic == self._input_topic:
                self._output.publish_command(now, command, limit, age_s)
                continue
            self._output.mark_replaced(type(command))
            if (clamped := clamp_twist(twist, limit)) != twist:
                # A drive that reads this topic has the original, and executes the last command.
                is_expired = self._output.is_expired(age_s)
                self._output.publish_twist(command, Twist() if is_expired else clamped)
        self._drive.publish_correction(now, limit)
        self._output.publish_correction(now, limit)

    def list_problems(self, publishers: PublisherDirectory) -> list[str]:
        """Describe why commands do not reach the drive, or reach it without the limit."""
        output, drive = self._output, self._drive
        problems = [
            problem
            for topic in (self._input_topic, output.topic)
            for problem in publishers.describe_wrong_types(topic, self._types_by_name.values())
        ]
        problems += self._errors_by_topic.values()
        # A participant that reads both topics, such as a recorder, is not the drive.
        output_readers, drive_readers = output.list_subscribers(), drive.list_subscribers()
        possible_drives = output_readers ^ drive_readers
        is_drive_remapped = possible_drives and possible_drives <= drive_readers
        if publishers.get_type_names(output.topic) and not is_drive_remapped:
            problems.append(
                f"another node publishes {output.topic}; remap the drive to {drive.topic}"
            )
        if output.last_command is not None and not possible_drives:
            type_name = type(output.last_command).__name__
            problems.append(f"{output.topic} has no {type_name} subscriber")
        return problems

    def wait_for_command(self, timeout_s: float) -> None:
        if self._subscriptions:
            self._wait_set.wait(duration(seconds=timeout_s))
        else:
            # A wait set without a condition returns at once.
            time.sleep(timeout_s)

    def _take_commands(self) -> dict[str, tuple[str, Command | UndecodableMessage]]:
        """Return the slowest waiting command of each type name, with its topic."""
        waiting: dict[tuple[str, str], Command | UndecodableMessage] = {}
        # An older command can reach one reader between its take and that of the next reader.
        for _ in range(TAKE_PASS_COUNT_MAX):
            taken = {
                key: command
                for key, subscription in self._subscriptions.items()
                for command in subscription.take_batches()[0]
            }
            if not taken:
                break
            waiting |= taken
        # The order of two topics' commands is unknown, because their publishers' clocks can differ.
        keys = sorted(waiting, key=lambda key: compute_speeds(waiting[key]), reverse=True)
        slowest = {}
        for topic, type_name in keys:
            command = waiting[topic, type_name]
            slowest[type_name] = topic, command
            if isinstance(command, UndecodableMessage):
                self._errors_by_topic[topic] = command.error
            else:
                self._errors_by_topic.pop(topic, None)
        return slowest

    def _create_endpoints(self, topic: str, type_name: str) -> None:
        command_type = self._types_by_name[type_name]
        self._output.add_type(command_type)
        self._drive.add_type(command_type)
        subscription = Subscription(self._participant, topic, command_type, [COMMAND_READER_QOS])
        self._subscriptions[topic, type_name] = subscription
        any_sample = SampleState.Any | ViewState.Any | InstanceState.Any
        self._wait_set.attach(ReadCondition(subscription.readers[0], any_sample))
