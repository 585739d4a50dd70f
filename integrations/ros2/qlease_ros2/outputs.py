"""The two DDS outputs: Nav2's speed limit, and clamped velocity commands."""

import time

from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader

from qlease_ros2.limits import CommandClamp, decode_limit, encode_limit
from qlease_ros2.messages import (
    LIMIT_READER_QOS_PROFILES,
    QOS,
    Header,
    SpeedLimit,
    Time,
    Twist,
    TwistStamped,
    create_topic,
)
from qlease_ros2.state import InputLimits

# Nav2 drops a speed limit whose frame_id is empty, and otherwise ignores the value.
FRAME_ID = "base_link"


def create_header(frame_id: str) -> Header:
    return Header(Time(*divmod(time.time_ns(), 1_000_000_000)), frame_id)


class SpeedLimitOutput:
    """Publishes the minimum of all limits, because Nav2 applies only the last message."""

    def __init__(
        self,
        participant: DomainParticipant,
        output_topic: str,
        inputs: InputLimits,
        max_speed: float,
    ) -> None:
        self._max_speed = max_speed
        self._writer = DataWriter(
            participant, create_topic(participant, output_topic, SpeedLimit), QOS
        )
        self._readers = [
            (name, DataReader(participant, create_topic(participant, name, SpeedLimit), qos))
            for name in inputs.topics
            for qos in LIMIT_READER_QOS_PROFILES
        ]
        self._inputs = inputs

    def publish_limit(self, lease_limit: float) -> None:
        for topic, reader in self._readers:
            for sample in reader.take():
                limit = (
                    decode_limit(sample, self._max_speed)
                    if isinstance(sample, SpeedLimit)
                    else None
                )
                if limit is not None:
                    self._inputs.set_limit(topic, limit)
        value = encode_limit(min(lease_limit, self._inputs.get_minimum()), self._max_speed)
        self._writer.write(SpeedLimit(create_header(FRAME_ID), percentage=False, speed_limit=value))


class VelocityOutput:
    """Forwards velocity commands through a CommandClamp."""

    def __init__(
        self,
        participant: DomainParticipant,
        output_topic: str,
        input_topic: str,
        is_stamped: bool,
        clamp: CommandClamp,
    ) -> None:
        message_type: type[Twist | TwistStamped] = TwistStamped if is_stamped else Twist
        self.reader = DataReader(
            participant, create_topic(participant, input_topic, message_type), QOS
        )
        self._writer = DataWriter(
            participant, create_topic(participant, output_topic, message_type), QOS
        )
        self._clamp = clamp
        self._last_header: Header | None = None

    def forward_commands(self, now: float, lease_limit: float) -> None:
        for sample in self.reader.take():
            if isinstance(sample, TwistStamped):
                self._last_header, sample = sample.header, sample.twist
            if isinstance(sample, Twist):
                self._publish_twist(self._clamp.handle_command(now, sample, lease_limit))
        correction = self._clamp.poll_correction(now, lease_limit)
        if correction is not None:
            self._publish_twist(correction)

    def _publish_twist(self, twist: Twist) -> None:
        self._writer.write(
            twist if self._last_header is None else TwistStamped(self._last_header, twist)
        )
