"""The age that the adapter gives to messages after it has stalled."""

from qlease_ros2.stall import StallTracker


def test_stall_counts_until_waiting_messages_are_delivered() -> None:
    tracker = StallTracker()
    poll_times = [10, 10.125, 15.125, 15.25, 15.375, 15.5]
    assert [tracker.record_poll(now) for now in poll_times] == [0, 0, 5, 5, 5, 0]


def test_short_stalls_do_not_prolong_a_long_stall() -> None:
    tracker = StallTracker()
    poll_times = [10, 15, 15.125, 15.375, 15.5, 15.75, 15.875]
    assert [tracker.record_poll(now) for now in poll_times] == [0, 5, 5, 5, 5, 0.25, 0.25]


def test_long_stall_expires_if_every_later_poll_stalls() -> None:
    tracker = StallTracker()
    tracker.record_poll(10)
    ages = [tracker.record_poll(15 + index / 4) for index in range(10)]
    assert ages[:5] == [5] * 5
    assert ages[6:] == [0.25] * 4
