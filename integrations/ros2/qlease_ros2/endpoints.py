"""DDS readers and writers with the delivery behaviour that the adapter's topics share."""

import math
import struct
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from ctypes import c_int64
from dataclasses import dataclass
from typing import Generic

from cyclonedds.builtin import BuiltinDataReader, BuiltinTopicDcpsPublication
from cyclonedds.core import InstanceState
from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Qos
from cyclonedds.sub import DataReader

from qlease_ros2.messages import HISTORY_DEPTH_MAX, QOS, Message, create_topic, format_topic_name

# The writer can discover a subscriber before that subscriber accepts its messages.
NEW_SUBSCRIBER_REPEAT_DELAY_S = 0.5

# The most discovery events that one cycle handles.
DISCOVERY_BATCH_SIZE = 256


def list_matched_handles(get_handles: Callable[[], list[int]]) -> list[int]:
    """Call `get_handles`, which raises IndexError if an endpoint matches after it has counted."""
    while True:
        with suppress(IndexError):
            return get_handles()


@dataclass(frozen=True)
class UndecodableMessage:
    """Replaces a message that is truncated, or has a string that is not UTF-8."""

    error: str


def get_publication_handle(message: object) -> int:
    """Return the handle of the writer of `message`, a result of `Subscription.take_batches`."""
    # Cyclone DDS returns a sample's handle unsigned, and the matched handles signed.
    return c_int64(vars(message)["sample_info"].publication_handle).value


class Subscription(Generic[Message]):
    """Reads one topic with each of `qos_profiles`."""

    def __init__(
        self,
        participant: DomainParticipant,
        topic: str,
        message_type: type[Message],
        qos_profiles: Sequence[Qos],
    ) -> None:
        dds_topic = create_topic(participant, topic, message_type)
        self.readers = [DataReader(participant, dds_topic, qos) for qos in qos_profiles]
        self._topic = topic
        self._message_type = message_type
        self._publishers: dict[int, tuple[str, int]] = {}

    def take_batches(
        self, count_max: int = HISTORY_DEPTH_MAX
    ) -> list[list[Message | UndecodableMessage]]:
        """Return the waiting messages of each reader."""
        batches: list[list[Message | UndecodableMessage]] = []
        for reader in self.readers:
            messages: list[Message | UndecodableMessage] = []
            batches.append(messages)
            for _ in range(count_max):
                try:
                    if not (samples := reader.take()):
                        break
                    messages += [item for item in samples if isinstance(item, self._message_type)]
                except (ValueError, struct.error) as error:
                    messages.append(UndecodableMessage(f"{self._topic}: cannot decode: {error}"))
        return batches

    def find_publishers(self) -> dict[int, tuple[str, int]]:
        """Return each writer's GUID and the index of its last matching reader, by its handle."""
        publishers = {}
        for reader_index, reader in enumerate(self.readers):
            for handle in list_matched_handles(reader.get_matched_publications):
                if handle in self._publishers:
                    publishers[handle] = self._publishers[handle][0], reader_index
                elif (endpoint := reader.get_matched_publication_data(handle)) is not None:
                    publishers[handle] = str(endpoint.key), reader_index
        self._publishers = publishers
        return publishers


class StatePublisher(Generic[Message]):
    """Publishes a state when it changes, when a subscriber appears, and at `repeat_interval_s`."""

    def __init__(
        self,
        participant: DomainParticipant,
        topic: str,
        message_type: type[Message],
        repeat_interval_s: float,
    ) -> None:
        self._writer = DataWriter(participant, create_topic(participant, topic, message_type), QOS)
        self._repeat_interval_s = repeat_interval_s
        self._repeat_at = -math.inf
        self._subscribers: set[int] = set()
        self._state: object = None

    def publish_state(
        self, now: float, state: object, create_message: Callable[[], Message]
    ) -> None:
        subscribers = set(list_matched_handles(self._writer.get_matched_subscriptions))
        has_new_subscriber = not subscribers <= self._subscribers
        if has_new_subscriber or state != self._state or now >= self._repeat_at:
            self._writer.write(create_message())
        if has_new_subscriber:
            self._repeat_at = now + NEW_SUBSCRIBER_REPEAT_DELAY_S
        elif now >= self._repeat_at:
            self._repeat_at = now + self._repeat_interval_s
        self._state, self._subscribers = state, subscribers


class PublisherDirectory:
    """The topics and types on which other participants publish."""

    def __init__(self, participant: DomainParticipant) -> None:
        self._reader = BuiltinDataReader(participant, BuiltinTopicDcpsPublication)
        self._own_key = participant.guid
        self._publishers: dict[int, tuple[str, str]] = {}

    def receive_changes(self) -> None:
        for sample in self._reader.take(DISCOVERY_BATCH_SIZE):
            info = sample.sample_info
            if info.instance_state != InstanceState.Alive:
                self._publishers.pop(info.instance_handle, None)
            elif sample.participant_key != self._own_key:
                self._publishers[info.instance_handle] = (sample.topic_name, sample.type_name)

    def get_type_names(self, topic: str) -> set[str]:
        dds_name = format_topic_name(topic)
        return {type_name for name, type_name in self._publishers.values() if name == dds_name}

    def describe_wrong_types(self, topic: str, types: Collection[type[IdlStruct]]) -> list[str]:
        """Describe the publishers of `topic` that no reader of `types` matches."""
        expected = [message_type.__idl_typename__ for message_type in types]
        return [
            f"{topic} has the type {name}, expected {' or '.join(expected)}"
            for name in sorted(self.get_type_names(topic).difference(expected))
        ]
