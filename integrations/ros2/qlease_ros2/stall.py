"""Bounds the age of messages that waited in a socket while the adapter did not run."""

# Four times the longest regular interval of polls.
STALL_DURATION_MIN_S = 0.2

# The DDS threads stall too, and need some polls to deliver what has waited.
DRAIN_DURATION_S = 0.2


class StallTracker:
    """Follows the polls of one input."""

    def __init__(self) -> None:
        self._polled_at: float | None = None
        self._drained_at = self._stall_s = 0.0

    def record_poll(self, now: float) -> float:
        """Return how many seconds a message that was taken just before `now` can have stalled."""
        interval_s = 0 if self._polled_at is None else now - self._polled_at
        if self._polled_at is not None and self._polled_at >= self._drained_at:
            self._stall_s = 0
        if interval_s >= STALL_DURATION_MIN_S:
            self._stall_s = max(self._stall_s, interval_s)
            self._drained_at = now + DRAIN_DURATION_S
        self._polled_at = now
        return self._stall_s
