"""Speed limit arithmetic without I/O. Limits are in m/s, and infinity means no limit."""

import math

from qlease_ros2.messages import SpeedLimit, Twist, Vector3

NAV2_NO_LIMIT = 0.0


def decode_limit(message: SpeedLimit, max_speed: float) -> float:
    """Return the limit in `message`, or raise ValueError if its value is out of range."""
    value = message.speed_limit
    if not math.isfinite(value) or value < 0 or (message.percentage and value > 100):
        raise ValueError(f"speed_limit {value} is out of range")
    if value == NAV2_NO_LIMIT:
        return math.inf
    return max_speed * value / 100 if message.percentage else value


def encode_limit(limit: float, max_speed: float) -> float:
    """Return the value for Nav2, which would raise its maximum to a limit above `max_speed`."""
    return limit if limit < max_speed else NAV2_NO_LIMIT


def clamp_twist(twist: Twist, limit: float) -> Twist:
    """Scale all of `twist` to a linear speed of at most `limit`, which keeps its curvature."""
    vectors = (twist.linear, twist.angular)
    speed, angular_speed = (math.hypot(vector.x, vector.y, vector.z) for vector in vectors)
    if not math.isfinite(speed + angular_speed):
        return Twist()
    scale = limit / speed if speed > limit else 1.0
    return Twist(
        *(Vector3(vector.x * scale, vector.y * scale, vector.z * scale) for vector in vectors)
    )


class CommandClamp:
    """Limits velocity commands, including the last one, which a drive may keep executing."""

    def __init__(self, command_timeout_s: float) -> None:
        self._command_timeout_s = command_timeout_s
        self._deadline = -math.inf
        self._applied_limit = math.inf
        self._last_output = Twist()
        self._is_replaced = False

    def handle_command(self, now: float, command: Twist, limit: float) -> Twist:
        self._deadline = now + self._command_timeout_s
        self._last_output = clamp_twist(command, limit)
        self._applied_limit, self._is_replaced = limit, False
        return self._last_output

    def mark_replaced(self) -> None:
        """Correct the last output only to zero, because another publisher may have replaced it."""
        self._is_replaced = True

    def poll_correction(self, now: float, limit: float) -> Twist | None:
        """Return a replacement for the last output if `limit` fell or the command expired."""
        previous = self._last_output
        if now >= self._deadline:
            self._last_output = Twist()
        elif limit < self._applied_limit:
            self._last_output = clamp_twist(previous, limit)
            self._applied_limit = limit
            if self._is_replaced and self._last_output != previous:
                self._last_output = Twist()
        return None if self._last_output == previous else self._last_output
