"""The speed limits of other sources, such as Nav2's speed filter.

That filter does not latch, publishes only a change, and starts silently without a limit. Each
clearing of the costmap replaces its publisher, and the new one does not repeat the limit. So
silence means no limit, unless the same node may have published while no adapter listened. Its
limit is then unknown until its next message. No limit is ever taken from an earlier run.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from cyclonedds.domain import DomainParticipant

from qlease_ros2.endpoints import PublisherDirectory
from qlease_ros2.inputs import InputTopic, Source, describe_shared_topic, is_newer
from qlease_ros2.limits import decode_limit
from qlease_ros2.messages import INPUT_QOS_PROFILES, SpeedLimit
from qlease_ros2.state import ANY_GUID, SourceFile

# The characters of a GUID's text that name its participant, which is one ROS 2 process.
GUID_PREFIX_LENGTH = 28


@dataclass(frozen=True)
class InputLimit:
    """The lowest known limit in m/s. `invalid` and `missing` describe the unknown ones."""

    speed_m_s: float
    invalid: list[str]
    missing: list[str]
    # Topics that are connected wrongly, although all of their limits are known.
    problems: list[str]


class LimitInputs:
    def __init__(
        self,
        participant: DomainParticipant,
        topics: Sequence[str],
        max_speed: float,
        source_file: SourceFile,
        publishers: PublisherDirectory,
    ) -> None:
        self._publishers = publishers
        decode = partial(decode_limit, max_speed=max_speed)
        self._source_file = source_file
        self._topics = [
            InputTopic(
                participant,
                topic,
                SpeedLimit,
                INPUT_QOS_PROFILES,
                decode,
                source_file.list_stored_guids(topic),
            )
            for topic in topics
        ]

    def receive_limit(self, now: float) -> InputLimit:
        limits, invalid, missing, problems, guids = [math.inf], [], [], [], {}
        for topic in self._topics:
            topic.receive_messages(now)
            sources = topic.list_sources(is_successor)
            guids[topic.name] = [source.guid for source in sources]
            limits += [source.value for source in sources if source.value is not None]
            invalid += topic.list_errors(sources)
            invalid += self._publishers.describe_wrong_types(topic.name, [SpeedLimit])
            if any(source.is_outdated for source in sources):
                missing.append(
                    f"{topic.name} may have changed while the adapter did not listen; "
                    "wait for its next message, or restart its source"
                )
            if (publisher_count := sum(source.has_published() for source in sources)) > 1:
                problems.append(describe_shared_topic(topic.name, publisher_count))
        self._source_file.store_guids(guids)
        return InputLimit(min(limits), invalid, missing, problems)

    def close(self, now: float) -> None:
        """Forget the sources that have never published, so that they slow no later run."""
        self.receive_limit(now)
        guids = {}
        for topic in self._topics:
            sources = topic.list_sources(is_successor)
            if any(source.has_published() or source.is_outdated for source in sources):
                guids[topic.name] = [source.guid for source in sources]
        self._source_file.store_guids(guids)
        self._source_file.close()


def is_successor(new: Source[float], old: Source[float]) -> bool:
    """A new process starts without a limit, so even its silence ends an unknown one."""
    is_new_process = (
        old.guid != ANY_GUID
        and new.discovery_index > old.message_index
        and new.guid[:GUID_PREFIX_LENGTH] != old.guid[:GUID_PREFIX_LENGTH]
    )
    return is_newer(new, old) or (is_new_process and not old.has_published())
