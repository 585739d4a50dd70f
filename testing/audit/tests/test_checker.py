"""A correct history passes, and each check fails on a history with the matching defect."""

import copy
import json
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
import tomllib

from audit.checker import progress
from audit.checker.__main__ import CHECKS, check_history
from audit.checker.decisions import matches_record
from audit.checker.leases import Lease, check_lease_contents, compute_site_id
from audit.checker.model import Model
from audit.checker.report import Report
from audit.history import Event, History, Json

ROOT = Path(__file__).parents[3]
VECTORS = ROOT / "spec/test-vectors"
SECOND = 1_000_000
GRANT: Json = {"site": "north", "zones": ["zone-0"], "key_hash": "key"}


class Example:
    """Robot `a` is enrolled at 1 s and revoked at 10 s. The quorum is lost from 30 to 35 s."""

    def __init__(self) -> None:
        self.history: History = defaultdict(list)
        self.log: list[Json] = []
        self._add_operator_events()
        self._add_robot_events()
        self._add_surroundings()
        self._add_overlapping_revocations()
        self._add_approvals()
        self.add_event("archive", 40, {}, {"output": {"decision_count": len(self.log)}})
        self.add_event("run", 0, {"is_small": False, "fault_kinds": ["pause_quorum"]}, {})
        self.add_event("fault", 35, {"kind": "pause_quorum"}, {}).start_us = 30 * SECOND
        self.recovery = self.add_event(
            "recovery", 37, {"after": "pause_quorum"}, {"agents_renewed": True}
        )
        self.window = {"renewal_count": 9, "renewal_p99_ms": 300, "generator_late_percent": 0}
        self.window["worst_site_renewal_p99_ms"] = 300
        self.fleet: Json = {"violation_count": 0, "violations": [], "renewal_count": 9}
        self.fleet |= {"peer_check_count": 9, "revocation_count": 9}
        self.fleet["windows"] = dict.fromkeys(progress.LATENCY_WINDOWS, self.window)
        self.add_event("fleet", 40, {}, self.fleet)

    def _add_operator_events(self) -> None:
        self.enrolment = self.add_decision(1, "a", {"action": "enrol", **GRANT}, version=1)
        self.revocation = self.add_decision(10, "a", {"action": "revoke"}, version=2)
        self.revocation.response["output"]["effective_at"] = "1970-01-01T00:00:12.500Z"
        self.reinstatement = self.add_decision(20, "a", {"action": "reinstate"}, version=None)
        self.reinstatement.request["expected_version"] = 1
        self.rotation = self.add_decision(22, "cluster", {"action": "rotate_keys"}, version=1)
        self.repeat = self.add_event(
            "repeated_decision", 11, self.revocation.request, copy.copy(self.revocation.response)
        )
        request = {**self.revocation.request, "reason": "refused", "operator": "viewer"}
        self.refusal = self.add_event("decision", 23, request, {"outcome": "rejected"})
        request = {**self.revocation.request, "reason": "failed"}
        self.add_event("decision", 32, request, {"outcome": "not_submitted", "code": 5})
        robot = {"id": "a", "status": "active", "version": 1, **GRANT}
        self.read = self.add_event("read", 10, {}, {"code": 0, "output": [robot]})
        response = {"not_applied": [{"id": "a"}]}
        self.exclusion = self.add_event("preview", 15, {"change": {"action": "admit"}}, response)
        self.final_robot = {**robot, "status": "revoked", "version": 2}
        self.add_event("final_read", 40, {}, {"code": 0, "output": [self.final_robot]})
        self.add_event("final_log", 40, {}, {"output": self.log})

    def _add_robot_events(self) -> None:
        self.add_event("key_installation", 0, {"key_hash": "key"}, {})
        self.motion: Json = {"mode": "normal", "valid_until_us": 12_500_000}
        self.verdict: list[Any] = ["a", 0, 12_500_000]
        response = {"motion": self.motion, "trusted": [self.verdict]}
        self.poll = self.add_event("poll", 11, {"robot": "a", "connection": 1}, response)
        self.freeze = self.add_event("fault", 12, {"kind": "freeze_agent", "nodes": ["a"]}, {})
        self.freeze.start_us = 9_500_000
        self.slow_motion = {"mode": "conservative", "valid_until_us": None, "speed_limit_m_s": 0.3}
        response = {"motion": {**self.slow_motion, "reason": "no_grant"}, "trusted": []}
        self.add_event("poll", 12, self.poll.request, response)
        self.add_event("poll", 34, self.poll.request, {"motion": self.slow_motion, "trusted": []})
        refusals: Json = {"altered": {"type": "error"}, "replayed": {"type": "error"}}
        self.message = self.add_event("message", 5, {}, {**refusals, "trusted": []})
        request = {"robot": "a", "site": "north", "connection": 1}
        event = self.add_event("lease", 10, request, {"motion": {"valid_until_us": 12_750_000}})
        zones, site_id = frozenset(["zone-0"]), compute_site_id("north")
        self.leases = [(event, Lease("a", "key", zones, 1, 0, site_id, 5, "header", 13 * SECOND))]

    def _add_surroundings(self) -> None:
        request = {"robot": "a", "zone": 0, "neighbours": ["a"]}
        response: Json = {"speed_limit_m_s": None, "untrusted": [], "valid_until_us": 12_500_000}
        self.full_speed = self.add_event("surroundings", 11, request, response)
        request = {"robot": "b", "zone": 0, "neighbours": ["a"]}
        response = {"speed_limit_m_s": 0.3, "valid_until_us": 15 * SECOND}
        response["untrusted"] = [{"robot_id": "a", "reason": "grant_removed"}]
        self.limited_speed = self.add_event("surroundings", 13, request, response)

    def _add_overlapping_revocations(self) -> None:
        """One revocation covers `x` and `y` and is lifted. Another covers only `y`."""
        self.add_batch({"action": "import"}, x=("enrol", 1), y=("enrol", 1))
        request: Json = {"action": "revoke", "ids": ["X", "y", "typo"]}
        self.bulk_revocation = self.add_batch(request, "typo", x=("revoke", 2), y=("revoke", 2))
        self.bulk_revocation.response["output"]["corrected_ids"] = [{"given": "X", "id": "x"}]
        request = {"action": "reinstate", "revoked_by": self.log[-1]["digest"]}
        self.add_batch({"action": "revoke", "ids": ["y"]}, y=("revoke", 3))
        self.lift = self.add_batch(request, x=("reinstate", 3), y=("lift_revocation", 4))
        self.lift.response["output"]["still_revoked"] = [{"id": "y"}]
        self.lift.response["stderr"] = "note: y: robot stays revoked\n"
        self.lift_entries = self.log[-1]["entries"]
        self.lift_entries[0]["details"] = ""
        self.lift_entries[1]["details"] = f"revocation {request['revoked_by']}; the robot stays"

    def _add_approvals(self) -> None:
        """Of three waiting robots, only `holder` both has the token and is approved."""
        request: Json = {"action": "create_token", "token": "first", "count": 1}
        self.token_creation = self.add_batch(request, north=("create_join_token", 0))
        request = {"action": "revoke_token", "token": "second"}
        self.token_revocation = self.add_batch(request, north=("revoke_join_token", 0))
        for robot, token in {"holder": "first", "unapproved": "first", "other": "second"}.items():
            self.add_event("join", 24, {"robot": robot, "token": token}, {"key_hash": robot})
        request = {"action": "approve", "token": "first", "ids": ["holder", "other"]}
        self.add_batch(request, "other", holder=("enrol", 1))
        self.batch_robots: list[Json] = [
            {"id": "y", "version": 4, "status": "revoked", "key_hash": "y"}
        ]
        self.add_enrolled_robot("holder")
        self.add_event("final_batch_read", 40, {}, {"output": self.batch_robots})

    def add_enrolled_robot(self, robot: str) -> None:
        self.batch_robots.append({"id": robot, "version": 1, "status": "active", "key_hash": robot})

    def add_batch(self, request: Json, *named_ids: str, **changes: tuple[str, int]) -> Event:
        """Add a command that applies `changes`, each an action and a version, by target."""
        entries = [
            {"target": id, "id": id, "action": action, "result": "applied", "version": version}
            for id, (action, version) in changes.items()
        ]
        request = {**request, "reason": f"batch-{len(self.log)}", "targets": [*changes]}
        self._append_record(25, request["reason"], entries)
        output = {"entries": [*entries], "not_applied": [{"id": id} for id in named_ids]}
        stderr = "".join(f"not applied: {id}: cause\n" for id in named_ids)
        response = {"code": 3 if named_ids else 0, "output": output, "stderr": stderr}
        return self.add_event("batch", 25, request, response)

    def _append_record(self, end_s: int, reason: str, entries: list[Json]) -> Json:
        sequence = len(self.log) + 1
        receipt = {"sequence": sequence, "digest": f"digest-{sequence}"}
        self.log.append({**receipt, "reason": reason, "author": "auditor", "entries": entries})
        self.add_event("stream_event", end_s, {}, {"id": sequence, **receipt})
        return receipt

    def add_event(self, kind: str, end_s: int, request: Json, response: Json) -> Event:
        event = Event(kind, end_s * SECOND - 1000, end_s * SECOND, 0, request, response)
        self.history[kind].append(event)
        return event

    def add_decision(self, end_s: int, target: str, change: Json, version: int | None) -> Event:
        reason = change["action"]
        entry = {
            "target": target,
            "result": "applied" if version else "rejected",
            "version": version,
        }
        receipt = self._append_record(end_s, reason, [entry])
        output = {"decisions": [receipt], "entries": [{**entry}], "effective_at": None, "epoch": 1}
        request = {"target": target, "change": change, "reason": reason, "operator": "auditor"}
        outcome = "acknowledged" if version else "rejected"
        return self.add_event("decision", end_s, request, {"outcome": outcome, "output": output})

    def add_lease(self, **changes: Any) -> None:  # noqa: ANN401
        event, lease = self.leases[0]
        self.leases.append((event, replace(lease, **changes)))

    def set_verdict(self, zone: int, valid_until_us: int) -> None:
        self.verdict[1:] = zone, valid_until_us

    def run_checks(self) -> Report:
        model, report = Model(self.history), Report()
        check_lease_contents(model, report, self.leases)
        for check in CHECKS:
            if check is not progress.check_coverage:
                check(model, report)
        return report


def move_event(event: Event, time_s: int) -> None:
    event.start_us = event.end_us = time_s * SECOND


DEFECTS: list[tuple[str, Callable[[Example], object]]] = [
    ("outcome_durable", lambda run: run.log.pop(1)),
    ("outcome_durable", lambda run: run.log[1].update(digest="other")),
    ("real_time_order", lambda run: run.log[2].update(sequence=1)),
    ("role_enforced", lambda run: run.refusal.response.update(outcome="acknowledged")),
    ("error_has_no_effect", lambda run: run.rotation.response.update(outcome="not_submitted")),
    ("repeat_is_idempotent", lambda run: run.repeat.response.update(outcome="rejected")),
    ("log_has_no_gap", lambda run: run.log.pop(2)),
    ("applied_at_most_once", lambda run: run.log.append({**run.log[1], "sequence": 5})),
    ("no_forged_decision", lambda run: run.log[2].update(reason="never sent")),
    ("no_forged_decision", lambda run: run.log[2]["entries"][0].update(target="b")),
    ("archive_verifies", lambda run: run.history["archive"].clear()),
    ("stream_matches_log", lambda run: run.history["stream_event"].pop(1)),
    ("precondition_respected", lambda run: run.log[1]["entries"][0].update(result="rejected")),
    ("precondition_respected", lambda run: run.reinstatement.request.update(expected_version=2)),
    (
        "precondition_respected",
        lambda run: run.log[2]["entries"][0].update(result="applied", version=3),
    ),
    ("final_state_matches_log", lambda run: run.final_robot.update(version=1)),
    ("exclusion_is_correct", lambda run: move_event(run.exclusion, 5)),
    ("exclusion_is_correct", lambda run: run.reinstatement.response["output"].update(decisions=[])),
    ("read_is_fresh", lambda run: move_event(run.read, 11)),
    ("read_is_correct", lambda run: run.final_robot.update(status="active")),
    ("read_is_correct", lambda run: move_event(run.read, 0)),
    ("revocation_bound", lambda run: run.set_verdict(0, 12_500_001)),
    ("effective_at_holds", lambda run: run.set_verdict(0, 12_501_001)),
    ("effective_at_holds", lambda run: run.revocation.response["output"].update(effective_at=None)),
    ("trust_needs_grant", lambda run: run.set_verdict(1, 12_500_000)),
    ("trust_needs_grant", lambda run: run.history["key_installation"].clear()),
    ("trust_needs_running_holder", lambda run: setattr(run.freeze, "start_us", 9_499_999)),
    ("withdrawal_needs_removal", lambda run: run.poll.request.update(robot="never-enrolled")),
    ("verdict_unexpired", lambda run: move_event(run.poll, 13)),
    ("deadline_bounded", lambda run: run.motion.update(valid_until_us=14_050_001)),
    ("slow_but_never_stopped", lambda run: run.slow_motion.update(speed_limit_m_s=0)),
    ("message_verifies_once", lambda run: run.message.response["replayed"].update(type="verdict")),
    ("message_verifies_once", lambda run: run.message.response["altered"].update(type="verdict")),
    ("no_lease_without_quorum", lambda run: run.slow_motion.update(valid_until_us=33_050_001)),
    ("no_answer_without_quorum", lambda run: move_event(run.rotation, 31)),
    ("no_answer_without_quorum", lambda run: move_event(run.read, 31)),
    ("lease_matches_decision", lambda run: run.add_lease(zones=frozenset(["zone-1"]))),
    ("lease_matches_decision", lambda run: run.add_lease(version=2)),
    ("no_stale_lease", lambda run: run.add_lease(expiry_wall_us=13_000_001)),
    ("no_postdated_lease", lambda run: run.add_lease(expiry_wall_us=13_050_001)),
    ("no_lease_of_closed_epoch", lambda run: move_event(run.rotation, 9)),
    ("no_forked_header", lambda run: run.add_lease(header_hash="other")),
    ("agent_never_rolls_back", lambda run: run.add_lease(site_version=4)),
    ("deadline_within_lease", lambda run: run.add_lease(expiry_wall_us=12_998_000)),
    (
        "full_speed_needs_trust",
        lambda run: run.full_speed.response.update(valid_until_us=12_500_001),
    ),
    ("full_speed_needs_trust", lambda run: move_event(run.full_speed, 13)),
    ("full_speed_needs_trust", lambda run: run.full_speed.request.update(neighbours=[None])),
    ("full_speed_needs_trust", lambda run: run.full_speed.request.update(neighbours=["b"])),
    ("full_speed_needs_trust", lambda run: run.full_speed.request.update(robot="b")),
    ("full_speed_needs_trust", lambda run: run.full_speed.request.update(zone=1)),
    ("surroundings_never_stop", lambda run: run.limited_speed.response.update(speed_limit_m_s=0)),
    ("surroundings_never_stop", lambda run: run.limited_speed.response.clear()),
    ("untrusted_list_is_complete", lambda run: run.limited_speed.response.update(untrusted=[])),
    ("not_sent_never_commits", lambda run: run.lift.response.update(code=5)),
    (
        "not_sent_never_commits",
        lambda run: run.rotation.response["output"].update(state="not_sent"),
    ),
    ("applied_at_most_once", lambda run: run.log.append({**run.log[-1], "digest": "other"})),
    ("applied_at_most_once", lambda run: run.log[-2].update(reason=run.log[-1]["reason"])),
    ("no_forged_decision", lambda run: run.log[-2].update(author="fleet", reason="token")),
    ("outcome_durable", lambda run: run.lift_entries.pop()),
    ("no_forged_decision", lambda run: run.lift.request.update(targets=["x"])),
    ("no_answer_without_quorum", lambda run: move_event(run.token_creation, 31)),
    ("id_applied_or_named", lambda run: run.bulk_revocation.request["ids"].append("omitted")),
    ("id_applied_or_named", lambda run: run.bulk_revocation.response.update(code=0)),
    ("id_applied_or_named", lambda run: run.bulk_revocation.response.update(stderr="")),
    ("id_applied_or_named", lambda run: run.lift.response["output"].update(still_revoked=[])),
    ("id_applied_or_named", lambda run: run.lift.response.update(code=3)),
    ("lifts_one_revocation", lambda run: run.lift_entries[1].update(action="reinstate")),
    ("lifts_one_revocation", lambda run: run.lift.request.update(revoked_by="other")),
    ("lifts_one_revocation", lambda run: run.lift_entries[1].update(details="revocation other;")),
    ("lift_is_complete", lambda run: run.lift_entries.pop(0)),
    ("lift_is_complete", lambda run: run.log.pop(7)),
    ("status_matches_revocations", lambda run: run.batch_robots[0].update(status="active")),
    ("token_limits_hold", lambda run: run.token_creation.request.update(count=0)),
    ("token_limits_hold", lambda run: run.token_revocation.request.update(token="first")),
    ("only_approved_holders_enrol", lambda run: run.add_enrolled_robot("unapproved")),
    ("only_approved_holders_enrol", lambda run: run.add_enrolled_robot("other")),
    (
        "only_approved_holders_enrol",
        lambda run: run.history["join"][0].request.update(token="second"),
    ),
    ("only_approved_holders_enrol", lambda run: run.batch_robots[1].update(key_hash="other")),
    ("recovers_unaided", lambda run: run.recovery.response.update(agents_renewed=False)),
    ("no_process_exits", lambda run: run.add_event("exit", 3, {}, {})),
    ("recorder_completes", lambda run: run.add_event("recorder_error", 3, {}, {})),
    ("fleet_is_safe", lambda run: run.fleet.update(violation_count=1)),
    ("renewal_latency", lambda run: run.window.update(renewal_p99_ms=301)),
]


def test_correct_history_passes_and_each_check_has_a_defect() -> None:
    report = Example().run_checks()
    assert not report.violations
    assert set(report.observation_counts) == {check for check, _ in DEFECTS}


@pytest.mark.parametrize(("check", "add_defect"), DEFECTS)
def test_defect_fails_its_check(check: str, add_defect: Callable[[Example], object]) -> None:
    example = Example()
    add_defect(example)
    assert check in example.run_checks().violations


@pytest.mark.parametrize("action", ["revoke", "reinstate"])
def test_console_may_resend_only_an_unsent_removal(action: str) -> None:
    example = Example()
    example.history["repeated_decision"].clear()
    event = example.revocation if action == "revoke" else example.reinstatement
    event.response["outcome"] = "resending"
    event.response["output"]["state"] = "not_sent"
    has_violation = "not_sent_never_commits" in example.run_checks().violations
    assert has_violation == (action == "reinstate")


@pytest.mark.parametrize(
    ("author", "is_sent"), [("auditor", True), ("auditor", False), ("fleet", True)]
)
def test_guard_must_name_a_decision_of_its_author(author: str, is_sent: bool) -> None:
    example = Example()
    digest = example.revocation.response["output"]["decisions"][0]["digest"] if is_sent else "other"
    entry = {"action": "guard_removal", "target": f"decision {digest}", "result": "applied"}
    guard = {"sequence": len(example.log) + 1, "digest": "guard", "author": author, "reason": ""}
    example.log.append(guard | {"entries": [entry]})
    has_violation = "no_forged_decision" in example.run_checks().violations
    assert has_violation != (author == "auditor" and is_sent)


@pytest.mark.parametrize("has_digest", [False, True])
def test_guard_has_a_digest_and_no_other_entry(has_digest: bool) -> None:
    example = Example()
    digest = example.revocation.response["output"]["decisions"][0]["digest"] if has_digest else ""
    entry = {"action": "guard_removal", "target": f"decision {digest}", "result": "applied"}
    guard = {"sequence": len(example.log) + 1, "digest": "guard", "author": "auditor", "reason": ""}
    example.log.append(guard | {"entries": [entry] * (1 + has_digest)})
    assert "no_forged_decision" in example.run_checks().violations


@pytest.mark.parametrize("shares_console_key", [False, True])
def test_unsent_command_may_commit_only_through_the_console(shares_console_key: bool) -> None:
    example = Example()
    example.bulk_revocation.request["shares_console_key"] = shares_console_key
    example.bulk_revocation.response["output"]["state"] = "not_sent"
    has_violation = "not_sent_never_commits" in example.run_checks().violations
    assert has_violation != shares_console_key


@pytest.mark.parametrize("is_key_used", [False, True])
@pytest.mark.parametrize("is_applied", [False, True])
def test_rotation_must_apply_exactly_if_its_key_is_unused(
    is_key_used: bool, is_applied: bool
) -> None:
    example = Example()
    change = {"action": "rotate_key", "key_hash": GRANT["key_hash"] if is_key_used else "unused"}
    rotation = example.add_decision(24, "a", change, version=3 if is_applied else None)
    rotation.request["expected_version"] = 2
    has_violation = "precondition_respected" in example.run_checks().violations
    assert has_violation == (is_key_used == is_applied)


@pytest.mark.parametrize("stderr", ["", "rejected: enrol other: join token is revoked"])
def test_rejected_entry_must_be_named_on_standard_error(stderr: str) -> None:
    example = Example()
    response = example.history["batch"][-1].response
    response["output"]["entries"].append({"id": "other", "action": "enrol", "result": "rejected"})
    response["output"]["not_applied"], response["stderr"] = [], stderr
    assert ("id_applied_or_named" in example.run_checks().violations) == (not stderr)


@pytest.mark.parametrize("lifts_both", [False, True])
def test_lift_must_cover_both_decisions_of_a_revocation(lifts_both: bool) -> None:
    example = Example()
    first = example.log[5]
    example.log.insert(6, {**first, "digest": "second", "entries": [first["entries"][1]]})
    if lifts_both:
        example.lift_entries.append({**example.lift_entries[1], "details": "revocation second;"})
    violations = example.run_checks().violations
    assert "lifts_one_revocation" not in violations
    assert ("lift_is_complete" in violations) != lifts_both


def test_correct_history_with_little_work_fails() -> None:
    assert set(check_history(Example().history).violations) == {
        "enough_work",
        "every_fault_injected",
    }
    assert "enough_work" in check_history(defaultdict(list)).violations


def test_each_invalid_test_vector_fails_both_lease_checks() -> None:
    history: History = defaultdict(list)
    bundle = tomllib.loads((VECTORS / "trust-bundle.toml").read_text())["bundle"]
    history["bundle"].append(Event("bundle", 0, 0, 0, {}, bundle))
    vectors = json.loads((VECTORS / "vectors.json").read_text())
    invalid_count = 0
    for vector in vectors:
        if lease := (VECTORS / vector["file"]).read_bytes().hex():
            invalid_count += vector["result"] != "valid"
            request, response = {"robot": "a", "site": "north"}, {"code": 0, "lease": lease}
            for kind in ("lease", "verification"):
                history[kind].append(Event(kind, 0, 0, vector["wall_time_us"], request, response))
    violations = check_history(history).violations
    assert 0 < invalid_count < len(vectors)
    assert len(violations["lease_verifies"]) == invalid_count
    assert len(violations["offline_verifier_agrees"]) == invalid_count


@pytest.mark.parametrize(
    ("entries", "is_correct"),
    [
        ([("revoke", None), ("block", 1), ("retire", 2), ("release", 3)], True),
        ([("revoke", 1)], False),
        ([("retire", 1)], False),
        ([("block", None)], False),
        ([("block", 1), ("revoke", 2)], False),
    ],
)
def test_only_blocking_applies_to_an_unknown_id(
    entries: list[tuple[str, int | None]], is_correct: bool
) -> None:
    run = Example()
    for action, version in entries:
        event = run.add_decision(24 + len(run.log), "b", {"action": action}, version)
        event.request["reason"] = run.log[-1]["reason"] = f"{action} b"
    assert ("precondition_respected" not in run.run_checks().violations) == is_correct


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("outcome", ["acknowledged", "rejected"])
def test_zone_removal_fails_exactly_if_it_missed_its_site(is_moved: bool, outcome: str) -> None:
    example = Example()
    example.log.clear()
    example.history["decision"].clear()
    example.add_decision(50, "z", {"action": "enrol", "site": "north", "zones": ["dock"]}, 1)
    move = {"action": "move", "site": "south" if is_moved else "north", "zones": ["dock"]}
    example.add_decision(51, "z", move, 2)
    removal = example.add_decision(52, "z", {"action": "remove_zones", "zones": ["dock"]}, 3)
    removal.request["expected_version"] = 1
    if outcome == "rejected":
        removal.response["outcome"] = outcome
        removal.response["output"] |= {"entries": [], "not_applied": [{"id": "z"}]}
    is_accepted = matches_record(removal, example.log[-1], Model(example.history))
    assert is_accepted == (is_moved == (outcome == "rejected"))
