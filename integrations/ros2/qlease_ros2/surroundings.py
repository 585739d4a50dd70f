"""Reads the zone and the neighbours from their topics, and checks them with the agent."""

import json
import math
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import qlease
from cyclonedds.domain import DomainParticipant

from qlease_ros2.agent import AgentConnector
from qlease_ros2.endpoints import (
    Subscription,
    UndecodableMessage,
    evict_publishers,
    get_publication_handle,
)
from qlease_ros2.messages import BEST_EFFORT_QOS, LATCHED_INPUT_QOS_PROFILES, String
from qlease_ros2.stall import StallTracker

# Holds the 1,024 IDs that a check accepts, and bounds the time spent on parsing.
MESSAGE_LENGTH_MAX = 128 * 1024


@dataclass(frozen=True)
class Verdicts:
    """The result of one check. Infinity means no limit."""

    speed_limit_m_s: float
    reason: str | None
    # Describes an input that is missing or invalid.
    error: str | None = None
    zone: str | None = None
    trusted: list[str] = field(default_factory=list)
    untrusted: list[dict[str, str | None]] = field(default_factory=list)


class MissingInputError(Exception):
    """A configured input has no current message."""


def create_unique_fields(pairs: list[tuple[str, object]]) -> dict[str, object]:
    fields = dict(pairs)
    if len(fields) < len(pairs):
        raise ValueError("an object repeats a key")
    return fields


def parse_neighbours(text: str) -> tuple[list[str | None], list[str]]:
    """Return the neighbours and the approaching robots in `text`, or raise ValueError."""
    if len(text) > MESSAGE_LENGTH_MAX:
        raise ValueError(f"message has over {MESSAGE_LENGTH_MAX} characters")
    try:
        content = json.loads(text, object_pairs_hook=create_unique_fields)
    except (ValueError, RecursionError) as error:
        raise ValueError(f"message is not JSON: {error}") from error
    fields = content if isinstance(content, dict) else {"neighbours": content}
    match fields.get("neighbours"), fields.get("approaching", []):
        case list(neighbours), list(approaching) if (
            fields.keys() <= {"neighbours", "approaching"}
            and all(isinstance(robot_id, str | None) for robot_id in neighbours)
            and all(isinstance(robot_id, str) for robot_id in approaching)
        ):
            return neighbours, approaching
    raise ValueError('expected {"neighbours": [ID or null, ...], "approaching": [ID, ...]}')


def merge_neighbours(sources: Sequence[list[str | None]]) -> list[str | None]:
    """Repeat an ID only if one source does, because overlapping sensors see the same robot."""
    counts: Counter[str | None] = Counter()
    for robot_ids in sources:
        counts |= Counter(robot_ids)
    counts[None] = sum(robot_ids.count(None) for robot_ids in sources)
    return list(counts.elements())


class NeighbourInput:
    """One source of neighbours. It ignores latched messages, whose age is unknown."""

    def __init__(self, participant: DomainParticipant, topic: str, timeout_s: float) -> None:
        self._subscription = Subscription(participant, topic, String, [BEST_EFFORT_QOS])
        self._topic = topic
        self._timeout_s = timeout_s
        self._stalls = StallTracker()
        self._polled_at = self._expires_at = -math.inf
        self._message: String | UndecodableMessage = String("")

    def receive_messages(self, now: float) -> None:
        # The message can be as old as the previous poll, or as a recent stall.
        sent_at = min(self._polled_at, now - self._stalls.record_poll(now))
        for message in self._subscription.take_messages():
            self._message, self._expires_at = message, sent_at + self._timeout_s
        self._polled_at = now

    def get_robots(self, now: float) -> tuple[list[str | None], list[str]]:
        if now >= self._expires_at:
            raise MissingInputError(f"no message on {self._topic} for {self._timeout_s} s")
        if isinstance(self._message, UndecodableMessage):
            raise ValueError(self._message.error)
        try:
            return parse_neighbours(self._message.data)
        except ValueError as error:
            raise ValueError(f"{self._topic}: {error}") from error


class ZoneInput:
    """The fixed `zone`, or the last name on `topic` for as long as its publisher exists."""

    def __init__(self, participant: DomainParticipant, topic: str | None, zone: str | None) -> None:
        self._subscription = (
            Subscription(participant, topic, String, LATCHED_INPUT_QOS_PROFILES) if topic else None
        )
        self._topic = topic
        self._zone = zone
        self._missing_error = f"no message on {topic} yet"
        self._message: String | UndecodableMessage | None = None
        # The source timestamp of each publisher's last message, by GUID. The newest is last.
        self._timestamps: dict[str, int] = {}

    def read_zone(self) -> str:
        if self._subscription is None:
            return self._zone or ""
        for message in self._subscription.take_messages():
            guids = self._subscription.get_publisher_guids()
            if isinstance(message, UndecodableMessage) or self._record_message(message, guids):
                self._message = message
        if self._message is None:
            raise MissingInputError(self._missing_error)
        if isinstance(self._message, UndecodableMessage):
            raise ValueError(self._message.error)
        if not self._subscription.has_publisher(self._message):
            # Another publisher that has stated no zone may not know the robot's position.
            self._message, self._missing_error = None, f"the publisher of {self._topic} has exited"
            raise MissingInputError(self._missing_error)
        return self._message.data

    def _record_message(self, message: String, guids: dict[int, str]) -> bool:
        """Return False for a replaced message, which a rediscovered publisher has latched."""
        if (guid := guids.get(get_publication_handle(message))) is None:
            return True
        timestamp = vars(message)["sample_info"].source_timestamp
        if self._timestamps.get(guid) == timestamp:
            return guid == next(reversed(self._timestamps))
        self._timestamps.pop(guid, None)
        self._timestamps[guid] = timestamp
        evict_publishers(self._timestamps, guids.values())
        return True


class SurroundingsChecker:
    """Without `zone_input`, only the robot's own lease is checked."""

    def __init__(
        self,
        agent: AgentConnector,
        zone_input: ZoneInput | None,
        neighbour_inputs: Sequence[NeighbourInput],
    ) -> None:
        self._agent = agent
        self._zone_input = zone_input
        self._neighbour_inputs = neighbour_inputs

    def check_surroundings(self, now: float, input_errors: Sequence[str]) -> Verdicts:
        """`input_errors` describes the malformed messages of the adapter's other inputs."""
        for source in self._neighbour_inputs:
            source.receive_messages(now)
        client, speed_m_s = self._agent.client, self._agent.get_conservative_speed_m_s()
        if client is None:
            return Verdicts(speed_m_s, "agent_unavailable")
        try:
            if input_errors:
                raise ValueError("; ".join(input_errors))
            if self._zone_input is None:
                motion = client.get_motion()
                return Verdicts(motion.speed_limit_m_s, motion.reason)
            return self._check_neighbours(now, client, self._zone_input.read_zone())
        except (MissingInputError, ValueError) as error:
            # An empty zone name fails the check, which the agent reports as `invalid_check`.
            # It still records the neighbours as contacts.
            with suppress(ValueError):
                client.check_surroundings("", self._list_known_neighbours(now))
            reason = "missing_input" if isinstance(error, MissingInputError) else "invalid_input"
            # Other sources' limits apply in every mode. The library of 0.3.0 lacks the property.
            if not input_errors and getattr(client, "is_observe_only", False):
                speed_m_s = client.get_motion().speed_limit_m_s
            return Verdicts(speed_m_s, reason, str(error))

    def _list_known_neighbours(self, now: float) -> list[str | None]:
        """Return the IDs from the inputs that have a current, valid message."""
        robot_ids: set[str | None] = set()
        for source in self._neighbour_inputs:
            with suppress(MissingInputError, ValueError):
                robot_ids.update(source.get_robots(now)[0])
        # A lone surrogate would fail the call before it reaches the agent.
        return [robot_id for robot_id in robot_ids if robot_id and robot_id.isascii()]

    def _check_neighbours(self, now: float, client: qlease.Client, zone: str) -> Verdicts:
        inputs = [source.get_robots(now) for source in self._neighbour_inputs]
        neighbours = merge_neighbours([robot_ids for robot_ids, _ in inputs])
        approaching = [robot_id for _, robot_ids in inputs for robot_id in robot_ids]
        result = client.check_surroundings(zone, neighbours, approaching)
        untrusted = [
            {"robot_id": item.robot_id, "reason": item.reason} for item in result.untrusted
        ]
        trusted = set(filter(None, neighbours)).difference(item["robot_id"] for item in untrusted)
        return Verdicts(
            result.speed_limit_m_s, result.reason, None, zone, sorted(trusted), untrusted
        )
