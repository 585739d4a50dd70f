"""Sends startPause to each revoked or retired vehicle whenever its PauseTracker asks for one.

The bridge never sends stopPause, which could also clear a pause that a person has set.
"""

import json
import logging
import threading
import time
from collections import Counter
from datetime import datetime, timezone

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.reasoncodes import ReasonCode

from qlease_vda5050.pause import PauseTracker
from qlease_vda5050.registry import Vehicle

logger = logging.getLogger(__name__)

# The text of version 2.0.0 requires actionType, and its JSON schema actionName. A vehicle may
# require one, both, or reject the other as unknown, so retransmissions cycle through these forms.
VERSION_2_0_TYPE_FIELDS = (("actionType", "actionName"), ("actionType",), ("actionName",))


def build_pause_message(
    vehicle: Vehicle, version: str, header_id: int, action_id: str, retransmission_count: int = 0
) -> str:
    timestamp = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
    forms = VERSION_2_0_TYPE_FIELDS if version.startswith("2.0.") else [("actionType",)]
    action = {
        **dict.fromkeys(forms[retransmission_count % len(forms)], "startPause"),
        "actionId": action_id,
        "blockingType": "NONE",
    }
    return json.dumps(
        {
            "headerId": header_id,
            "timestamp": timestamp.replace("+00:00", "Z"),
            "version": version,
            "manufacturer": vehicle.manufacturer,
            "serialNumber": vehicle.serial_number,
            "actions": [action],
        }
    )


def decode_state(payload: bytes | bytearray) -> dict[str, object] | str:
    """Return the state in `payload`, or why there is none.

    Controllers write their code page or control characters into texts, and pad their buffers.
    """
    text = payload.decode(json.detect_encoding(payload), errors="replace")
    try:
        state = json.loads(text.partition("\0")[0], strict=False)
    except (ValueError, RecursionError) as error:
        return f"invalid JSON: {error}"
    if not isinstance(state, dict):
        return "not a JSON object"
    if not isinstance(state.get("paused"), bool | None):
        return "`paused` is not a Boolean"
    if state.get("paused") is None and state.get("driving") is None:
        return "it has neither `paused` nor `driving`"
    return state


class PauseBridge:
    """Tracks which vehicles have confirmed a pause. Its methods are thread-safe."""

    def __init__(self, client: Client, version: str, topic_prefix: str) -> None:
        self._client = client
        self._version = version
        self._topic_prefix = topic_prefix
        self._lock = threading.Lock()
        self._trackers_by_topic: dict[str, PauseTracker] = {}
        self._header_ids: Counter[Vehicle] = Counter()
        client.on_connect = self._handle_connect
        client.on_subscribe = self._handle_subscription
        client.on_message = self._handle_state

    def set_vehicles(self, vehicles: set[Vehicle]) -> None:
        """Replace the vehicles to pause. Only one thread may call this."""
        current = {self._format_topic(vehicle, "state"): vehicle for vehicle in vehicles}
        with self._lock:
            previous = self._trackers_by_topic
            self._trackers_by_topic = {
                topic: previous.get(topic) or PauseTracker(vehicle)
                for topic, vehicle in current.items()
            }
        for topic in current.keys() - previous.keys():
            self._client.subscribe(topic)
        for topic in previous.keys() - current.keys():
            self._client.unsubscribe(topic)

    def send_pauses(self) -> None:
        messages = {}
        with self._lock:
            for tracker in self._trackers_by_topic.values():
                if action_id := tracker.poll_action_id(time.monotonic()):
                    vehicle, header_id = tracker.vehicle, self._header_ids[tracker.vehicle]
                    messages[vehicle] = build_pause_message(
                        vehicle, self._version, header_id, action_id, tracker.retransmission_count
                    )
                    self._header_ids[vehicle] += 1
        for vehicle, message in messages.items():
            self._client.publish(self._format_topic(vehicle, "instantActions"), message)

    def _handle_connect(
        self,
        client: Client,
        _userdata: object,
        _flags: object,
        reason: ReasonCode,
        _properties: object,
    ) -> None:
        logger.log(
            logging.ERROR if reason.is_failure else logging.INFO, "broker connection: %s", reason
        )
        with self._lock:
            # A vehicle may have resumed while its states could not arrive.
            for tracker in self._trackers_by_topic.values():
                tracker.reset_action()
            topics = list(self._trackers_by_topic)
        for topic in topics:
            client.subscribe(topic)

    def _handle_subscription(
        self,
        _client: Client,
        _userdata: object,
        _message_id: int,
        reasons: list[ReasonCode],
        _properties: object,
    ) -> None:
        if any(reason.is_failure for reason in reasons):
            logger.error("the broker refuses the subscription to a vehicle's state: %s", reasons[0])

    def _handle_state(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        # A retained state can be arbitrarily old, and an empty message only clears it.
        if message.retain or not message.payload:
            return
        state = decode_state(message.payload)
        with self._lock:
            if tracker := self._trackers_by_topic.get(message.topic):
                if isinstance(state, str):
                    tracker.handle_undecodable_state(state)
                else:
                    tracker.handle_state(state)

    def _format_topic(self, vehicle: Vehicle, name: str) -> str:
        return f"{self._topic_prefix}/{vehicle.manufacturer}/{vehicle.serial_number}/{name}"
