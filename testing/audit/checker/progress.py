"""Liveness, P5, and whether the run observed enough work for a pass to mean something."""

from audit.checker.model import Model
from audit.checker.report import Report

RENEWAL_P99_LIMIT_MS = 300
LATENCY_WINDOWS = ("two_byzantine_replicas", "two_paused")
# The least value of a figure, or of a check's observation count, in a small and in a full run.
MINIMUM_WORK = {
    "acknowledged_decision_count": (30, 120),
    "failed_precondition_count": (3, 20),
    "removal_of_live_trust_count": (5, 25),
    "verified_message_count": (10, 80),
    "refused_verification_count": (2, 10),
    "newest_lease_epoch": (1, 3),
    "fleet_renewal_count": (500, 100_000),
    "fleet_peer_check_count": (50_000, 20_000_000),
    "fleet_revocation_count": (5, 250),
    "revocation_bound": (5_000, 40_000),
    "slow_but_never_stopped": (100, 1_000),
    "lease_verifies": (60, 400),
    "deadline_within_lease": (30, 200),
    "offline_verifier_agrees": (1, 8),
    "read_is_fresh": (500, 3_000),
    "repeat_is_idempotent": (2, 15),
    "role_enforced": (2, 8),
    "stream_matches_log": (50, 400),
    "recovers_unaided": (1, 1),
    "full_speed_needs_trust": (300, 2_000),
    "removed_neighbour_count": (30, 200),
    "not_sent_never_commits": (1, 3),
    "named_id_count": (5, 20),
    "selective_reinstate_count": (1, 5),
    "selective_lift_revocation_count": (1, 5),
    "status_matches_revocations": (30, 100),
    "token_limits_hold": (1, 3),
}


def check_liveness(model: Model, report: Report) -> None:
    for event in model.history["recovery"]:
        report.check_condition("recovers_unaided", all(event.response.values()), event)
        for figure in ("recovery_max_ms", f"recovery_max_ms[{event.request['after']}]"):
            report.update_maximum(figure, (event.end_us - event.start_us) / 1000)
    for check, kind in (("no_process_exits", "exit"), ("recorder_completes", "recorder_error")):
        report.check_condition(check, not model.history[kind], model.history[kind])


def check_fleet(model: Model, report: Report) -> None:
    """Judge the simulator's own report of the background load."""
    is_small = any(run.request["is_small"] for run in model.history["run"])
    for event in model.history["fleet"]:
        fleet = event.response
        report.check_condition("fleet_is_safe", fleet["violation_count"] == 0, fleet["violations"])
        for key in ("renewal_count", "peer_check_count", "revocation_count"):
            report.add_count(f"fleet_{key}", fleet[key])
        for name in () if is_small else LATENCY_WINDOWS:
            window = fleet["windows"][name]
            p99_ms, late_percent = window["renewal_p99_ms"], window["generator_late_percent"]
            report.update_maximum(f"{name}_renewal_p99_ms", p99_ms)
            report.update_maximum(f"{name}_worst_site_p99_ms", window["worst_site_renewal_p99_ms"])
            is_fast = window["renewal_count"] > 0 and p99_ms <= RENEWAL_P99_LIMIT_MS
            evidence = f"{name}: renewal_p99_ms={p99_ms}, generator_late_percent={late_percent}"
            report.check_condition("renewal_latency", is_fast, evidence)


def count_interrupted_revocations(model: Model) -> int:
    """Count the revocations that had no answer yet when all replicas were without power."""
    return sum(
        decision.start_us < fault.start_us < decision.end_us
        for fault in model.history["fault"]
        if fault.request["kind"] == "power_loss_all"
        for decision in model.decisions.values()
        if decision.request["change"]["action"] == "revoke"
    )


def check_coverage(model: Model, report: Report) -> None:
    """Compare the counts of all other checks with MINIMUM_WORK."""
    runs = model.history["run"]
    if not report.check_condition("enough_work", runs, "the history has no run event"):
        return
    settings = runs[0].request
    minimums = {name: values[not settings["is_small"]] for name, values in MINIMUM_WORK.items()}
    if settings["fault_kinds"]:
        minimums["poll_without_quorum_count"] = 10
        minimums["no_answer_without_quorum"] = 2
    if "power_loss_all" in settings["fault_kinds"]:
        report.add_count("interrupted_revocation_count", count_interrupted_revocations(model))
        minimums["interrupted_revocation_count"] = 1
        minimums["signed_not_sent_count"] = 1
    for name, minimum in minimums.items():
        count = report.figures.get(name, report.observation_counts[name])
        report.check_condition("enough_work", count >= minimum, f"{name}: {count} < {minimum}")
    injected = [fault.request["kind"] for fault in model.history["fault"]]
    report.add_count("fault_count", len(injected))
    for kind in [*settings["fault_kinds"], "freeze_agent", "kill_agent"]:
        report.check_condition("every_fault_injected", kind in injected, kind)
