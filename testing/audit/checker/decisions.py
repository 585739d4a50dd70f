"""P1, R3 and R5 as operators see them: outcomes, the audit log, reads and the event stream."""

from collections import Counter

from audit.checker.model import REQUIRED_STATUSES, ROBOT_ACTIONS, Model, RobotState
from audit.checker.report import Report
from audit.history import Event, Json

DECIDED_OUTCOMES = ("acknowledged", "rejected")


def check_outcomes(model: Model, report: Report) -> None:
    records = {record["reason"]: record for record in model.log}
    decided: list[tuple[int, int]] = []
    for reason, event in model.decisions.items():
        record, outcome = records.get(reason), event.response["outcome"]
        report.add_count(f"{outcome}_decision_count")
        if event.request["operator"] == "viewer":
            report.check_condition("role_enforced", not record and outcome != "acknowledged", event)
            continue
        # Exit code 3 also means that the plan excluded the robot, so that nothing was signed.
        output = event.response.get("output") or {}
        is_excluded = outcome == "rejected" and output.get("decisions") == []
        if is_excluded:
            check_exclusion(model, report, event, event.request["target"])
        if outcome == "not_submitted" or is_excluded:
            report.check_condition("error_has_no_effect", not record, event)
        elif outcome in DECIDED_OUTCOMES:
            is_durable = record and matches_record(event, record, model)
            report.check_condition("outcome_durable", is_durable, (record, event))
        if record:
            earlier = [sequence for end_us, sequence in decided if end_us < event.start_us]
            is_ordered = record["sequence"] > max(earlier, default=0)
            report.check_condition("real_time_order", is_ordered, event)
            if outcome in DECIDED_OUTCOMES:
                decided.append((event.end_us, record["sequence"]))
    for event in model.history["repeated_decision"]:
        first = model.decisions[event.request["reason"]].response
        if first["outcome"] in DECIDED_OUTCOMES:
            report.check_condition("repeat_is_idempotent", event.response == first, event)


def list_true_outcomes(event: Event, record: Json, model: Model) -> set[str]:
    """Return the outcomes that `event` may report. A removal that missed its site fails if the
    robot has one of its zones when the client reads it, at any version until the response.
    """
    entry = record["entries"][0]
    if entry["result"] != "applied":
        return {"rejected"}
    versions = model.versions.get(event.request["target"], [])[entry.get("version", 0) :]
    if not versions or not versions[0].has_missed_site:
        return {"acknowledged"}
    zones = event.request["change"]["zones"]
    previewed_site = model.versions[event.request["target"]][
        event.request["expected_version"]
    ].state.site
    states = [version.state for version in versions if version.submitted_us <= event.end_us]
    return {
        "acknowledged"
        if state.site == previewed_site or state.zones.isdisjoint(zones)
        else "rejected"
        for state in states
    }


def matches_record(event: Event, record: Json, model: Model) -> bool:
    output, entry = event.response["output"], record["entries"][0]
    # A configuration change prints its one decision at the top level.
    receipt = output["decisions"][0] if "decisions" in output else output
    results = output.get("entries") or output.get("results", [])
    versions = [result.get("version") for result in results]
    outcome = event.response["outcome"]
    if outcome == "rejected" and entry["result"] == "applied":
        named_ids = [item["id"] for item in output.get("not_applied", [])]
        is_entry_reported = (versions, named_ids) == ([], [entry["target"]])
    else:
        is_entry_reported = versions == [entry.get("version")]
    return (
        all(receipt[key] == record[key] for key in ("digest", "sequence"))
        and outcome in list_true_outcomes(event, record, model)
        and is_entry_reported
    )


def is_guard_authentic(guard: Json, model: Model) -> bool:
    """A resend guards a decision that its author has sent, and the log has the digest's start."""
    prefix = guard["entries"][0]["target"].removeprefix("decision ")
    digests = [
        record["digest"]
        for record in model.log
        if record["author"] == guard["author"] and record["reason"]
    ]
    for event in [*model.decisions.values(), *model.batches.values()]:
        if event.request.get("operator", "auditor") == guard["author"]:
            output = event.response.get("output") or {}
            digests += [item["digest"] for item in output.get("decisions", [])]
    is_well_formed = len(guard["entries"]) == 1 and bool(prefix)
    return is_well_formed and any(digest.startswith(prefix) for digest in digests)


def check_log(model: Model, report: Report) -> None:
    digest_counts = Counter(record["digest"] for record in model.log)
    reason_counts = Counter(record["reason"] for record in model.log)
    entry_counts = Counter(
        (record["reason"], entry["target"]) for record in model.log for entry in record["entries"]
    )
    targets = {event.request["target"] for event in model.decisions.values()}
    for event in model.batches.values():
        if event.request["action"] in ("import", "approve"):  # A token's target is a shared site.
            targets.update(event.request["targets"])
    for sequence, record in enumerate(model.log, 1):
        report.check_condition("log_has_no_gap", record["sequence"] == sequence, record)
        decision = model.decisions.get(record["reason"])
        batch = model.batches.get(record["reason"])
        count = digest_counts[record["digest"]]
        if batch and batch.request["action"] == "revoke":
            # Corrected IDs follow in another decision, but each target has only one entry.
            count = max(
                entry_counts[record["reason"], item["target"]] for item in record["entries"]
            )
        elif decision or batch:
            count = reason_counts[record["reason"]]
        report.check_condition("applied_at_most_once", count == 1, record)
        logged_targets = [entry["target"] for entry in record["entries"]]
        if decision:
            sent = decision.request["operator"], [decision.request["target"]]
            is_authentic = (record["author"], logged_targets) == sent
        elif batch:
            is_requested = set(logged_targets) <= set(batch.request["targets"])
            is_authentic = record["author"] == "auditor" and is_requested
        elif record["entries"][0].get("action") == "guard_removal":
            is_authentic = is_guard_authentic(record, model)
        else:  # The simulated operator, whose decisions the fleet's own checker covers.
            is_authentic = (
                record["author"] == "fleet"
                and targets.isdisjoint(logged_targets)
                and not any(entry["action"].endswith("join_token") for entry in record["entries"])
            )
        report.check_condition("no_forged_decision", is_authentic, record)
    archive = model.get_final_output("archive")
    is_complete = archive and archive["decision_count"] == len(model.log)
    report.check_condition("archive_verifies", is_complete, model.history["archive"])
    digests = {record["sequence"]: record["digest"] for record in model.log}
    for sequence, event in enumerate(model.history["stream_event"], 1):
        actual = event.response["id"], event.response["digest"]
        report.check_condition(
            "stream_matches_log", actual == (sequence, digests.get(sequence)), event
        )


def check_preconditions(model: Model, report: Report) -> None:
    """R5: an entry applies exactly if its precondition holds, and then advances the version."""
    current_versions: Counter[str] = Counter()
    used_key_hashes: set[str] = set()
    for record in model.log:
        decision = model.decisions.get(record["reason"])
        if not decision or (action := decision.request["change"]["action"]) not in ROBOT_ACTIONS:
            continue
        robot, entry = decision.request["target"], record["entries"][0]
        version = current_versions[robot]
        key_hash = decision.request["change"].get("key_hash")
        is_unconditional = action not in REQUIRED_STATUSES
        may_apply = (
            model.versions[robot][version].state.accepts_action(action)
            and (is_unconditional or decision.request.get("expected_version", version) == version)
            and key_hash not in used_key_hashes
        )
        if entry["result"] == "applied":
            current_versions[robot] += 1
            if key_hash:
                used_key_hashes.add(key_hash)
            is_correct = may_apply and entry["version"] == version + 1
        else:  # The command line does not print the version that it expected.
            is_version_known = is_unconditional or "expected_version" in decision.request
            is_correct = not (may_apply and is_version_known)
            report.add_count("failed_precondition_count")
        report.check_condition("precondition_respected", is_correct, (version, record, decision))


def check_reads(model: Model, report: Report) -> None:
    final_robots = model.get_final_output("final_read") or []
    actual = {robot["id"]: robot["version"] for robot in final_robots}
    expected = {robot: len(items) - 1 for robot, items in model.versions.items() if items[1:]}
    report.check_condition("final_state_matches_log", actual == expected, (actual, expected))
    for event in model.history["read"] + model.history["final_read"]:
        if event.response["code"] == 0:
            robots = {robot["id"]: robot for robot in event.response["output"]}
            for robot in expected.keys() | robots.keys():
                check_robot_read(model, report, event, robots.get(robot, {"id": robot}))
    for event in model.history["preview"]:
        for previewed_robot in event.response.get("robots", []):
            check_robot_read(model, report, event, previewed_robot)
        for excluded_robot in event.response.get("not_applied", []):
            check_exclusion(model, report, event, excluded_robot["id"])


def check_exclusion(model: Model, report: Report, event: Event, robot: str) -> None:
    """A client leaves `robot` out only if a version that was current during `event` rejects it."""
    versions = model.versions[robot]
    is_justified = any(
        version.submitted_us <= event.end_us
        and not version.state.accepts_action(event.request["change"]["action"])
        and all(later.acknowledged_us > event.start_us for later in versions[number + 1 :])
        for number, version in enumerate(versions)
    )
    report.check_condition("exclusion_is_correct", is_justified, event)


def check_robot_read(model: Model, report: Report, event: Event, robot: Json) -> None:
    versions, number = model.versions[robot["id"]], robot.get("version", 0)
    is_fresh = all(later.acknowledged_us > event.start_us for later in versions[number + 1 :])
    report.check_condition("read_is_fresh", is_fresh, (robot, event))
    state = RobotState(
        robot.get("status", "unenrolled"),
        robot.get("site"),
        frozenset(robot.get("zones", [])),
        robot.get("key_hash"),
    )
    is_correct = any(
        version.submitted_us <= event.end_us
        # The documents do not say which fields a retired robot keeps.
        and (state == version.state or state.status == version.state.status == "retired")
        for version in versions[number : number + 1]
    )
    report.check_condition("read_is_correct", is_correct, (robot, event))
