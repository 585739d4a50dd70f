"""Bounds the age of messages that waited in a socket while the adapter did not run."""

# The longest regular interval of polls, and the running time that a stalled poll counts for.
POLL_INTERVAL_MAX_S = 0.05

STALL_DURATION_MIN_S = 4 * POLL_INTERVAL_MAX_S

# The DDS threads stall too, and need some polls to deliver what has waited.
DRAIN_DURATION_S = 0.2


class StallTracker:
    """Follows the polls of one input."""

    def __init__(self) -> None:
        self._polled_at: float | None = None
        self._running_s = 0.0
        # The duration of each recent stall, and the value of `_running_s` at which it has drained.
        self._stalls: list[tuple[float, float]] = []

    def record_poll(self, now: float) -> float:
        """Return how many seconds a message that was taken just before `now` can have stalled."""
        interval_s = 0 if self._polled_at is None else now - self._polled_at
        self._stalls = [stall for stall in self._stalls if self._running_s < stall[1]]
        if interval_s >= STALL_DURATION_MIN_S:
            self._running_s += POLL_INTERVAL_MAX_S
            self._stalls.append((interval_s, self._running_s + DRAIN_DURATION_S))
        else:
            self._running_s += interval_s
        self._polled_at = now
        return max((duration_s for duration_s, _ in self._stalls), default=0)
