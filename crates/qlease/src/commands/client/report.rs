//! Converts the results of a submission to text and to an exit code.

use qlease_client::{
    ChangeReport, ChangeState, CorrectedId, EntryResult, MissingCell, StillRevokedRobot,
    UnappliedId, add_cell_prefix,
};
use qlease_core::RobotId;

use crate::exit_code::CommandError;
use crate::terminal::{escape_text, format_count, print_note, print_notes};

pub fn format_report(report: &ChangeReport) -> String {
    let mut text = format!(
        "Acknowledged {} of {}.",
        report.applied_count,
        format_count(report.entries.len(), "change")
    );
    if !report.still_revoked.is_empty() {
        let revoked_count = report.still_revoked.len();
        let verb = if revoked_count == 1 { "stays" } else { "stay" };
        text += &format!(
            " {} reinstated, {revoked_count} {verb} revoked.",
            report.reinstated_count
        );
    }
    if !report.not_applied.is_empty() {
        text += &format!(
            " Not applied to {}.",
            format_count(report.not_applied.len(), "ID")
        );
    }
    if !report.missing_cells.is_empty() {
        let names = Vec::from_iter(
            report
                .missing_cells
                .iter()
                .map(|missing| missing.cell.as_str()),
        );
        text += &format!(
            " Not acknowledged by {}: {}.",
            format_count(names.len(), "cell"),
            names.join(", ")
        );
    }
    if let Some(effective_at) = &report.effective_at {
        // Trust that these actions limit lasts until its end time.
        let mut actions = report.entries.iter().map(|entry| entry.action);
        text += &match actions.any(|action| matches!(action, "admit" | "set_admission")) {
            true => format!(" Every robot applies the change by {effective_at}."),
            false => format!(" The removed trust ends on every robot by {effective_at}."),
        };
    }
    text + &describe_unchanged_robots(&report.unchanged_ids, report.entries.len())
}

/// Returns a further line of output, or nothing if all `selected_count` robots change.
pub fn describe_unchanged_robots(unchanged_ids: &[RobotId], selected_count: usize) -> String {
    const LISTED_ID_COUNT_MAX: usize = 10;
    let mut ids = Vec::from_iter(
        unchanged_ids
            .iter()
            .take(LISTED_ID_COUNT_MAX)
            .map(RobotId::as_str),
    );
    ids.extend((unchanged_ids.len() > LISTED_ID_COUNT_MAX).then_some("..."));
    match unchanged_ids.len() {
        0 => String::new(),
        count => format!(
            "\nUnchanged, because already as requested: {count} of {} ({}).",
            format_count(selected_count, "robot"),
            ids.join(", ")
        ),
    }
}

/// Names every ID that the change misses, however many there are.
pub fn print_selection_notes(corrected_ids: &[CorrectedId], not_applied: &[UnappliedId]) {
    print_notes("note", corrected_ids);
    for unapplied in not_applied {
        print_note(escape_text(&format!("not applied: {unapplied}")));
    }
}

/// Names every robot that a lift leaves revoked, however many there are.
pub fn print_still_revoked(robots: &[StillRevokedRobot]) {
    for StillRevokedRobot { id, message } in robots {
        print_note(format_args!("note: {id}: {message}"));
    }
}

/// Names every cell that a change misses, however many there are.
pub fn print_missing_cells(cells: &[MissingCell]) {
    for MissingCell {
        cell,
        error,
        is_saved,
        ..
    } in cells
    {
        let state = if *is_saved { "saved" } else { "not saved" };
        print_note(escape_text(&format!(
            "warning: cell {cell} is missing, and the change is {state} for it: {error}"
        )));
    }
}

/// Prints the warnings and errors of `report`, and fails unless the change applies to every ID.
pub fn check_report(report: &ChangeReport) -> Result<(), CommandError> {
    print_selection_notes(&report.corrected_ids, &report.not_applied);
    print_still_revoked(&report.still_revoked);
    for entry in &report.reversed_entries {
        print_note(escape_text(&format!(
            "note: the change reverses an entry that may be newer: {entry}"
        )));
    }
    print_missing_cells(&report.missing_cells);
    let is_missing =
        |cell| (report.missing_cells.iter()).any(|missing| Some(&missing.cell) == cell);
    let errors: Vec<_> = (report.decisions.iter())
        .filter(|decision| !is_missing(decision.cell.as_ref()))
        .filter_map(|decision| {
            Some(add_cell_prefix(
                decision.cell.as_ref(),
                decision.error.as_ref()?,
            ))
        })
        .collect();
    print_notes("note", &errors);
    for entry in &report.entries {
        if let EntryResult::Rejected { error } = &entry.result
            && report.state != ChangeState::Refused
        {
            let error = add_cell_prefix(entry.cell.as_ref(), error);
            print_note(escape_text(&format!(
                "rejected: {} {}: {error}",
                entry.action, entry.id
            )));
        }
    }
    for decision in report
        .decisions
        .iter()
        .filter(|_| report.state.is_pending())
    {
        if let Some(path) = &decision.pending_file {
            print_note(format_args!(
                "note: the decision is kept in {path}; send it again with `qlease decision resend`"
            ));
        }
    }
    let mut decisions = report.decisions.iter();
    if report.state.is_pending()
        && let Some(error) = decisions.find_map(|decision| decision.storage_error.as_ref())
    {
        return Err(CommandError::NotSaved(format!(
            "the change is not acknowledged and cannot be kept on disk, so repeat the command: {error}"
        )));
    }
    match report.state {
        ChangeState::Acknowledged => Ok(()),
        ChangeState::Rejected => Err(CommandError::Rejected(format!(
            "{} not applied",
            format_count(report.rejected_count + report.not_applied.len(), "change")
        ))),
        ChangeState::Refused => Err(CommandError::Rejected(
            "the change was refused and cannot commit".into(),
        )),
        ChangeState::NeedsConfirmation => Err(CommandError::Rejected(
            "a removal was not sent, because trust was or may have been added since it was signed; send it with \
             `qlease decision resend DIGEST --yes`, or drop it with `qlease decision discard DIGEST`"
                .into(),
        )),
        ChangeState::OtherCluster => Err(CommandError::Rejected(
            "a removal was not sent, because it was signed for another cluster".into(),
        )),
        ChangeState::Incomplete if report.missing_cells.iter().all(|cell| cell.is_refused) => Err(CommandError::Rejected(
            "a cell refuses this key; choose the others with --cell".into(),
        )),
        ChangeState::Incomplete if report.missing_cells.iter().all(|cell| cell.is_saved) => Err(CommandError::NoQuorum(
            "the change was not sent to every cell; a console or `qlease decision resend` sends it once they answer".into(),
        )),
        ChangeState::Incomplete => Err(CommandError::NoQuorum(
            "the change was not sent to every cell".into(),
        )),
        ChangeState::Unverifiable => Err(CommandError::Rejected(
            "the change may have been undone; another operator must check its robots".into(),
        )),
        ChangeState::Discarded if report.unknown_count > 0 => Err(CommandError::OutcomeUnknown(
            "the change was discarded, but a replica that already has it can still commit it".into(),
        )),
        ChangeState::Discarded => Err(CommandError::Rejected(
            "the change was discarded before this command sent it".into(),
        )),
        ChangeState::NotSent => Err(CommandError::NoQuorum(format!(
            "{} not sent to any replica",
            format_count(report.not_sent_count, "change")
        ))),
        ChangeState::OutcomeUnknown => Err(CommandError::OutcomeUnknown(format!(
            "outcome of {} is unknown; resolve it with `qlease decision status DIGEST`",
            format_count(report.unknown_count, "change")
        ))),
    }
}

/// Fails with the first rejection among `results`.
pub fn check_results(results: &[EntryResult]) -> Result<(), CommandError> {
    match results
        .iter()
        .find(|result| !matches!(result, EntryResult::Applied { .. }))
    {
        Some(result) => Err(CommandError::Rejected(result.to_string())),
        None => Ok(()),
    }
}
