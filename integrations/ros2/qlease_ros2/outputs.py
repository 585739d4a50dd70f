"""Publishes Nav2's speed limit, the verdicts and the diagnostics."""

import json
import logging
import math
import time
from dataclasses import asdict

from cyclonedds.domain import DomainParticipant

from qlease_ros2.diagnostic_messages import (
    DiagnosticArray,
    DiagnosticLevel,
    DiagnosticStatus,
    KeyValue,
)
from qlease_ros2.endpoints import (
    StatePublisher,
    Subscription,
    UndecodableMessage,
    evict_publishers,
    get_publication_handle,
)
from qlease_ros2.limits import decode_limit, encode_limit
from qlease_ros2.messages import LIMIT_INPUT_QOS_PROFILES, SpeedLimit, String, create_header
from qlease_ros2.state import InputLimits
from qlease_ros2.surroundings import Verdicts

# Nav2 drops a speed limit whose frame_id is empty, and otherwise ignores the value.
FRAME_ID = "base_link"

# In DWB, each message frees parameters that the control thread may be reading (navigation2 #5706).
SPEED_LIMIT_REPEAT_INTERVAL_S = 5.0

# The default period of ROS 2's diagnostic updater.
STATUS_REPEAT_INTERVAL_S = 1.0

# How long a stored limit waits for the discovery of its publisher. Cyclone DDS announces a
# participant at least this often by default.
DISCOVERY_TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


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
        self._publisher = StatePublisher(
            participant, output_topic, SpeedLimit, SPEED_LIMIT_REPEAT_INTERVAL_S
        )
        self._subscriptions = {
            topic: Subscription(participant, topic, SpeedLimit, LIMIT_INPUT_QOS_PROFILES)
            for topic in inputs.topics
        }
        self._inputs = inputs
        # Each publisher's last valid limit, by topic and GUID. It stays for a rediscovery.
        self._limits = {topic: inputs.get_publisher_limits(topic) for topic in inputs.topics}
        # The publishers with a stored limit that have sent nothing since the start.
        self._stored_guids = {topic: set(limits) for topic, limits in self._limits.items()}
        # The publishers that have sent a limit since they were last matched.
        self._active_guids: dict[str, set[str]] = {topic: set() for topic in inputs.topics}
        self._discovery_deadline = time.monotonic() + DISCOVERY_TIMEOUT_S
        self._errors_by_topic = {
            topic: f"{topic}: no limit since the start, and --state-file could not be written"
            for topic in inputs.topics
            if inputs.may_be_outdated
        }

    def receive_limits(self) -> list[str]:
        """Return an error for each input whose last message is malformed. Its old limit stays."""
        for topic, subscription in self._subscriptions.items():
            messages, guids = subscription.take_messages(), subscription.get_publisher_guids()
            newest_limit = self._inputs.get_newest_limit(topic)
            for message in messages:
                if isinstance(message, UndecodableMessage):
                    self._errors_by_topic[topic] = message.error
                elif (limit := decode_limit(message, self._max_speed)) is None:
                    self._errors_by_topic[topic] = (
                        f"{topic}: speed_limit {message.speed_limit} is out of range"
                    )
                else:
                    self._errors_by_topic.pop(topic, None)
                    guid = guids.get(get_publication_handle(message))
                    if guid is None or self._record_limit(topic, guid, limit):
                        newest_limit = limit
            self._update_limit(topic, newest_limit, set(guids.values()))
        return list(self._errors_by_topic.values())

    def _record_limit(self, topic: str, guid: str, limit: float) -> bool:
        """Return False if a publisher's first message after a discovery repeats its limit."""
        is_new = guid in self._active_guids[topic] or self._limits[topic].get(guid) != limit
        self._limits[topic][guid] = limit
        self._active_guids[topic].add(guid)
        self._stored_guids[topic].discard(guid)
        return is_new

    def _update_limit(self, topic: str, newest_limit: float, matched_guids: set[str]) -> None:
        """Apply the minimum of `newest_limit` and the limits of the existing publishers."""
        self._active_guids[topic] &= matched_guids
        if time.monotonic() >= self._discovery_deadline:
            self._stored_guids[topic].clear()
        # A restarted source has a new GUID, and replaces its former limit.
        guids = matched_guids | self._stored_guids[topic]
        evict_publishers(self._limits[topic], guids)
        limits = {guid: limit for guid, limit in self._limits[topic].items() if guid in guids}
        self._inputs.set_limit(topic, newest_limit, limits)

    def publish_limit(self, now: float, qlease_limit: float) -> None:
        value = encode_limit(min(qlease_limit, self._inputs.get_minimum()), self._max_speed)
        self._publisher.publish_state(
            now, value, lambda: SpeedLimit(create_header(FRAME_ID), False, value)
        )


class StatusOutput:
    """Publishes the verdicts and the diagnostics, and logs each change of their summary."""

    def __init__(
        self,
        participant: DomainParticipant,
        verdict_topic: str,
        diagnostics_topic: str,
        *,
        checks_neighbours: bool,
    ) -> None:
        self._checks_neighbours = checks_neighbours
        interval_s = STATUS_REPEAT_INTERVAL_S
        self._verdicts = StatePublisher(participant, verdict_topic, String, interval_s)
        self._diagnostics = StatePublisher(
            participant, diagnostics_topic, DiagnosticArray, interval_s
        )
        self._logged_summary = ""

    def publish_status(self, now: float, verdicts: Verdicts, problems: list[str]) -> None:
        """`problems` describes topics that are connected wrongly."""
        level, summary = summarize_status(
            verdicts, problems, checks_neighbours=self._checks_neighbours
        )
        if summary != self._logged_summary:
            self._logged_summary = summary
            logger.log((logging.INFO, logging.WARNING, logging.ERROR)[level], "%s", summary)

        def create_diagnostics() -> DiagnosticArray:
            fields = encode_verdicts(verdicts).items()
            values = [KeyValue(key, json.dumps(value)) for key, value in fields]
            status = DiagnosticStatus(level, "qlease: surroundings", summary, "qlease", values)
            return DiagnosticArray(create_header(""), [status])

        self._verdicts.publish_state(
            now, verdicts, lambda: String(json.dumps(encode_verdicts(verdicts)))
        )
        self._diagnostics.publish_state(now, summary, create_diagnostics)


def encode_verdicts(verdicts: Verdicts) -> dict[str, object]:
    """Return the fields of `verdicts` for JSON, which has no infinity."""
    limit = verdicts.speed_limit_m_s
    return asdict(verdicts) | {"speed_limit_m_s": limit if limit < math.inf else None}


def summarize_status(
    verdicts: Verdicts, problems: list[str], *, checks_neighbours: bool
) -> tuple[DiagnosticLevel, str]:
    errors = [*filter(None, [verdicts.error]), *problems]
    cause = verdicts.reason or ("untrusted_neighbour" if verdicts.untrusted else None)
    if cause is None and checks_neighbours:
        level, summary = DiagnosticLevel.OK, "no limit"
    elif cause is None:
        level, summary = DiagnosticLevel.WARN, "no limit, but no --neighbour-input is checked"
    elif verdicts.speed_limit_m_s < math.inf:
        level, summary = DiagnosticLevel.WARN, f"limit {verdicts.speed_limit_m_s} m/s: {cause}"
    else:
        level, summary = DiagnosticLevel.WARN, f"no limit in observe-only mode: {cause}"
    return DiagnosticLevel.ERROR if errors else level, "; ".join([summary, *errors])
