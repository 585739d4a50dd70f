"""The last message of each publisher of an input topic.

DDS gives no order between two publishers, and a stalled publisher looks like one that has exited.
So a publisher's message stays in force until that publisher sends another, or until it is gone and
a successor has taken over. An input with several publishers is an error, and nothing is inferred
from the order of their messages.
"""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from itertools import count
from typing import Generic, TypeVar

from cyclonedds.domain import DomainParticipant
from cyclonedds.qos import Qos

from qlease_ros2.endpoints import Subscription, UndecodableMessage, get_publication_handle
from qlease_ros2.messages import LATCHED_QOS, Message
from qlease_ros2.stall import StallTracker

# Bounds the replaced publishers of one topic that are remembered in case DDS discovers them again.
REPLACED_COUNT_MAX = 256

Value = TypeVar("Value")


class MissingInputError(Exception):
    """A configured input has no current message."""


@dataclass
class Source(Generic[Value]):
    """One publisher. The indexes order the events of its topic."""

    guid: str
    discovery_index: int = 0
    # The index of its last message, or else of its discovery.
    message_index: int = 0
    departure_index: int = 0
    is_matched: bool = False
    is_latched: bool = False
    is_replaced: bool = False
    # Whether it may have published since `value` without the adapter's receiving that.
    is_outdated: bool = False
    # Its last valid message, and the earliest time at which that can have been sent.
    value: Value | None = None
    sent_at: float = -math.inf
    # Why its last message is invalid.
    error: str | None = None

    def has_published(self) -> bool:
        return self.value is not None or self.error is not None


class InputTopic(Generic[Message, Value]):
    """Follows the publishers of `topic`. `decode` raises ValueError for an invalid message."""

    def __init__(
        self,
        participant: DomainParticipant,
        topic: str,
        message_type: type[Message],
        qos_profiles: Sequence[Qos],
        decode: Callable[[Message], Value],
        outdated_guids: Collection[str] = (),
    ) -> None:
        self.name = topic
        self._subscription = Subscription(participant, topic, message_type, qos_profiles)
        self._qos_profiles = qos_profiles
        self._decode = decode
        self._sources: dict[str, Source[Value]] = {
            guid: Source(guid, is_outdated=True) for guid in outdated_guids
        }
        self._event_indexes = count(1)
        self._guids_by_handle: dict[int, str] = {}
        # An undecodable message names no publisher, so its error has all possible GUIDs.
        self._errors_by_reader: dict[int, tuple[str, set[str]]] = {}
        self._stalls = StallTracker()
        self._polled_at = -math.inf

    def receive_messages(self, now: float) -> None:
        # A message can be as old as the previous poll, or as a recent stall.
        sent_at = min(self._polled_at, now - self._stalls.record_poll(now))
        self._polled_at = now
        batches = self._subscription.take_batches()
        publishers = self._subscription.find_publishers()
        guids = self._guids_by_handle
        self._guids_by_handle = {handle: guid for handle, (guid, _) in publishers.items()}
        guids |= self._guids_by_handle
        for guid, reader_index in publishers.values():
            source = self._find_source(guid)
            source.is_outdated |= not source.is_matched and source.departure_index > 0
            source.is_matched, source.is_replaced = True, False
            source.is_latched = self._qos_profiles[reader_index] is LATCHED_QOS
        for reader_index, messages in enumerate(batches):
            for message in messages:
                if isinstance(message, UndecodableMessage):
                    self._errors_by_reader[reader_index] = message.error, set(guids.values())
                    continue
                self._errors_by_reader.pop(reader_index, None)
                handle = get_publication_handle(message)
                # Each matching reader has a copy, and only one reader's copies are in order.
                if handle not in publishers or publishers[handle][1] == reader_index:
                    source = self._find_source(guids.get(handle, f"handle-{handle}"))
                    self._record_message(source, message, sent_at)
                    self._forget_departed_errors()
        for source in self._sources.values():
            if source.is_matched and source.guid not in self._guids_by_handle.values():
                source.is_matched, source.departure_index = False, next(self._event_indexes)

    def list_sources(
        self, is_successor: Callable[[Source[Value], Source[Value]], bool]
    ) -> list[Source[Value]]:
        """Return the sources in force. `is_successor(new, old)` says if `new` replaces `old`."""
        current = [source for source in self._sources.values() if not source.is_replaced]
        for old in current:
            is_void = not (old.has_published() or old.is_outdated)
            has_successor = any(is_successor(new, old) for new in current if new is not old)
            old.is_replaced = not old.is_matched and (is_void or has_successor)
        replaced_guids = [guid for guid, source in self._sources.items() if source.is_replaced]
        for guid in replaced_guids[:-REPLACED_COUNT_MAX]:
            del self._sources[guid]
        return [source for source in current if not source.is_replaced]

    def list_errors(self, sources: Sequence[Source[Value]]) -> list[str]:
        """Describe the invalid last messages of the topic and of `sources`."""
        reader_errors = (error for error, _ in self._errors_by_reader.values())
        errors = {*reader_errors, *(source.error for source in sources)}
        return sorted(filter(None, errors))

    def read_value(self, now: float, timeout_s: float) -> Value:
        """Return the message of the only publisher, or raise MissingInputError or ValueError.

        A latched message lasts as long as its publisher, and any other for `timeout_s`.
        """
        sources = self.list_sources(
            lambda new, old: is_newer(new, old) or new.message_index > old.departure_index
        )
        # A latching publisher without a message has never published one.
        sources = [item for item in sources if item.has_published() or not item.is_latched]
        if len(sources) > 1:
            raise ValueError(describe_shared_topic(self.name, len(sources)))
        if errors := self.list_errors(sources):
            raise ValueError("; ".join(errors))
        if not sources or (source := sources[0]).value is None or source.is_outdated:
            raise MissingInputError(f"no message on {self.name} yet")
        if not source.is_matched:
            raise MissingInputError(f"the publisher of {self.name} has exited")
        if not source.is_latched and now >= source.sent_at + timeout_s:
            raise MissingInputError(f"no message on {self.name} for {timeout_s} s")
        return source.value

    def list_recent_values(self, now: float, timeout_s: float) -> list[Value]:
        """Return the valid messages of the last `timeout_s`, one for each publisher."""
        recent = (item for item in self._sources.values() if now < item.sent_at + timeout_s)
        return [source.value for source in recent if source.value is not None]

    def _forget_departed_errors(self) -> None:
        """A successor with another QoS does not reach the reader that has the error."""
        self._errors_by_reader = {
            reader_index: (error, guids)
            for reader_index, (error, guids) in self._errors_by_reader.items()
            if not guids.isdisjoint(self._guids_by_handle.values())
        }

    def _find_source(self, guid: str) -> Source[Value]:
        if guid not in self._sources:
            index = next(self._event_indexes)
            self._sources[guid] = Source(guid, discovery_index=index, message_index=index)
        return self._sources[guid]

    def _record_message(self, source: Source[Value], message: Message, sent_at: float) -> None:
        source.message_index = next(self._event_indexes)
        source.is_outdated = source.is_replaced = False
        try:
            source.value, source.sent_at, source.error = self._decode(message), sent_at, None
        except ValueError as error:
            source.error = f"{self.name}: {error}"


def is_newer(new: Source[Value], old: Source[Value]) -> bool:
    """Return whether `new` appeared after the last message of `old`, and has published since."""
    return new.discovery_index > old.message_index and new.has_published()


def describe_shared_topic(topic: str, publisher_count: int) -> str:
    return f"{topic} has {publisher_count} publishers, expected 1; give each its own topic"
