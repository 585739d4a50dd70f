//! `qlease robot import`.

use std::path::PathBuf;

use anyhow::Context;
use futures::future::try_join_all;
use qlease_client::inventory::{
    CSV_SIZE_MAX, DateOptions, DateOrder, ExistingRobots, ImportPlan, Inventory, find_time_zone,
    parse_dated_inventory,
};
use qlease_client::{ChangeReport, Client, FleetImport, format_time};
use qlease_config::read_file;
use qlease_core::Digest;
use qlease_registry::{Command, DECISION_ENTRY_COUNT_MAX, RobotAction};
use serde::Serialize;

use super::enrol::print_unchecked_cells;
use crate::commands::client::fleet_session::FleetSession;
use crate::commands::client::report::{check_report, format_report};
use crate::commands::client::session::{DecisionArguments, print_digest};
use crate::commands::client::unsaved::{delete_unsaved_removal, record_unsaved_removal};
use crate::terminal::{format_count, print_note, print_notes};

#[derive(clap::Args)]
pub struct ImportArguments {
    /// CSV with the columns id, site, zones and key_hash, and optionally labels, status, until and proxied
    file: PathBuf,
    /// Check the file and show what would change, without submitting anything
    #[arg(long)]
    dry_run: bool,
    /// Make enrolled robots match their rows; this can give back zones that were removed
    #[arg(long)]
    update: bool,
    /// The order in dates such as 01/02/2027: dmy, mdy or ymd [default: what the other rows show]
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// The zone of dates and times without an offset, such as Europe/Berlin [default: UTC for dates]
    #[arg(long, value_name = "NAME")]
    time_zone: Option<String>,
    /// The column whose dates end the grants [default: until, expires at, or a similar English name]
    #[arg(long, value_name = "NAME")]
    until_column: Option<String>,
    /// A column whose dates end no grant; can be repeated
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    #[command(flatten)]
    decision: DecisionArguments,
}

#[derive(Serialize)]
struct ImportResult {
    #[serde(flatten)]
    plan: ImportPlan,
    retired_key_count: usize,
    /// Absent if no change of a robot was submitted.
    report: Option<ChangeReport>,
}

pub async fn import_robots(
    arguments: &ImportArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let path = &arguments.file;
    let bytes = read_file(path, CSV_SIZE_MAX)?;
    let options = DateOptions {
        order: arguments.date_order,
        end_column: arguments.until_column.clone(),
        ignored_columns: arguments.ignore_column.clone(),
        time_zone: arguments
            .time_zone
            .as_deref()
            .map(find_time_zone)
            .transpose()?,
    };
    let inventory =
        parse_dated_inventory(&bytes, &options).with_context(|| path.display().to_string())?;
    let can_remove_trust = arguments.update && !arguments.dry_run;
    let request = Digest::compute("qlease/import", &&bytes[..]).to_string();
    drop(bytes);
    let mut has_unsaved_removal = can_remove_trust;
    match import_inventory(inventory, &mut has_unsaved_removal, arguments, session).await {
        Err(error) if has_unsaved_removal => Err(record_unsaved_removal(error, &request, session)),
        result => {
            if can_remove_trust {
                delete_unsaved_removal(&request, session);
            }
            result
        }
    }
}

/// Clears `has_unsaved_removal` once it is known that the import removes no trust, or that all of it is saved.
async fn import_inventory(
    inventory: Inventory,
    has_unsaved_removal: &mut bool,
    arguments: &ImportArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let existing_robots = match arguments.update {
        true => ExistingRobots::Update,
        false => ExistingRobots::Reject,
    };
    let FleetImport {
        summary: plan,
        changes,
        unchecked_cells,
    } = session
        .fleet
        .plan_import(inventory, existing_robots)
        .await?;
    let has_changes = changes.iter_changes().next().is_some();
    print_unchecked_cells(&unchecked_cells);
    *has_unsaved_removal &= changes.iter_changes().any(|change| {
        change.action.only_removes_trust()
            || matches!(
                change.action,
                RobotAction::Move { .. } | RobotAction::SetAdmission { .. }
            )
    });

    print_notes("warning: ignored column", &plan.ignored_columns);
    print_notes("warning", &plan.skipped);
    print_notes("invalid row", &plan.errors);
    let mut summary = format!(
        "Rows: {} new, {} to update, {} unchanged, {} skipped, {} invalid.",
        plan.new_count,
        plan.updated_count,
        plan.unchanged_count,
        plan.skipped.len(),
        plan.errors.len()
    );
    let admissions = changes
        .iter_changes()
        .filter_map(|change| change.action.get_admission());
    let ends = Vec::from_iter(admissions.filter_map(|admission| admission.terms.get_end()));
    if let (Some(first), Some(last)) = (ends.iter().min(), ends.iter().max()) {
        let (first, last) = (format_time(*first), format_time(*last));
        summary += &format!(
            " Grants with an end: {}, from {first} to {last}.",
            ends.len()
        );
    }
    let retired_keys = Vec::from_iter(plan.retired_keys.keys().copied());
    if !retired_keys.is_empty() {
        summary += &format!(" Keys to retire: {}.", retired_keys.len());
    }
    let mut report = None;
    let is_submitted =
        plan.errors.is_empty() && (has_changes || !retired_keys.is_empty()) && !arguments.dry_run;
    if is_submitted {
        arguments
            .decision
            .confirmation
            .require_confirmation(|| format!("{summary}\nImport them?"))?;
        let reason = arguments.decision.get_reason();
        let cells = session.fleet.get_cells().iter();
        try_join_all(cells.map(|cell| retire_keys(&retired_keys, reason, cell))).await?;
    }
    if is_submitted && has_changes {
        report = Some(
            session
                .apply_plan(changes, arguments.decision.get_reason())
                .await,
        );
    }
    if let Some(report) = &report {
        *has_unsaved_removal &=
            (report.decisions.iter()).any(|decision| decision.pending_file.is_none());
    }
    let result = ImportResult {
        plan,
        retired_key_count: retired_keys.len(),
        report,
    };
    let format_text = || {
        let outcome = match &result.report {
            Some(report) => format_report(report),
            None if is_submitted => "The keys are retired.".into(),
            None => "Nothing was submitted.".into(),
        };
        format!("{summary}\n{outcome}")
    };
    if arguments.dry_run {
        session.output.print_result(&result, format_text)?;
    } else {
        session.output.print_outcome(&result, format_text);
    }
    let error_count = result.plan.errors.len();
    anyhow::ensure!(
        error_count == 0,
        "{} has {}",
        arguments.file.display(),
        format_count(error_count, "invalid row")
    );
    Ok(result.report.as_ref().map_or(Ok(()), check_report)?)
}

async fn retire_keys(keys: &[Digest], reason: &str, cell: &Client) -> anyhow::Result<()> {
    for chunk in keys.chunks(DECISION_ENTRY_COUNT_MAX) {
        let signed = cell.sign_decision(Command::RetireRobotKeys(chunk.into()), reason);
        print_digest(cell, &signed);
        let result = cell.submit_decision(&signed).await;
        result.inspect_err(|_| print_note("No robot was imported. The rows without an ID retire keys, which needs an administrator."))?;
    }
    Ok(())
}
