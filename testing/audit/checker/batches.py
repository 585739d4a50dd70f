"""Changes of several robots: the report of each ID, selective reinstatement and join tokens."""

import math
from collections import Counter, defaultdict

from audit.checker.model import REQUIRED_STATUSES, Model
from audit.checker.report import Report
from audit.history import Event, Json

DECIDED_EXIT_CODES = (0, 3)
NOT_SENT_EXIT_CODE = 5


def get_applied_entries(record: Json) -> list[Json]:
    return [entry for entry in record.get("entries", []) if entry["result"] == "applied"]


def get_logged_batches(model: Model) -> list[tuple[Json, Event]]:
    records = (record for record in model.log if record["reason"] in model.batches)
    return [(record, model.batches[record["reason"]]) for record in records]


def get_named_ids(batch: Event) -> set[str]:
    """Return the IDs that both the JSON and standard error name as not applied or as rejected."""
    output, stderr = batch.response["output"] or {}, batch.response["stderr"]
    notes = {item["id"]: "not applied:" for item in output.get("not_applied", [])}
    for entry in output.get("entries", []):
        if entry["result"] == "rejected":
            notes[entry["id"]] = f"rejected: {entry['action']}"
    return {robot for robot, note in notes.items() if f"{note} {robot}:" in stderr}


def is_resent_by_console(event: Event) -> bool:
    """The console resends its own removals, and those of commands that use its key file."""
    if event.response.get("outcome") == "resending":
        return event.request["change"]["action"] not in REQUIRED_STATUSES
    return bool(event.request.get("shares_console_key"))


def check_unsent_changes(model: Model, report: Report) -> None:
    reasons = {record["reason"] for record in model.log}
    history = model.history
    for event in history["decision"] + history["repeated_decision"] + history["batch"]:
        reason = event.request["reason"]
        is_signed = (event.response.get("output") or {}).get("state") == "not_sent"
        if is_signed and is_resent_by_console(event):
            continue
        if is_signed or event.response.get("code") == NOT_SENT_EXIT_CODE:
            report.check_condition("not_sent_never_commits", reason not in reasons, event)
            report.add_count("signed_not_sent_count", is_signed)


def check_given_ids(model: Model, report: Report) -> None:
    # A revocation without a quorum adds a second decision for the IDs that it corrects later.
    logged_versions: dict[str, dict[str, int]] = defaultdict(dict)
    for record, _ in get_logged_batches(model):
        for entry in get_applied_entries(record):
            logged_versions[record["reason"]][entry["target"]] = entry["version"]
    imports = (batch for batch in model.batches.values() if batch.request["action"] == "import")
    enrolled = {robot for batch in imports for robot in batch.request["targets"]}
    for reason, batch in model.batches.items():
        code, output = batch.response["code"], batch.response["output"] or {}
        if code not in DECIDED_EXIT_CODES:
            continue
        logged = logged_versions[reason]
        is_durable = code != 0 or bool(logged)
        if "entries" in output:
            reported = {entry["id"]: entry["version"] for entry in get_applied_entries(output)}
            is_durable = reported == logged
        report.check_condition("outcome_durable", is_durable, (logged, batch))
        named = get_named_ids(batch)
        corrections = {item["given"]: item["id"] for item in output.get("corrected_ids", [])}
        for given in batch.request.get("ids", []):
            robot = corrections.get(given, given)
            if robot in logged:
                is_correct = robot not in named and robot.lower() == given.lower()
            else:
                must_apply = batch.request["action"] == "revoke" and robot in enrolled
                is_correct = robot in named and code != 0 and not must_apply
                report.add_count("named_id_count")
            report.check_condition("id_applied_or_named", is_correct, (given, batch))


def check_reinstatements(model: Model, report: Report) -> None:
    """Track the revocations that cover each robot, and compare the resulting status with reads."""
    revocations: dict[str, set[str]] = defaultdict(set)
    statuses: dict[tuple[str, int], str] = {}
    # Each command has its own reason, and the digest of any of its decisions lifts them all.
    reasons = {record["digest"]: record["reason"] for record in model.log}
    command_digests: dict[str, set[str]] = defaultdict(set)
    lifts = [
        batch
        for batch in sorted(model.batches.values(), key=lambda batch: -batch.end_us)
        if "revoked_by" in batch.request and batch.response["code"] in DECIDED_EXIT_CODES
    ]

    def check_ended_lifts(time_us: float) -> None:
        """After a lift, its revocation covers only the robots that the command named as failed."""
        while lifts and lifts[-1].end_us < time_us:
            lift = lifts.pop()
            digests = command_digests[reasons.get(lift.request["revoked_by"], "")]
            remaining = {robot for robot in revocations if revocations[robot] & digests}
            is_complete = remaining <= get_named_ids(lift)
            report.check_condition("lift_is_complete", is_complete, (remaining, lift))

    for record, batch in get_logged_batches(model):
        check_ended_lifts(batch.start_us)
        action, entries = batch.request["action"], get_applied_entries(record)
        lifted = batch.request.get("revoked_by")
        command_digests[record["reason"]].add(record["digest"])
        lifted_digests = command_digests[reasons.get(lifted, "")]
        covered = {robot for robot, digests in revocations.items() if digests & lifted_digests}
        for entry in entries:
            digests = revocations[entry["target"]]
            if lifted:
                expected = "reinstate" if digests <= lifted_digests else "lift_revocation"
                removed = digests & lifted_digests
                if expected == "lift_revocation":
                    removed = {digest for digest in removed if f" {digest};" in entry["details"]}
                is_correct = bool(removed) and entry["action"] == expected
                report.check_condition("lifts_one_revocation", is_correct, (digests, entry, batch))
                report.add_count(f"selective_{expected}_count")
                digests -= removed
            elif action == "revoke":
                digests.add(record["digest"])
            elif action == "reinstate":
                digests.clear()
            statuses[entry["target"], entry["version"]] = "revoked" if digests else "active"
        if lifted and batch.response["code"] in DECIDED_EXIT_CODES:
            still_revoked = {robot for robot in covered if revocations[robot]}
            output, failed = batch.response["output"] or {}, get_named_ids(batch)
            listed = {item["id"] for item in output.get("still_revoked", [])}
            noted = {robot for robot in listed if f"note: {robot}:" in batch.response["stderr"]}
            is_named = still_revoked - failed == noted
            is_correct = is_named and not (listed and (batch.response["code"] != 0) != bool(failed))
            report.check_condition("id_applied_or_named", is_correct, (still_revoked, batch))
    check_ended_lifts(math.inf)
    for read in model.history["batch_read"] + model.history["final_batch_read"]:
        for robot in read.response["output"] or []:
            is_correct = statuses.get((robot["id"], robot["version"])) == robot["status"]
            report.check_condition("status_matches_revocations", is_correct, (robot, read))


def check_approvals(model: Model, report: Report) -> None:
    """Each robot that was not imported holds a usable token, and an approval names it."""
    remaining_counts: Counter[str] = Counter()
    imported: set[str] = set()
    approved: set[tuple[str, str]] = set()
    for record, batch in get_logged_batches(model):
        action, token = batch.request["action"], batch.request.get("token", "")
        for entry in get_applied_entries(record):
            if action == "import":
                imported.add(entry["target"])
            elif action in ("create_token", "revoke_token"):
                remaining_counts[token] = batch.request.get("count", 0)
            elif action == "approve":
                report.check_condition("token_limits_hold", remaining_counts[token] > 0, batch)
                remaining_counts[token] -= 1
                approved.add((entry["target"], token))
    key_hashes = {
        robot["id"]: robot["key_hash"]
        for robot in model.get_final_output("final_batch_read") or []
        if robot["id"] not in imported
    }
    expected = {
        join.request["robot"]: join.response.get("key_hash")
        for join in model.history["join"]
        if (join.request["robot"], join.request["token"]) in approved
    }
    for robot in key_hashes.keys() | {join.request["robot"] for join in model.history["join"]}:
        evidence = robot, key_hashes.get(robot), expected.get(robot)
        is_correct = key_hashes.get(robot) == expected.get(robot)
        report.check_condition("only_approved_holders_enrol", is_correct, evidence)
