"""The age that the adapter gives to messages after it has stalled."""

from qlease_ros2.stall import StallTracker


def test_stall_counts_until_waiting_messages_are_delivered() -> None:
    tracker = StallTracker()
    poll_times = [10, 10.125, 15.125, 15.25, 15.375, 15.5]
    assert [tracker.record_poll(now) for now in poll_times] == [0, 0, 5, 5, 5, 0]
