"""Forwards velocity commands through a CommandClamp, in the type that their publisher uses."""

from collections.abc import Sequence
from dataclasses import replace

from cyclonedds.core import InstanceState, ReadCondition, SampleState, ViewState, WaitSet
from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Policy, Qos
from cyclonedds.util import duration

from qlease_ros2.endpoints import PublisherDirectory, Subscription
from qlease_ros2.limits import CommandClamp, clamp_twist
from qlease_ros2.messages import BEST_EFFORT_QOS, QOS, Twist, TwistStamped, create_topic

Command = Twist | TwistStamped

COMMAND_READER_QOS = Qos(Policy.IgnoreLocal.Participant, base=BEST_EFFORT_QOS)


def get_twist(command: Command) -> Twist:
    return command.twist if isinstance(command, TwistStamped) else command


class VelocityOutput:
    """Creates endpoints only for the types in use, because ROS tools refuse a topic with two."""

    def __init__(
        self,
        participant: DomainParticipant,
        input_topic: str,
        output_topic: str,
        command_types: Sequence[type[Command]],
        clamp: CommandClamp,
    ) -> None:
        self._participant = participant
        self._input_topic = input_topic
        self._output_topic = output_topic
        self._types_by_name = {item.__idl_typename__: item for item in command_types}
        self._clamp = clamp
        self._wait_set = WaitSet(participant)
        self._subscriptions: dict[tuple[str, str], Subscription[Command]] = {}
        self._writers: dict[type[Command], DataWriter[Command]] = {}
        self._last_command: Command | None = None

    def follow_publishers(self, publishers: PublisherDirectory) -> None:
        for topic in (self._input_topic, self._output_topic):
            for type_name in publishers.get_type_names(topic) & self._types_by_name.keys():
                if (topic, type_name) not in self._subscriptions:
                    self._create_endpoints(topic, type_name)

    def forward_commands(self, now: float, limit: float) -> None:
        for (topic, _), subscription in self._subscriptions.items():
            for command in subscription.take_messages():
                twist = get_twist(command)
                if topic == self._input_topic:
                    self._last_command = command
                    self._publish_twist(command, self._clamp.handle_command(now, twist, limit))
                elif (clamped := clamp_twist(twist, limit)) != twist:
                    # The command has bypassed the clamp, and a drive executes the last one.
                    self._publish_twist(command, clamped)
        correction = self._clamp.poll_correction(now, limit)
        if correction is not None and self._last_command is not None:
            self._publish_twist(self._last_command, correction)

    def list_problems(self, publishers: PublisherDirectory) -> list[str]:
        """Describe why commands do not reach the drive."""
        type_names = publishers.get_type_names(self._input_topic) - self._types_by_name.keys()
        problems = [
            f"{self._input_topic} has the type {name}, expected {' or '.join(self._types_by_name)}"
            for name in sorted(type_names)
        ]
        if self._last_command is not None:
            command_type = type(self._last_command)
            if not self._writers[command_type].get_matched_subscriptions():
                problems.append(f"{self._output_topic} has no {command_type.__name__} subscriber")
        return problems

    def wait_for_command(self, timeout_s: float) -> None:
        self._wait_set.wait(duration(seconds=timeout_s))

    def _create_endpoints(self, topic: str, type_name: str) -> None:
        participant, command_type = self._participant, self._types_by_name[type_name]
        if command_type not in self._writers:
            output = create_topic(participant, self._output_topic, command_type)
            self._writers[command_type] = DataWriter(participant, output, QOS)
        subscription = Subscription(participant, topic, command_type, [COMMAND_READER_QOS])
        self._subscriptions[topic, type_name] = subscription
        any_sample = SampleState.Any | ViewState.Any | InstanceState.Any
        self._wait_set.attach(ReadCondition(subscription.readers[0], any_sample))

    def _publish_twist(self, command: Command, twist: Twist) -> None:
        """Publish `twist` with the type and the header of `command`."""
        message = replace(command, twist=twist) if isinstance(command, TwistStamped) else twist
        self._writers[type(command)].write(message)
