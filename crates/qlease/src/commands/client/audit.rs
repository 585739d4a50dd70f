//! `qlease audit`.

mod follow;
mod prune;

use qlease_client::audit_feed::FeedStart;
use qlease_client::inventory::write_audit_csv;
use qlease_client::{
    AuditFilter, Client, ClientError, DecisionResult, DecisionSummary, add_cell_prefix,
};

use self::follow::FollowArguments;
use self::prune::PruneArguments;
use super::archive::{
    ArchiveArguments, ExportArguments, SourceArguments, export_archive, export_cells,
    name_part_file, print_archive,
};
use super::fleet_session::format_cell_table;
use super::session::SessionArguments;
use crate::terminal::{format_count, print_note, write_output};

#[derive(clap::Subcommand)]
pub enum AuditCommand {
    /// Show who decided what, when and why
    List(ListArguments),
    /// Write the stored log, with its signatures and receipts, to a file that verifies offline
    Export(ExportArguments),
    /// Verify an exported log against a trust bundle, without a connection
    Verify(ArchiveArguments),
    /// Drop the decisions that an archive holds from the replicas' disks; needs the approval threshold
    Prune(PruneArguments),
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
    /// Only decisions with an entry for this robot
    #[arg(long, value_name = "ID")]
    robot: Option<String>,
    /// Only decisions whose reason contains this text, in any letter case
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// Only decisions from this time on: 2027-01-31 (UTC), 2027-01-31T15:00+01:00, or an age such as 8h
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only decisions up to and including this time or day
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Only decisions that this operator signed, or that this person made in a shared console
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
    /// Print CSV with one row for each entry, or with --robot for each of that robot's
    #[arg(long = "csv")]
    is_csv: bool,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    follow: FollowArguments,
}

pub async fn run_command(command: AuditCommand, session: &SessionArguments) -> anyhow::Result<()> {
    match command {
        AuditCommand::List(arguments) => list_decisions(&arguments, session).await,
        AuditCommand::Export(arguments) => {
            export_cells(
                &arguments.into_options(true),
                &session.connect_fleet()?,
                export_archive,
            )
            .await
        }
        AuditCommand::Prune(arguments) => arguments.prune_logs(&session.connect_fleet()?).await,
        AuditCommand::Verify(arguments) => {
            print_archive(&arguments.read_archive(session)?, session.output)
        }
    }
}

pub fn format_decisions(decisions: &[DecisionSummary], has_cell_names: bool) -> String {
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
        let row = [
            decision.sequence.to_string(),
            decision.created_at.clone(),
            match &decision.person {
                Some(person) => format!("{} for {person}", decision.approved_by.join(", ")),
                None if decision.approved_by.is_empty() => decision.author.clone(),
                None => decision.approved_by.join(", "),
            },
            actions.join(", "),
            target,
            result,
            decision.reason.clone(),
        ];
        (decision.cell.clone(), row)
    });
    format_cell_table(
        has_cell_names,
        [
            "SEQUENCE",
            "TIME",
            "SIGNED BY",
            "ACTION",
            "TARGET",
            "RESULT",
            "REASON",
        ],
        0,
        rows,
    )
}

async fn list_decisions(
    arguments: &ListArguments,
    session: &SessionArguments,
) -> anyhow::Result<()> {
    let (first_sequence, limit) = arguments
        .first_sequence
        .map_or((1, arguments.limit), |first| (first, usize::MAX));
    let filter = AuditFilter {
        robot: arguments.robot.clone(),
        operator: arguments.operator.clone(),
        reason: arguments.reason.clone(),
        since: arguments.since.clone(),
        until: arguments.until.clone(),
    };
    if arguments.follow.is_enabled {
        let start =
            (arguments.first_sequence).map_or(FeedStart::Newest(limit as u64), FeedStart::Sequence);
        return (arguments
            .follow
            .print_events(start, &filter, &session.connect_fleet()?))
        .await;
    }
    let read_decisions = async |cell: &Client| {
        let mut search = (cell.search_decisions(&filter, first_sequence..=u64::MAX)).await?;
        let decisions = match arguments.is_csv {
            true => search.read_matching_entries(limit).await?,
            false => search.read_matches(limit).await?,
        };
        if decisions.len() < limit
            && let Some(sequence) = search.find_archived_sequence().await?
        {
            let warning = add_cell_prefix(cell.get_cell_name(), ClientError::LogPruned(sequence));
            print_note(format_args!(
                "warning: {warning}; search them with --archive"
            ));
        }
        Ok(decisions)
    };
    let (mut lists, mut result) = (Vec::new(), Ok(()));
    if arguments.source.archive_files.is_empty() {
        let fleet = session.connect_fleet()?.fleet;
        let cell_lists;
        (cell_lists, result) = fleet.ask_cells(read_decisions).await.into_partial()?;
        lists.extend(cell_lists.into_iter().map(|(_, list)| list));
    } else {
        for archive in arguments.source.list_archives(session)? {
            let (mut list, start_sequence) =
                (archive.search_decisions(&filter, first_sequence, limit))
                    .map_err(|error| name_part_file(&archive.files, error))?;
            if list.len() < limit && first_sequence <= start_sequence {
                let warning = format!("the archive starts after decision {start_sequence}");
                print_note(format_args!(
                    "warning: {}",
                    add_cell_prefix(archive.cell.as_ref(), warning)
                ));
            }
            if let Some(robot) = arguments.robot.as_ref().filter(|_| arguments.is_csv) {
                for decision in &mut list {
                    (decision.entries)
                        .retain(|entry| entry.target.eq_ignore_ascii_case(robot.trim()));
                }
            }
            lists.push(list);
        }
    }
    let mut decisions = DecisionSummary::merge_lists(lists, limit);
    decisions.reverse();
    if arguments.is_csv {
        write_output(|output| write_audit_csv(output, &decisions))?;
    } else {
        let has_cell_names = decisions.iter().any(|decision| decision.cell.is_some());
        (session.output)
            .print_result(&decisions, || format_decisions(&decisions, has_cell_names))?;
    }
    Ok(result?)
}
