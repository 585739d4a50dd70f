"""Decides when one vehicle needs a startPause, without I/O.

A vehicle keeps each instant action in its state until the fleet manager clears it, so every repeat
is bounded. A retransmission has the same actionId; only a pause after a resume has a new one.
"""

import logging
import math
import uuid

from qlease_vda5050.registry import Vehicle

# Instant actions use QoS 0. The interval between transmissions starts at this value and doubles.
RETRY_INTERVAL_MIN_S = 1

# The transmissions to a silent vehicle, until its next state shows that it is connected.
UNANSWERED_COUNT_MAX = 5

# The transmissions after which a state arrived that does not list the action.
IGNORED_COUNT_MAX = 5

# The consecutive actions that a vehicle may report as finished without being paused.
ACTION_COUNT_MAX = 3

# A vehicle that has not confirmed its pause after this time is reported, whatever the cause.
CONFIRMATION_TIMEOUT_S = 10

# VDA 5050 requires a state at least every 30 s. After twice that, a confirmation is out of date.
STATE_TIMEOUT_S = 60

logger = logging.getLogger(__name__)


def find_action_status(state: dict[str, object], action_id: str) -> object:
    """Return the actionStatus of `action_id` in a state of version 2 or 3, or None."""
    for key in ("actionStates", "instantActionStates"):
        actions = state.get(key)
        for action in actions if isinstance(actions, list) else []:
            if isinstance(action, dict) and action.get("actionId") == action_id:
                return action.get("actionStatus")
    return None


class PauseAction:
    """One actionId, and what is known of its delivery."""

    def __init__(self) -> None:
        self.action_id = f"qlease-{uuid.uuid4()}"
        self.status: object = None
        self.sent_at = -math.inf
        self.unanswered_count = 0
        self.ignored_count = 0


class PauseTracker:
    """Follows the states of one vehicle that must be paused."""

    def __init__(self, vehicle: Vehicle) -> None:
        self.vehicle = vehicle
        # Selects the message form, so a new action starts with the form that was last answered.
        self.retransmission_count = 0
        self._unconfirmed_since = math.inf
        self._logged_failure: str | None = None
        self._decoding_error: str | None = None
        self._has_new_state = False
        self._state_time = math.inf
        self.reset_action()

    def reset_action(self) -> None:
        """Discard the vehicle's last state. A running confirmation timeout continues."""
        self._action = PauseAction()
        self._action_count = 1
        self._is_paused = False
        self._operating_mode: object = None

    def poll_action_id(self, now: float) -> str | None:
        """Return the actionId to send at `now`, if one is due, and log an unconfirmed pause."""
        if self._has_new_state:
            self._has_new_state, self._state_time = False, now
        if self._is_paused and now >= self._state_time + STATE_TIMEOUT_S:
            logger.warning("%s has sent no state for %d s", self.vehicle, STATE_TIMEOUT_S)
            self.reset_action()
        self._unconfirmed_since = math.inf if self._is_paused else min(self._unconfirmed_since, now)
        self._log_failure(now)
        action = self._action
        interval_s = RETRY_INTERVAL_MIN_S * 2 ** max(action.unanswered_count - 1, 0)
        if (
            self._is_paused
            or action.status is not None
            or action.unanswered_count >= UNANSWERED_COUNT_MAX
            or action.ignored_count >= IGNORED_COUNT_MAX
            or now < action.sent_at + interval_s
        ):
            return None
        self.retransmission_count += action.sent_at > -math.inf
        action.sent_at = now
        action.unanswered_count += 1
        return action.action_id

    def handle_undecodable_state(self, error: str) -> None:
        """End the confirmation, because the state may say that the vehicle has resumed."""
        if self._decoding_error is None:
            logger.warning("cannot decode a state of %s: %s", self.vehicle, error)
            # The vehicle is connected, and may obey the transmissions that it missed while silent.
            self._action.unanswered_count = 0
        self._decoding_error = error
        if self._is_paused:
            self.reset_action()

    def handle_state(self, state: dict[str, object]) -> None:
        self._decoding_error, self._has_new_state = None, True
        action = self._action
        # A final status still holds after the fleet manager has cleared it from the state.
        if action.status not in ("FINISHED", "FAILED"):
            action.status = find_action_status(state, action.action_id)
        action.ignored_count += action.status is None and action.unanswered_count > 0
        action.unanswered_count = 0

        is_finished, was_paused = action.status == "FINISHED", self._is_paused
        # `paused` is optional and `driving` is not.
        paused = state.get("paused")
        self._is_paused = (
            is_finished and not state.get("driving") if paused is None else paused is True
        )
        previous_mode, self._operating_mode = self._operating_mode, state.get("operatingMode")
        if self._is_paused != was_paused:
            logger.info("%s reports paused=%s", self.vehicle, self._is_paused)
        if self._is_paused:
            self._action_count = 0
        elif previous_mode not in (None, self._operating_mode):
            # A vehicle that refused in manual mode may accept in automatic mode.
            self._action, self._action_count = PauseAction(), 1
        elif (was_paused or is_finished) and self._action_count < ACTION_COUNT_MAX:
            self._action, self._action_count = PauseAction(), self._action_count + 1

    def _log_failure(self, now: float) -> None:
        failure = self._describe_failure(now)
        if failure not in (None, self._logged_failure):
            logger.error("%s is not paused: %s; stop it by other means", self.vehicle, failure)
        self._logged_failure = failure

    def _describe_failure(self, now: float) -> str | None:
        status = self._action.status
        if self._is_paused:
            return None
        if status in ("FINISHED", "FAILED"):
            return f"startPause has actionStatus {status}"
        if status is None and self._action.ignored_count >= IGNORED_COUNT_MAX:
            return f"it ignored {IGNORED_COUNT_MAX} startPause messages"
        if now < self._unconfirmed_since + CONFIRMATION_TIMEOUT_S:
            return None
        if self._decoding_error is not None:
            return "its states cannot be decoded, so none confirms startPause"
        if status is not None:
            return f"startPause has not finished after {CONFIRMATION_TIMEOUT_S} s"
        return (
            f"no state confirmed startPause within {CONFIRMATION_TIMEOUT_S} s (the vehicle or the"
            " broker is offline, or the broker denies the bridge its topics)"
        )
