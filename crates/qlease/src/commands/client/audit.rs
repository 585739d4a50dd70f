//! `qlease audit`.

use qlease_client::inventory::write_audit_csv;
use qlease_client::{DecisionResult, DecisionSummary};

use super::archive::{ArchiveArguments, ExportArguments, export_archive, print_archive};
use super::session::{OperatorSession, SessionArguments};
use crate::terminal::{format_count, format_table, write_output};

/// Decisions that a listing holds in memory between reads.
const DECISIONS_PER_READ: u64 = 200;

#[derive(clap::Subcommand)]
pub enum AuditCommand {
    /// Show who decided what, when and why
    List(ListArguments),
    /// Write the whole log, with its signatures and receipts, to a file that verifies offline
    Export(ExportArguments),
    /// Verify an exported log against a trust bundle, without a connection
    Verify(ArchiveArguments),
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// Show only the newest COUNT matching decisions
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = 20,
        conflicts_with = "first_sequence"
    )]
    limit: usize,
    /// Show all matching decisions from this log sequence on; 1 is the whole log
    #[arg(long = "from", value_name = "SEQUENCE")]
    first_sequence: Option<u64>,
    /// Only decisions that this operator signed
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
    /// Print CSV with one row for each entry
    #[arg(long = "csv")]
    is_csv: bool,
}

pub async fn run_command(command: AuditCommand, session: &SessionArguments) -> anyhow::Result<()> {
    match command {
        AuditCommand::List(arguments) => list_decisions(&arguments, &session.connect()?).await,
        AuditCommand::Export(arguments) => export_archive(&arguments, &session.connect()?).await,
        AuditCommand::Verify(arguments) => {
            print_archive(&arguments.read_archive(session)?, session.output)
        }
    }
}

pub fn format_decisions(decisions: &[DecisionSummary]) -> String {
    let rows = decisions.iter().map(|decision| {
        let mut actions: Vec<_> = decision.entries.iter().map(|entry| entry.action).collect();
        actions.sort_unstable();
        actions.dedup();
        let (target, result) = match &decision.entries[..] {
            [entry] => (entry.target.clone(), entry.result.to_string()),
            entries => (
                format_count(entries.len(), "change"),
                match decision.result {
                    DecisionResult::Applied => format!("{} applied", decision.applied_count),
                    DecisionResult::PartlyApplied => format!(
                        "{} applied, {} rejected",
                        decision.applied_count, decision.rejected_count
                    ),
                    DecisionResult::Rejected => format!("{} rejected", decision.rejected_count),
                },
            ),
        };
        [
            decision.sequence.to_string(),
            decision.created_at.clone(),
            decision.approved_by.join(", "),
            actions.join(", "),
            target,
            result,
            decision.reason.clone(),
        ]
    });
    format_table(
        [
            "SEQUENCE",
            "TIME",
            "SIGNED BY",
            "ACTION",
            "TARGET",
            "RESULT",
            "REASON",
        ],
        rows,
    )
}

async fn list_decisions(
    arguments: &ListArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let (first_sequence, limit) = arguments
        .first_sequence
        .map_or((1, arguments.limit), |first| (first.max(1), usize::MAX));
    let is_match = |decision: &DecisionSummary| {
        arguments
            .operator
            .as_ref()
            .is_none_or(|name| decision.approved_by.contains(name))
    };
    let mut last_sequence = session.client.get_log_head().await?.sequence;
    let mut decisions = Vec::new();
    while last_sequence >= first_sequence && decisions.len() < limit {
        let read_count = if arguments.operator.is_some() {
            DECISIONS_PER_READ
        } else {
            DECISIONS_PER_READ.min(limit as u64)
        };
        let page_start = (last_sequence.saturating_sub(read_count) + 1).max(first_sequence);
        let page = session
            .client
            .list_decisions(page_start, last_sequence)
            .await?;
        decisions.extend(page.into_iter().rev().filter(is_match));
        last_sequence = page_start - 1;
    }
    decisions.truncate(limit);
    decisions.reverse();
    if arguments.is_csv {
        return write_output(|output| write_audit_csv(output, &decisions));
    }
    session
        .output
        .print_result(&decisions, || format_decisions(&decisions))
}
