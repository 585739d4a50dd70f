//! `qlease robot import`.

use std::path::PathBuf;

use anyhow::Context;
use qlease_client::ChangeReport;
use qlease_client::inventory::{
    CSV_SIZE_MAX, ExistingRobots, ImportPlan, parse_inventory, plan_import,
};
use qlease_config::read_file;
use serde::Serialize;

use crate::commands::client::report::{check_report, format_report};
use crate::commands::client::session::{DecisionArguments, OperatorSession};
use crate::terminal::{format_count, print_notes};

#[derive(clap::Args)]
pub struct ImportArguments {
    /// CSV with the columns id, site, zones and key_hash, and optionally labels and status
    file: PathBuf,
    /// Check the file and show what would change, without submitting anything
    #[arg(long)]
    dry_run: bool,
    /// Make enrolled robots match their rows; this can give back zones that were removed
    #[arg(long)]
    update: bool,
    #[command(flatten)]
    decision: DecisionArguments,
}

#[derive(Serialize)]
struct ImportResult {
    #[serde(flatten)]
    plan: ImportPlan,
    /// Absent if nothing was submitted.
    report: Option<ChangeReport>,
}

pub async fn import_robots(
    arguments: &ImportArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let mut plan = create_plan(arguments, session).await?;
    print_notes("warning: ignored column", &plan.ignored_columns);
    print_notes("warning", &plan.skipped);
    print_notes("invalid row", &plan.errors);
    let summary = format!(
        "Rows: {} new, {} to update, {} unchanged, {} skipped, {} invalid.",
        plan.new_count,
        plan.updated_count,
        plan.unchanged_count,
        plan.skipped.len(),
        plan.errors.len()
    );
    let mut report = None;
    if plan.errors.is_empty() && !plan.changes.is_empty() && !arguments.dry_run {
        arguments
            .decision
            .confirmation
            .require_confirmation(|| format!("{summary}\nImport them?"))?;
        report = Some(
            session
                .apply_changes(
                    std::mem::take(&mut plan.changes),
                    arguments.decision.get_reason(),
                )
                .await,
        );
    }
    let result = ImportResult { plan, report };
    let format_text = || {
        let outcome = result
            .report
            .as_ref()
            .map_or_else(|| "Nothing was submitted.".into(), format_report);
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

async fn create_plan(
    arguments: &ImportArguments,
    session: &OperatorSession,
) -> anyhow::Result<ImportPlan> {
    let path = &arguments.file;
    let inventory = parse_inventory(&read_file(path, CSV_SIZE_MAX)?)
        .with_context(|| path.display().to_string())?;
    let robot_ids: Vec<_> = inventory.rows.iter().map(|row| row.id.clone()).collect();
    let records = session.client.get_robots(&robot_ids).await?;
    let existing_robots = if arguments.update {
        ExistingRobots::Update
    } else {
        ExistingRobots::Reject
    };
    Ok(plan_import(
        inventory,
        records,
        &session.client.get_site_directory().await?,
        existing_robots,
    ))
}
