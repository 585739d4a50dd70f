"""The repeats of startPause, in virtual time."""

from collections.abc import Callable

import pytest
from qlease_vda5050.pause import PauseTracker
from qlease_vda5050.registry import Vehicle

CreateState = Callable[[str], dict[str, object] | None]


class Simulation:
    def __init__(self) -> None:
        self._tracker = PauseTracker(Vehicle("acme", "1"))
        self._now = 0
        self._last_action_id = ""

    def run_hour(self, create_state: CreateState) -> list[str]:
        """Return the sent action IDs. Each second, the vehicle reports on the last one."""
        action_ids = []
        for _ in range(3600):
            self._now += 1
            if action_id := self._tracker.poll_action_id(self._now):
                self._last_action_id = action_id
                action_ids.append(action_id)
            if (state := create_state(self._last_action_id)) is not None:
                self._tracker.handle_state(state)
        return action_ids


def report_status(status: str, key: str = "instantActionStates", **fields: object) -> CreateState:
    return lambda action_id: {key: [{"actionId": action_id, "actionStatus": status}], **fields}


@pytest.mark.parametrize(
    ("create_state", "message_count", "action_count", "is_failure"),
    [
        pytest.param(lambda _: None, 5, 1, False, id="offline"),
        pytest.param(lambda _: {"actionStates": 1}, 5, 1, True, id="ignored"),
        pytest.param(lambda _: {"paused": True}, 1, 1, False, id="paused"),
        pytest.param(report_status("RUNNING", paused=False), 1, 1, False, id="running"),
        pytest.param(report_status("FAILED", paused=False), 1, 1, True, id="failed"),
        pytest.param(report_status("FINISHED"), 1, 1, False, id="paused_is_absent"),
        pytest.param(report_status("FINISHED", "actionStates"), 1, 1, False, id="version_2"),
        pytest.param(report_status("FINISHED", paused=False), 3, 3, True, id="never_paused"),
    ],
)
def test_repeats_are_bounded(
    caplog: pytest.LogCaptureFixture,
    create_state: CreateState,
    message_count: int,
    action_count: int,
    is_failure: bool,
) -> None:
    action_ids = Simulation().run_hour(create_state)
    assert (len(action_ids), len(set(action_ids))) == (message_count, action_count)
    assert caplog.text.count("is not paused") == is_failure


def test_offline_vehicle_gets_the_same_action_once_it_reports_a_state() -> None:
    simulation = Simulation()
    expected = set(simulation.run_hour(lambda _: None))
    assert set(simulation.run_hour(lambda _: {"paused": False})) == expected


@pytest.mark.parametrize(
    ("create_state", "later_state"),
    [
        (report_status("FINISHED", paused=True), {"paused": False}),
        (report_status("FINISHED", driving=False), {"driving": True}),
        (report_status("FAILED", operatingMode="MANUAL"), {"operatingMode": "AUTOMATIC"}),
    ],
)
def test_resume_or_mode_change_gets_a_new_action(
    create_state: CreateState, later_state: dict[str, object]
) -> None:
    simulation = Simulation()
    action_ids = simulation.run_hour(create_state) + simulation.run_hour(lambda _: later_state)
    assert len(set(action_ids)) == 2
