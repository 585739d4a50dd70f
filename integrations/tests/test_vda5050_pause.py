"""The repeats of startPause, in virtual time."""

import json
from collections.abc import Callable

import pytest
from qlease_vda5050.bridge import build_pause_message, decode_state
from qlease_vda5050.pause import PauseTracker
from qlease_vda5050.registry import Vehicle

CreateState = Callable[[str], dict[str, object] | None]


class Simulation:
    def __init__(self) -> None:
        self.tracker = PauseTracker(Vehicle("acme", "1"))
        self._now = 0
        self._last_action_id = ""

    def run_hour(self, create_state: CreateState) -> list[str]:
        """Return the sent action IDs. Each second, the vehicle reports on the last one."""
        action_ids = []
        for _ in range(3600):
            self._now += 1
            if action_id := self.tracker.poll_action_id(self._now):
                self._last_action_id = action_id
                action_ids.append(action_id)
            if (state := create_state(self._last_action_id)) is not None:
                self.tracker.handle_state(state)
        return action_ids


def report_status(status: str, key: str = "instantActionStates", **fields: object) -> CreateState:
    return lambda action_id: {key: [{"actionId": action_id, "actionStatus": status}], **fields}


@pytest.mark.parametrize(
    ("create_state", "message_count", "action_count", "is_failure"),
    [
        pytest.param(lambda _: None, 5, 1, True, id="offline"),
        pytest.param(lambda _: {"actionStates": 1}, 5, 1, True, id="ignored"),
        pytest.param(lambda _: {"paused": True}, 1, 1, False, id="paused"),
        pytest.param(report_status("RUNNING", paused=False), 1, 1, True, id="running"),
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


def test_offline_vehicle_gets_bounded_repeats_once_it_sends_undecodable_states() -> None:
    simulation = Simulation()
    expected = simulation.run_hour(lambda _: None)
    assert (
        simulation.run_hour(lambda _: simulation.tracker.handle_undecodable_state("")) == expected
    )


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


def test_reconnections_do_not_postpone_the_error(caplog: pytest.LogCaptureFixture) -> None:
    tracker = PauseTracker(Vehicle("acme", "1"))
    for now in range(11):
        assert "is not paused" not in caplog.text
        tracker.reset_action()
        tracker.poll_action_id(now)
    assert "is not paused" in caplog.text


@pytest.mark.parametrize(
    ("version", "expected_forms"),
    [
        ("2.0.0", [["actionType", "actionName"], ["actionType"], ["actionName"]]),
        ("2.1.0", [["actionType"]] * 3),
    ],
)
def test_retransmissions_try_each_form(version: str, expected_forms: list[list[str]]) -> None:
    tracker, forms = PauseTracker(Vehicle("acme", "1")), []
    for now in range(4):
        if action_id := tracker.poll_action_id(now):
            message = build_pause_message(
                tracker.vehicle, version, 0, action_id, tracker.retransmission_count
            )
            [action] = json.loads(message)["actions"]
            forms.append([field for field, value in action.items() if value == "startPause"])
    assert forms == expected_forms


def test_vehicle_that_falls_silent_loses_its_confirmation(caplog: pytest.LogCaptureFixture) -> None:
    simulation = Simulation()
    assert len(simulation.run_hour(lambda _: {"paused": True})) == 1
    assert len(simulation.run_hour(lambda _: None)) == 5
    assert caplog.text.count("is not paused") == 1


@pytest.mark.parametrize(
    "payload",
    [
        '{"paused":true,"text":"prüfen"}'.encode("latin-1"),
        '{"paused":true,"text":"prüfen"}'.encode("utf-16"),
        '{"paused":true}'.encode("utf-8-sig"),
        b'{"paused":true,"text":"a\tb\r\n"}\r\n',
        b'{"paused":true,"speed":NaN}\0\0rest of a buffer',
    ],
)
def test_state_is_decoded_despite_its_encoding(payload: bytes) -> None:
    state = decode_state(payload)
    assert isinstance(state, dict) and state["paused"] is True


@pytest.mark.parametrize(
    "payload",
    [b'{"paused":tr', b"[]", b'{"paused":"true"}', b"\x1f\x8b\x08", b"[" * 100_000, b"\0"],
    ids=range(6),
)
def test_other_payload_gives_an_error(payload: bytes) -> None:
    assert isinstance(decode_state(payload), str)
