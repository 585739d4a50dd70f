//! `qlease decision`, and the proposal files through which administrators approve a change.

use std::path::{Path, PathBuf};

use qlease_client::{
    ClientError, DecisionFailure, DecisionState, DecisionStatus, format_time, read_decision_file,
};
use qlease_config::{OutputKind, write_output_file};
use qlease_core::Digest;
use qlease_core::codec;
use qlease_registry::{
    Command, Configuration, ConfigurationChange, DecisionDigest, Role, SignedDecision,
};
use serde_json::json;

use super::audit::format_decisions;
use super::cluster::check_epoch_change;
use super::pending::{discard_pending_decisions, list_pending_decisions, resend_pending_decisions};
use super::report::check_results;
use super::session::{DecisionArguments, OperatorSession};
use crate::exit_code::CommandError;
use crate::terminal::{Confirmation, escape_text, format_preview};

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

/// The options of a change that needs the approval threshold.
#[derive(clap::Args)]
pub struct ProposalArguments {
    /// Write the signed change to FILE for other administrators to approve, instead of submitting it
    #[arg(long = "propose", value_name = "FILE")]
    proposal_file: Option<PathBuf>,
    #[command(flatten)]
    decision: DecisionArguments,
}

pub async fn run_command(
    command: DecisionCommand,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    match command {
        DecisionCommand::Status { digest } => {
            let status = session.client.get_decision_status(digest).await?;
            session
                .output
                .print_outcome(&status, || format_status(&status, session));
            match (status.state, session.client.find_decision_failure(digest)) {
                (DecisionState::Acknowledged, _) => Ok(check_acknowledged_status(&status)?),
                (
                    DecisionState::NotCommitted,
                    Some(DecisionFailure::Refused(_) | DecisionFailure::MissingApproval(_)),
                ) => Err(CommandError::Rejected("decision was refused".into()).into()),
                (DecisionState::NotCommitted, Some(DecisionFailure::NotSent(_))) => {
                    Err(CommandError::NoQuorum("decision was not sent".into()).into())
                }
                (DecisionState::NotCommitted, _)
                    if let Ok(sequence @ 1..) = session.client.get_start_sequence().await =>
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
            confirmation,
        } => resend_pending_decisions(&digests, &confirmation, session).await,
        DecisionCommand::Discard { digests } => discard_pending_decisions(&digests, session),
        DecisionCommand::Approve { file, confirmation } => {
            let mut signed = read_proposal(&file, session)?;
            let configuration = session.client.get_configuration().await?;
            check_approvable(&signed, &configuration, session)?;
            let description = describe_proposal(&signed, &configuration, session).await?;
            confirmation.require_confirmation(|| format!("{description}\nApprove this change?"))?;
            session.client.approve_decision(&mut signed);
            write_proposal(&file, &signed, &configuration, session)
        }
        DecisionCommand::Submit { file } => {
            let signed = read_proposal(&file, session)?;
            // Replicas may have failed since the proposal. Without a quorum, it would commit as soon as one forms.
            if let Command::Configure { change, .. } = &signed.decision.command
                && change.changes_epoch()
                && session
                    .client
                    .get_decision_status(signed.compute_digest())
                    .await?
                    .state
                    == DecisionState::NotCommitted
            {
                check_epoch_change(change, session).await?;
            }
            let result = submit_proposal(signed, session).await;
            // Any holder of the file may have submitted it before.
            result.map_err(|error| match error.downcast::<ClientError>() {
                Ok(error) => error.assume_earlier_send().into(),
                Err(error) => error,
            })
        }
    }
}

/// Submits `signed`, and again without the approvals of removed keys, with which no refusal is final.
async fn submit_proposal(
    mut signed: SignedDecision,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let (result, configuration) = futures::join!(
        session.submit_decision(&signed),
        session.client.get_configuration()
    );
    let is_undecided = result
        .as_ref()
        .is_err_and(crate::exit_code::is_unacknowledged);
    let (true, Ok(configuration)) = (is_undecided, configuration) else {
        return result;
    };
    let approval_count = signed.approvals.len();
    signed.approvals.retain(|approval| {
        approval.signer == signed.decision.author
            || !configuration
                .removed_operator_keys
                .contains(&approval.signer)
    });
    if signed.approvals.len() == approval_count {
        return result;
    }
    session.submit_decision(&signed).await
}

/// Signs `change` against `configuration`, and submits it or writes it to a proposal file.
pub async fn propose_change(
    change: ConfigurationChange,
    configuration: &Configuration,
    arguments: &ProposalArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let threshold = configuration.approval_threshold;
    if threshold > 1 && arguments.proposal_file.is_none() {
        let message = format!(
            "this change needs the approval of {threshold} administrators; pass --propose FILE"
        );
        return Err(CommandError::Usage(message).into());
    }
    let command = Command::Configure {
        expected_version: configuration.version,
        change,
    };
    let signed = session
        .client
        .sign_decision(command, arguments.decision.get_reason());
    signed.validate()?;
    if let Some(path) = &arguments.proposal_file {
        check_approvable(&signed, configuration, session)?;
        return write_proposal(path, &signed, configuration, session);
    }
    let description = describe_proposal(&signed, configuration, session).await?;
    arguments
        .decision
        .confirmation
        .require_confirmation(|| format!("{description}\nSubmit this change?"))?;
    session.submit_decision(&signed).await
}

fn read_proposal(path: &Path, session: &OperatorSession) -> anyhow::Result<SignedDecision> {
    let signed = read_decision_file(path)?;
    let (actual, expected) = (
        signed.decision.cluster_id,
        session.client.get_trust_bundle().cluster,
    );
    anyhow::ensure!(
        actual == expected,
        "proposal is for cluster {actual}, expected {expected}"
    );
    anyhow::ensure!(
        matches!(signed.decision.command, Command::Configure { .. }),
        "proposal is not a change of operators, replicas or a site's settings"
    );
    Ok(signed)
}

/// Fails if the cluster would not count this operator's approval of `signed`.
fn check_approvable(
    signed: &SignedDecision,
    configuration: &Configuration,
    session: &OperatorSession,
) -> Result<(), CommandError> {
    if !is_administrator(configuration, &session.client.compute_key_fingerprint()) {
        return Err(CommandError::Rejected(
            "only an administrator can propose or approve this change".into(),
        ));
    }
    match &signed.decision.command {
        // An addition stays valid after other additions, which `configuration` does not count.
        Command::Configure {
            expected_version,
            change: change @ ConfigurationChange::AddOperator(_),
        } if *expected_version < configuration.version
            && configuration.clone().apply_change(change).is_ok() =>
        {
            Ok(())
        }
        Command::Configure {
            expected_version, ..
        } if *expected_version != configuration.version => Err(CommandError::Rejected(format!(
            "the proposal is for configuration version {expected_version}, but the cluster has version {}; it was applied, or must be proposed again",
            configuration.version
        ))),
        _ => Ok(()),
    }
}

fn is_administrator(configuration: &Configuration, fingerprint: &Digest) -> bool {
    let operator = configuration.operators.get(fingerprint);
    operator.is_some_and(|operator| operator.role == Role::Administrator)
}

fn write_proposal(
    path: &Path,
    signed: &SignedDecision,
    configuration: &Configuration,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    write_output_file(
        path,
        &codec::encode(signed),
        OutputKind::Binary(|bytes| codec::decode::<SignedDecision>(bytes, bytes.len()).is_ok()),
    )?;
    let approvals = signed.approvals.iter();
    let approval_count = approvals
        .filter(|approval| is_administrator(configuration, &approval.signer))
        .count();
    let threshold = configuration.approval_threshold;
    let summary = json!({ "digest": signed.compute_digest(), "approval_count": approval_count, "approval_threshold": threshold });
    session.output.print_outcome(&summary, || {
        let path = path.display();
        let next_step = if approval_count < usize::from(threshold) {
            "Another administrator runs `qlease decision approve"
        } else {
            "Run `qlease decision submit"
        };
        let condition = match signed.decision.command {
            Command::Configure { expected_version, .. } if expected_version != configuration.version => {
                " The configuration has changed since the proposal, so the cluster applies it only if those changes added operators."
            }
            _ => "",
        };
        format!("{path} has {approval_count} of {threshold} approvals. {next_step} {path}`.{condition}")
    });
    Ok(())
}

async fn describe_proposal(
    signed: &SignedDecision,
    configuration: &Configuration,
    session: &OperatorSession,
) -> anyhow::Result<String> {
    let decision = &signed.decision;
    let get_name = |fingerprint| {
        configuration
            .operators
            .get(fingerprint)
            .map_or("not an operator", |operator| &operator.name)
    };
    let mut entries = session
        .client
        .get_full_site_directory()
        .await?
        .describe_command(&decision.command);
    if let Command::Configure {
        change: ConfigurationChange::RemoveOperator(fingerprint),
        ..
    } = &decision.command
    {
        entries[0].details = get_name(fingerprint).into();
    }
    let rows = entries
        .into_iter()
        .map(|entry| [entry.action.into(), entry.target, entry.details]);
    Ok(format!(
        "Author: {}\nTime:   {}\nReason: {}\n{}",
        get_name(&decision.author),
        format_time(decision.created_at),
        escape_text(&decision.reason),
        format_preview(["ACTION", "TARGET", "DETAILS"], rows)
    ))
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

fn format_status(status: &DecisionStatus, session: &OperatorSession) -> String {
    let state = match status.state {
        DecisionState::NotCommitted => {
            return escape_text(&session.client.describe_uncommitted_decision(status.digest));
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
        decisions => format!("{state}\n{}", format_decisions(decisions)),
    }
}
