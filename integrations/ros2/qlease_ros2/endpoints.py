"""DDS readers and writers with the delivery behaviour that the adapter's topics share."""

import math
import struct
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from ctypes import c_int64
from dataclasses import dataclass
from typing import Generic, TypeVar

from cyclonedds.builtin import BuiltinDataReader, BuiltinTopicDcpsPublication
from cyclonedds.core import InstanceState
from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Qos
from cyclonedds.sub import DataReader

from qlease_ros2.messages import HISTORY_DEPTH_MAX, QOS, Message, create_topic, format_topic_name

# The writer can discover a subscriber before that subscriber accepts its messages.
NEW_SUBSCRIBER_REPEAT_DELAY_S = 0.5

# The most discovery events that one cycle handles.
DISCOVERY_BATCH_SIZE = 256

# Bounds the publishers of one topic that are remembered in case DDS discovers them again.
UNMATCHED_COUNT_MAX = 256

Value = TypeVar("Value")


def evict_publishers(values_by_guid: dict[str, Value], matched_guids: Collection[str]) -> None:
    """Remove the first keys that are not matched, until UNMATCHED_COUNT_MAX of them remain."""
    unmatched_guids = [guid for guid in values_by_guid if guid not in matched_guids]
    for guid in unmatched_guids[:-UNMATCHED_COUNT_MAX]:
        del values_by_guid[guid]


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
    """Return the handle of the writer of `message`, a result of `Subscription.take_messages`."""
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
        self._guids_by_handle: dict[int, str] = {}

    def take_messages(self) -> list[Message | UndecodableMessage]:
        messages: list[Message | UndecodableMessage] = []
        for reader in self.readers:
            for _ in range(HISTORY_DEPTH_MAX):
                try:
                    if not (samples := reader.take()):
                        break
                    messages += [item for item in samples if isinstance(item, self._message_type)]
                except (ValueError, struct.error) as error:
                    messages.append(UndecodableMessage(f"{self._topic}: cannot decode: {error}"))
        return messages

    def get_publisher_guids(self) -> dict[int, str]:
        """Return each matched writer's GUID by its handle, which is valid only in this process."""
        guids = {}
        for reader in self.readers:
            for handle in list_matched_handles(reader.get_matched_publications):
                if handle in self._guids_by_handle:
                    guids[handle] = self._guids_by_handle[handle]
                elif (endpoint := reader.get_matched_publication_data(handle)) is not None:
                    guids[handle] = str(endpoint.key)
        self._guids_by_handle = guids
        return guids

    def has_publisher(self, message: Message) -> bool:
        """Return whether the writer of `message`, a result of `take_messages`, still exists."""
        publication_handle = get_publication_handle(message)
        return any(
            publication_handle in list_matched_handles(reader.get_matched_publications)
            for reader in self.readers
        )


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
