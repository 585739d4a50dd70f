"""Check a history against the promises. The exit code is 1 if any check fails."""

import argparse
import sys
from pathlib import Path

from audit.checker import batches, decisions, leases, progress, trust
from audit.checker.external import add_external_faults
from audit.checker.model import Model
from audit.checker.report import Report
from audit.history import History, read_history

CHECKS = (
    decisions.check_outcomes,
    decisions.check_log,
    decisions.check_preconditions,
    decisions.check_reads,
    batches.check_unsent_changes,
    batches.check_given_ids,
    batches.check_reinstatements,
    batches.check_approvals,
    trust.check_verdicts,
    trust.check_surroundings,
    trust.check_motion,
    trust.check_stopped_holders,
    trust.check_withdrawals,
    trust.check_messages,
    trust.check_quorum_loss,
    leases.check_leases,
    progress.check_liveness,
    progress.check_fleet,
    progress.check_coverage,
)


def check_history(history: History) -> Report:
    model, report = Model(history), Report()
    for check in CHECKS:
        check(model, report)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(prog="audit.checker", description=__doc__)
    parser.add_argument("history", type=Path, help="the recorder's history.jsonl.gz")
    parser.add_argument(
        "--external-faults", type=Path, metavar="FILE", help="the faults of a run on separate hosts"
    )
    arguments = parser.parse_args()
    history = read_history(arguments.history)
    if arguments.external_faults:
        try:
            add_external_faults(history, arguments.external_faults.read_text())
        except (OSError, ValueError) as error:
            parser.error(f"{arguments.external_faults}: {error}")
    report = check_history(history)
    print(report.format_text())
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    main()
