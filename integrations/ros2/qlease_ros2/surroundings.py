"""Reads the zone and the neighbours from their topics, and checks them with the agent."""

import json
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import qlease
from cyclonedds.domain import DomainParticipant

from qlease_ros2.agent import AgentConnector
from qlease_ros2.inputs import InputTopic, MissingInputError
from qlease_ros2.limit_inputs import InputLimit
from qlease_ros2.messages import INPUT_QOS_PROFILES, STREAM_INPUT_QOS, String
from qlease_ros2.scans import ScanInput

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
        self.topic = InputTopic(
            participant, topic, String, [STREAM_INPUT_QOS], lambda item: parse_neighbours(item.data)
        )
        self._timeout_s = timeout_s

    def get_robots(self, now: float) -> tuple[list[str | None], list[str]]:
        return self.topic.read_value(now, self._timeout_s)

    def list_known_neighbours(self, now: float) -> list[str | None]:
        """Return the IDs in all recent valid messages, even while the input is faulty."""
        messages = self.topic.list_recent_values(now, self._timeout_s)
        return [robot_id for neighbours, _ in messages for robot_id in neighbours]


class ZoneInput:
    """The name on `topic`, or the fixed `zone`."""

    def __init__(
        self, participant: DomainParticipant, topic: str | None, zone: str | None, timeout_s: float
    ) -> None:
        self.topic = (
            InputTopic(participant, topic, String, INPUT_QOS_PROFILES, lambda item: item.data)
            if topic
            else None
        )
        self._zone = zone or ""
        self._timeout_s = timeout_s

    def read_zone(self, now: float) -> str:
        return self.topic.read_value(now, self._timeout_s) if self.topic else self._zone


class SurroundingsChecker:
    """Without `zone_input` and `scan_input`, only the robot's own lease is checked."""

    def __init__(
        self,
        agent: AgentConnector,
        zone_input: ZoneInput | None,
        neighbour_inputs: Sequence[NeighbourInput],
        scan_input: ScanInput | None,
    ) -> None:
        self._scan_input = scan_input
        self._agent = agent
        self._zone_input = zone_input
        self._neighbour_inputs = neighbour_inputs

    def check_surroundings(self, now: float, input_limit: InputLimit) -> Verdicts:
        """An unknown part of `input_limit` gives the conservative speed too."""
        for source in [self._zone_input, *self._neighbour_inputs]:
            if source and source.topic:
                source.topic.receive_messages(now)
        if self._scan_input:
            self._scan_input.receive_messages(now)
        input_errors = "; ".join(input_limit.invalid + input_limit.missing)
        client, speed_m_s = self._agent.client, self._agent.get_conservative_speed_m_s()
        if client is None:
            return Verdicts(speed_m_s, "agent_unavailable")
        try:
            if input_errors:
                raise (ValueError if input_limit.invalid else MissingInputError)(input_errors)
            if self._scan_input:
                return self._check_detections(now, client, self._scan_input)
            if self._zone_input is None:
                motion = client.get_motion()
                return Verdicts(motion.speed_limit_m_s, motion.reason)
            return self._check_neighbours(now, client, self._zone_input.read_zone(now))
        except (MissingInputError, ValueError) as error:
            # An empty zone name fails the check, which the agent reports as `invalid_check`.
            # It still records the neighbours as contacts.
            with suppress(ValueError):
                client.check_surroundings("", self._list_known_neighbours(now))
            reason = "missing_input" if isinstance(error, MissingInputError) else "invalid_input"
            # Other sources' limits apply in every mode.
            if not input_errors and client.is_observe_only:
                speed_m_s = client.get_motion().speed_limit_m_s
            return Verdicts(speed_m_s, reason, str(error))

    def _list_known_neighbours(self, now: float) -> list[str | None]:
        robot_ids = {
            robot_id
            for source in self._neighbour_inputs
            for robot_id in source.list_known_neighbours(now)
        }
        # A lone surrogate would fail the call before it reaches the agent.
        return [robot_id for robot_id in robot_ids if robot_id and robot_id.isascii()]

    def _check_detections(self, now: float, client: qlease.Client, source: ScanInput) -> Verdicts:
        zone = self._zone_input.read_zone(now) if self._zone_input else None
        scan = source.read_scan(now)
        result = client.check_detections(scan.pose, scan.detections, scan.time_us, zone)
        trusted = [item.robot_id for item in result.matches if item.robot_id and not item.reason]
        untrusted = [
            {"robot_id": item.robot_id, "reason": item.reason}
            for item in result.matches
            if item.is_limiting
        ]
        return Verdicts(
            result.speed_limit_m_s, result.reason, None, zone, sorted(trusted), untrusted
        )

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
