"""Publishes Nav2's speed limit, the verdicts and the diagnostics."""

import json
import logging
import math
from dataclasses import asdict

from cyclonedds.domain import DomainParticipant

from qlease_ros2.diagnostic_messages import (
    DiagnosticArray,
    DiagnosticLevel,
    DiagnosticStatus,
    KeyValue,
)
from qlease_ros2.endpoints import StatePublisher
from qlease_ros2.limits import encode_limit
from qlease_ros2.messages import SpeedLimit, String, create_header
from qlease_ros2.surroundings import Verdicts

# Nav2 drops a speed limit whose frame_id is empty, and otherwise ignores the value.
FRAME_ID = "base_link"

# In DWB, each message frees parameters that the control thread may be reading (navigation2 #5706).
SPEED_LIMIT_REPEAT_INTERVAL_S = 5.0

# The default period of ROS 2's diagnostic updater.
STATUS_REPEAT_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class SpeedLimitOutput:
    """Publishes the minimum of all limits, because Nav2 applies only the last message."""

    def __init__(self, participant: DomainParticipant, topic: str, max_speed: float) -> None:
        self._max_speed = max_speed
        self._publisher = StatePublisher(
            participant, topic, SpeedLimit, SPEED_LIMIT_REPEAT_INTERVAL_S
        )

    def publish_limit(self, now: float, qlease_limit: float, input_limit: float) -> None:
        value = encode_limit(min(qlease_limit, input_limit), self._max_speed)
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
        level, summary = (
            DiagnosticLevel.WARN,
            "no limit, but neither --detection-input nor --neighbour-input is checked",
        )
    elif verdicts.speed_limit_m_s < math.inf:
        level, summary = DiagnosticLevel.WARN, f"limit {verdicts.speed_limit_m_s} m/s: {cause}"
    else:
        level, summary = DiagnosticLevel.WARN, f"no limit in observe-only mode: {cause}"
    return DiagnosticLevel.ERROR if errors else level, "; ".join([summary, *errors])
