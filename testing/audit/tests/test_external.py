"""Faults from a file are checked like those that the recorder injected."""

import pytest

from audit.checker.external import REPLICAS, add_external_faults
from audit.checker.model import Model
from audit.checker.progress import count_interrupted_revocations
from audit.tests.test_checker import SECOND, Example, move_event

WALL_OFFSET_S = 1000
FAULT_FILE = f"""
format_version = 1
clock_error_ms = 50
byzantine_replicas = ["replica-6"]

[[faults]]
kind = "power_loss_all"
nodes = {REPLICAS}
start = 1030.0
end = 1035.0
"""


class ExternalExample(Example):
    """The history has no fault, and shows a complete recovery at 37 s."""

    def __init__(self) -> None:
        super().__init__()
        del self.history["fault"], self.history["recovery"]
        self.history["run"][0].request["steady_agents"] = ["b"]
        self.probe = self.add_decision(36, "cluster", {"action": "add_operator"}, version=1)
        self.history["archive"][0].response["output"]["decision_count"] += 1
        self.replicas = [{"state": state} for state in ["ready"] * 6 + ["unreachable"]]
        self.status = self.add_event("status", 37, {}, {"output": {"replicas": self.replicas}})
        self.renewed_motion = {"mode": "normal", "valid_until_us": 38_500_000}
        self.add_event("poll", 36, {}, {"motion": self.renewed_motion, "trusted": []})
        self.add_event("poll", 40, {}, {"motion": {**self.slow_motion}, "trusted": []})
        for poll in self.history["poll"]:
            poll.response["motion"].pop("reason", None)
            poll.request.update(robot="b", connection=1)
            poll.wall_offset_us = WALL_OFFSET_S * SECOND

    def find_violations(self, text: str = FAULT_FILE) -> set[str]:
        add_external_faults(self.history, text)
        return set(self.run_checks().violations)


def append_pause(start: float, end: float) -> str:
    return f'{FAULT_FILE}[[faults]]\nkind = "pause"\nnodes = ["replica-0"]\n{start=}\n{end=}'


def test_fault_is_converted_to_the_recorder_clock_and_shortened_by_the_clock_error() -> None:
    example = ExternalExample()
    assert not example.find_violations()
    [fault], [recovery] = example.history["fault"], example.history["recovery"]
    assert (fault.start_us, fault.end_us, recovery.end_us) == (30_050_000, 34_950_000, 37 * SECOND)


def test_answer_and_lease_during_the_fault_are_violations() -> None:
    example = ExternalExample()
    move_event(example.rotation, 31)
    example.slow_motion.update(valid_until_us=33_100_001)
    assert example.find_violations() == {"no_answer_without_quorum", "no_lease_without_quorum"}


def test_each_recovery_condition_is_required() -> None:
    examples = [ExternalExample() for _ in range(4)]
    examples[0].replicas[0]["state"] = "recovering"
    examples[1].probe.start_us = 34 * SECOND
    examples[2].renewed_motion["valid_until_us"] = 37 * SECOND
    move_event(examples[3].status, 96)
    for example in examples:
        assert example.find_violations() == {"recovers_unaided"}


def test_recovery_must_precede_the_next_fault() -> None:
    example = ExternalExample()
    example.find_violations(append_pause(1036.5, 1039))
    assert not example.history["recovery"][0].response["replicas_ready"]


def test_overlapping_faults_have_one_recovery() -> None:
    example = ExternalExample()
    assert not example.find_violations(append_pause(1034, 1035.5))
    assert [event.request["after"] for event in example.history["recovery"]] == ["pause"]


def test_server_exit_is_a_violation() -> None:
    text = FAULT_FILE + '[[exits]]\nname = "replica-0"\ncode = 1'
    assert ExternalExample().find_violations(text) == {"no_process_exits"}


@pytest.mark.parametrize(("end_s", "expected_count"), [(10, 0), (36, 1)])
def test_only_a_pending_revocation_counts_as_interrupted(end_s: int, expected_count: int) -> None:
    example = ExternalExample()
    example.revocation.end_us = end_s * SECOND
    add_external_faults(example.history, FAULT_FILE)
    assert count_interrupted_revocations(Model(example.history)) == expected_count


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("format_version = 1", "format_version = 2", "expected 1"),
        ("byzantine_replicas", "byzantine_replica", "unknown key"),
        ("start", "begin", "unknown key"),
        ("power_loss_all", "power_off", "kind must be"),
        ("replica-3", "replica-2", "at least 7 replicas"),
        ("1035.0", "1030.1", "twice clock_error_ms"),
        ("1030.0", "30.0", "within the recorded load"),
        ("1035.0", "1041.0", "within the recorded load"),
    ],
)
def test_invalid_file_is_rejected(old: str, new: str, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        ExternalExample().find_violations(FAULT_FILE.replace(old, new))
