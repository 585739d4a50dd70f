//! Converts the results of a submission to text and to an exit code.

use qlease_client::{ChangeReport, EntryResult};

use crate::exit_code::CommandError;
use crate::terminal::{format_count, print_notes};

pub fn format_report(report: &ChangeReport) -> String {
    let mut text = format!(
        "Acknowledged {} of {}.",
        report.applied_count,
        format_count(report.entries.len(), "change")
    );
    if let Some(effective_at) = &report.effective_at {
        text += &format!(" The removed trust ends on every robot by {effective_at}.");
    }
    text
}

/// Prints the warnings and errors of `report`, and fails unless every entry is acknowledged.
pub fn check_report(report: &ChangeReport) -> Result<(), CommandError> {
    print_notes(
        "warning: check the spelling of this ID, which is not enrolled",
        &report.unknown_ids,
    );
    let rejections = report
        .entries
        .iter()
        .filter_map(|entry| match &entry.result {
            EntryResult::Rejected { error } => {
                Some(format!("{} {}: {error}", entry.action, entry.id))
            }
            _ => None,
        });
    print_notes("rejected", &rejections.collect::<Vec<_>>());
    if report.unknown_count > 0 {
        let errors = report
            .decisions
            .iter()
            .filter_map(|decision| decision.error.as_ref());
        print_notes("note", &errors.collect::<Vec<_>>());
        return Err(CommandError::OutcomeUnknown(format!(
            "outcome of {} is unknown; resolve it with `qlease decision status DIGEST`",
            format_count(report.unknown_count, "change")
        )));
    }
    if report.rejected_count > 0 {
        return Err(CommandError::Rejected(format!(
            "cluster rejected {}",
            format_count(report.rejected_count, "change")
        )));
    }
    Ok(())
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
