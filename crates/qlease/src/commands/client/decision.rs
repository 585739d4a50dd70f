//! `qlease decision`.

use std::path::PathBuf;

use qlease_client::{Client, DecisionFailure, DecisionState, DecisionStatus};
use qlease_registry::DecisionDigest;

use super::audit::format_decisions;
use super::fleet_session::FleetSession;
use super::pending::{discard_pending_decisions, list_pending_decisions, resend_pending_decisions};
use super::proposal::{approve_proposal, submit_proposal};
use super::report::check_results;
use crate::exit_code::CommandError;
use crate::terminal::{Confirmation, escape_text};

#[derive(clap::Subcommand)]
pub enum DecisionCommand {
    /// Resolve an unknown outcome; exits with 0 only if every entry is acknowledged
    Status {
        /// The digest that the submitting command printed
        digest: DecisionDigest,
    },
    /// List your removals of trust that are kept on disk because they are not acknowledged
    Pending,
    /// Send the pending decisions again; asks first if trust was added since one was signed
    Resend {
        /// Only these decisions [default: all]
        #[arg(value_name = "DIGEST")]
        digests: Vec<DecisionDigest>,
        /// Also finish the interrupted moves between cells that other keys have started
        #[arg(long = "moves", conflicts_with = "digests")]
        covers_all_moves: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete pending decisions; a replica that already has one can still commit it
    Discard {
        /// The decisions, as `decision pending` lists them
        #[arg(value_name = "DIGEST", required = true)]
        digests: Vec<DecisionDigest>,
    },
    /// Show a proposal file and add your signature to it
    Approve {
        /// The file that --propose wrote
        file: PathBuf,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Submit a proposal file; submitting it twice is harmless
    Submit {
        /// The file with enough approvals
        file: PathBuf,
    },
}

pub async fn run_command(command: DecisionCommand, session: &FleetSession) -> anyhow::Result<()> {
    match command {
        DecisionCommand::Status { digest } => {
            let cell = &session.fleet.find_decision_cell(digest).await?;
            let status = cell.get_decision_status(digest).await?;
            session
                .output
                .print_outcome(&status, || format_status(&status, cell, session));
            match (status.state, cell.find_decision_failure(digest)) {
                (DecisionState::Acknowledged, _) => Ok(check_acknowledged_status(&status)?),
                (
                    DecisionState::NotCommitted,
                    Some(DecisionFailure::Refused(_) | DecisionFailure::MissingApproval(_)),
                ) => Err(CommandError::Rejected("decision was refused".into()).into()),
                (DecisionState::NotCommitted, Some(DecisionFailure::NotSent(_))) => {
                    Err(CommandError::NoQuorum("decision was not sent".into()).into())
                }
                (DecisionState::NotCommitted, _)
                    if let Ok(sequence @ 1..) = cell.get_start_sequence().await =>
                {
                    Err(CommandError::OutcomeUnknown(format!(
                        "the log starts after decision {sequence}, so a decision of the restored backup may have been applied; check its robots"
                    ))
                    .into())
                }
                _ => {
                    Err(CommandError::OutcomeUnknown("decision is not acknowledged".into()).into())
                }
            }
        }
        DecisionCommand::Pending => list_pending_decisions(session),
        DecisionCommand::Resend {
            digests,
            covers_all_moves,
            confirmation,
        } => resend_pending_decisions(&digests, covers_all_moves, &confirmation, session).await,
        DecisionCommand::Discard { digests } => discard_pending_decisions(&digests, session),
        DecisionCommand::Approve { file, confirmation } => {
            approve_proposal(&file, &confirmation, session).await
        }
        DecisionCommand::Submit { file } => submit_proposal(&file, session).await,
    }
}

/// Fails unless every entry was applied and, for a removal, is still in force.
fn check_acknowledged_status(status: &DecisionStatus) -> Result<(), CommandError> {
    check_results(&status.results)?;
    match status.removes_trust {
        Some(true) if !status.undone.is_empty() => Err(CommandError::Rejected(
            "the decision was applied, but is no longer in force for every robot".into(),
        )),
        Some(_) => Ok(()),
        None => Err(CommandError::OutcomeUnknown(
            "the decision was applied, but no replica supplied its content, so it may have been undone".into(),
        )),
    }
}

fn format_status(status: &DecisionStatus, cell: &Client, session: &FleetSession) -> String {
    let state = match status.state {
        DecisionState::NotCommitted => {
            return escape_text(&cell.describe_uncommitted_decision(status.digest));
        }
        DecisionState::Committed => "The decision is committed, but no quorum of receipts arrived.",
        DecisionState::Acknowledged => "The decision is committed, with a quorum of receipts.",
    };
    let mut state = state.to_string();
    for undone in &status.undone {
        state += &format!("\n{undone}");
    }
    match status.decision.as_slice() {
        [] => state,
        decisions => format!(
            "{state}\n{}",
            format_decisions(decisions, session.fleet.has_cell_names())
        ),
    }
}
