"""Reads the zone and the neighbours from their topics, and checks them with the agent."""

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import qlease
from cyclonedds.domain import DomainParticipant

from qlease_ros2.agent import AgentConnector
from qlease_ros2.endpoints import Subscription
from qlease_ros2.messages import BEST_EFFORT_QOS, LATCHED_INPUT_QOS_PROFILES, String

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


def parse_neighbours(text: str) -> tuple[list[str | None], list[str]]:
    """Return the neighbours and the approaching robots in `text`, or raise ValueError."""
    if len(text) > MESSAGE_LENGTH_MAX:
        raise ValueError(f"message has over {MESSAGE_LENGTH_MAX} characters")
    try:
        content = json.loads(text)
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


class NeighbourInput:
    """One source of neighbours. It ignores latched messages, whose age is unknown."""

    def __init__(self, participant: DomainParticipant, topic: str, timeout_s: float) -> None:
        self._subscription = Subscription(participant, topic, String, [BEST_EFFORT_QOS])
        self._topic = topic
        self._timeout_s = timeout_s
        self._polled_at = self._expires_at = -math.inf
        self._text = ""

    def receive_messages(self, now: float) -> None:
        for message in self._subscription.take_messages():
            # After a suspend, the message can be as old as the previous poll.
            self._text, self._expires_at = message.data, self._polled_at + self._timeout_s
        self._polled_at = now

    def get_robots(self, now: float) -> tuple[list[str | None], list[str]]:
        if now >= self._expires_at:
            raise MissingInputError(f"no message on {self._topic} for {self._timeout_s} s")
        try:
            return parse_neighbours(self._text)
        except ValueError as error:
            raise ValueError(f"{self._topic}: {error}") from error


class ZoneInput:
    """The fixed `zone`, or the last name on `topic` for as long as that has a publisher."""

    def __init__(self, participant: DomainParticipant, topic: str | None, zone: str | None) -> None:
        self._subscription = (
            Subscription(participant, topic, String, LATCHED_INPUT_QOS_PROFILES) if topic else None
        )
        self._topic = topic
        self._zone = zone
        self._error = f"no message on {topic} yet"

    def read_zone(self) -> str:
        for message in self._subscription.take_messages() if self._subscription else []:
            self._zone = message.data
        if self._subscription and self._zone is not None and not self._subscription.has_publisher():
            # Nobody would report the robot's next change of zone.
            self._zone, self._error = None, f"the publisher of {self._topic} has exited"
        if self._zone is None:
            raise MissingInputError(self._error)
        return self._zone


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

    def check_surroundings(self, now: float) -> Verdicts:
        for source in self._neighbour_inputs:
            source.receive_messages(now)
        client, speed_m_s = self._agent.client, self._agent.get_conservative_speed_m_s()
        if client is None:
            return Verdicts(speed_m_s, "agent_unavailable")
        if self._zone_input is None:
            motion = client.get_motion()
            return Verdicts(motion.speed_limit_m_s, motion.reason)
        try:
            return self._check_neighbours(now, client, self._zone_input.read_zone())
        except MissingInputError as error:
            return Verdicts(speed_m_s, "missing_input", str(error))
        except ValueError as error:
            return Verdicts(speed_m_s, "invalid_input", str(error))

    def _check_neighbours(self, now: float, client: qlease.Client, zone: str) -> Verdicts:
        inputs = [source.get_robots(now) for source in self._neighbour_inputs]
        neighbours = [robot_id for robot_ids, _ in inputs for robot_id in robot_ids]
        approaching = [robot_id for _, robot_ids in inputs for robot_id in robot_ids]
        result = client.check_surroundings(zone, neighbours, approaching)
        untrusted = [
            {"robot_id": item.robot_id, "reason": item.reason} for item in result.untrusted
        ]
        trusted = set(filter(None, neighbours)).difference(item["robot_id"] for item in untrusted)
        return Verdicts(
            result.speed_limit_m_s, result.reason, None, zone, sorted(trusted), untrusted
        )
