//! The changes that need the approval threshold, and the files through which administrators approve them.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use qlease_client::{Client, ClientError, DecisionState, Proposal, format_time};
use qlease_config::{OutputKind, write_output_file};
use qlease_core::Digest;
use qlease_registry::{Command, Configuration, ConfigurationChange, Role, SignedDecision};
use serde_json::json;

use super::cluster::check_epoch_change;
use super::fleet_session::{FleetSession, Section};
use super::operator_removal::submit_removals;
use super::session::{DecisionArguments, OperatorSession};
use crate::exit_code::{CommandError, is_unacknowledged, name_cell};
use crate::terminal::{Confirmation, escape_text};

/// The options of a change that needs the approval threshold.
#[derive(clap::Args)]
pub struct ProposalArguments {
    /// Write the signed change to FILE for other administrators to approve, instead of submitting it
    #[arg(long = "propose", value_name = "FILE")]
    proposal_file: Option<PathBuf>,
    #[command(flatten)]
    decision: DecisionArguments,
}

/// The configuration of each cell of a proposal that answered. A removal needs only one.
pub type Configurations = [(Client, Configuration)];

/// Signs `change` against `configuration`, and submits it or writes it to a proposal file.
pub async fn propose_change(
    change: ConfigurationChange,
    configuration: &Configuration,
    arguments: &ProposalArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let (cell, output) = (session.client.clone(), session.output);
    let proposal = Proposal::new(vec![arguments.sign_change(
        &cell,
        change,
        configuration.version,
    )]);
    let session = &FleetSession {
        fleet: cell.clone().into(),
        output,
    };
    (arguments.propose(proposal, &[(cell, configuration.clone())], session)).await
}

impl ProposalArguments {
    pub fn sign_change(
        &self,
        cell: &Client,
        change: ConfigurationChange,
        expected_version: u64,
    ) -> SignedDecision {
        let command = Command::Configure {
            expected_version,
            change,
        };
        cell.sign_decision(command, self.decision.get_reason())
    }

    /// Submits `proposal` after one confirmation, or writes it to the proposal file.
    pub async fn propose(
        &self,
        proposal: Proposal,
        configurations: &Configurations,
        session: &FleetSession,
    ) -> anyhow::Result<()> {
        let threshold = get_highest_threshold(configurations);
        if threshold > 1 && self.proposal_file.is_none() {
            let message = format!(
                "this change needs the approval of {threshold} administrators; pass --propose FILE"
            );
            return Err(CommandError::Usage(message).into());
        }
        proposal
            .decisions
            .iter()
            .try_for_each(SignedDecision::validate)?;
        if let Some(path) = &self.proposal_file {
            check_approvable(&proposal, configurations)?;
            return write_proposal(path, &proposal, configurations, session);
        }
        let description = describe_proposal(&proposal, configurations, session).await?;
        (self.decision.confirmation)
            .require_confirmation(|| format!("{description}\nSubmit this change?"))?;
        if let Some(removals) = proposal.list_operator_removals() {
            return submit_removals(removals, session).await;
        }
        session
            .submit_decisions(&assign_cells(&proposal, session)?)
            .await
    }
}

pub async fn approve_proposal(
    path: &Path,
    confirmation: &Confirmation,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let mut proposal = Proposal::read_file(path)?;
    let decisions = assign_cells(&proposal, session)?;
    let mut cells = Vec::from_iter(
        decisions
            .iter()
            .filter_map(|(cell, _)| cell.get_cell_name().cloned()),
    );
    cells.dedup();
    let fleet = session
        .fleet
        .choose_cells(&cells)
        .map_err(ClientError::from)?;
    let configurations = match &proposal.operator_name {
        Some(name) => fleet.find_operator_keys(name).await.1.into_partial()?.0,
        None => (fleet.ask_cells(Client::get_configuration).await).require_all()?,
    };
    check_approvable(&proposal, &configurations)?;
    let description = describe_proposal(&proposal, &configurations, session).await?;
    confirmation.require_confirmation(|| format!("{description}\nApprove this change?"))?;
    for signed in &mut proposal.decisions {
        decisions[0].0.approve_decision(signed);
    }
    write_proposal(path, &proposal, &configurations, session)
}

pub async fn submit_proposal(path: &Path, session: &FleetSession) -> anyhow::Result<()> {
    let proposal = Proposal::read_file(path)?;
    let decisions = assign_cells(&proposal, session)?;
    if let Some(removals) = proposal.list_operator_removals() {
        return submit_removals(removals, session).await;
    }
    let submissions = decisions.into_iter().map(async |(cell, signed)| {
        let section = submit_approved_decision(signed, &session.open_cell(&cell)).await;
        (cell.get_cell_name().cloned(), section)
    });
    session.print_outcome(join_all(submissions).await)
}

async fn submit_approved_decision(
    signed: SignedDecision,
    session: &OperatorSession,
) -> anyhow::Result<Section> {
    // Replicas may have failed since the proposal. Without a quorum, it would commit as soon as one forms.
    if let Command::Configure { change, .. } = &signed.decision.command
        && change.changes_epoch()
        && (session
            .client
            .get_decision_status(signed.compute_digest())
            .await?)
            .state
            == DecisionState::NotCommitted
    {
        check_epoch_change(change, session).await?;
    }
    let digest = signed.compute_digest();
    let result = submit_without_removed_approvals(signed, session).await;
    // Any holder of the file may have submitted it before.
    result.map_err(|error| match error.downcast::<ClientError>() {
        Ok(error) => error.assume_earlier_send(digest).into(),
        Err(error) => error,
    })
}

/// Submits `signed`, and again without the approvals of removed keys, with which no refusal is final.
async fn submit_without_removed_approvals(
    mut signed: SignedDecision,
    session: &OperatorSession,
) -> anyhow::Result<Section> {
    let (result, configuration) = futures::join!(
        session.send_decision(&signed),
        session.client.get_configuration()
    );
    let is_undecided = result.as_ref().is_err_and(is_unacknowledged);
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
    session.send_decision(&signed).await
}

/// Pairs each decision of `proposal` with its cell, which must be selected.
fn assign_cells(
    proposal: &Proposal,
    session: &FleetSession,
) -> anyhow::Result<Vec<(Client, SignedDecision)>> {
    let cells = session.fleet.get_cells();
    let assign_cell = |signed: &SignedDecision| {
        let actual = signed.decision.cluster_id;
        let cell = cells.iter().find(|cell| cell.get_cluster_id() == actual);
        let cell = cell.with_context(|| match cells {
            [cell] => format!(
                "proposal is for cluster {actual}, expected {}",
                cell.get_cluster_id()
            ),
            _ => format!("proposal is for cluster {actual}, which is no selected cell"),
        })?;
        ensure!(
            matches!(signed.decision.command, Command::Configure { .. }),
            "proposal is not a change of operators, replicas, a site's settings or the audit log"
        );
        Ok((cell.clone(), signed.clone()))
    };
    proposal.decisions.iter().map(assign_cell).collect()
}

/// Iterates over the decisions whose cell answered, each with that cell and its configuration.
fn iter_known_decisions<'a>(
    proposal: &'a Proposal,
    configurations: &'a Configurations,
) -> impl Iterator<Item = (&'a SignedDecision, &'a Client, &'a Configuration)> {
    proposal.decisions.iter().filter_map(|signed| {
        let mut cells = configurations.iter();
        let (cell, configuration) =
            cells.find(|(cell, _)| cell.get_cluster_id() == signed.decision.cluster_id)?;
        Some((signed, cell, configuration))
    })
}

fn get_highest_threshold(configurations: &Configurations) -> u8 {
    let thresholds = configurations
        .iter()
        .map(|(_, configuration)| configuration.approval_threshold);
    thresholds.fold(1, u8::max)
}

/// Fails if a cell would not count this operator's approval of `proposal`.
fn check_approvable(proposal: &Proposal, configurations: &Configurations) -> anyhow::Result<()> {
    for (signed, cell, configuration) in iter_known_decisions(proposal, configurations) {
        check_decision(signed, configuration, &cell.compute_key_fingerprint())
            .map_err(|error| name_cell(error.into(), cell.get_cell_name()))?;
    }
    Ok(())
}

fn check_decision(
    signed: &SignedDecision,
    configuration: &Configuration,
    approver: &Digest,
) -> Result<(), CommandError> {
    if (configuration.operators.get(approver))
        .is_none_or(|operator| operator.role != Role::Administrator)
    {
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
        } if has_other_version(signed, configuration) => Err(CommandError::Rejected(format!(
            "the proposal is for configuration version {expected_version}, but the cluster has version {}; it was applied, or must be proposed again",
            configuration.version
        ))),
        _ => Ok(()),
    }
}

fn has_other_version(signed: &SignedDecision, configuration: &Configuration) -> bool {
    matches!(signed.decision.command, Command::Configure { expected_version, .. }
        if ![configuration.version, Configuration::ANY_VERSION].contains(&expected_version))
}

fn write_proposal(
    path: &Path,
    proposal: &Proposal,
    configurations: &Configurations,
    session: &FleetSession,
) -> anyhow::Result<()> {
    write_output_file(
        path,
        &proposal.encode(),
        OutputKind::Binary(|bytes| Proposal::decode(bytes).is_ok()),
    )?;
    let decisions = Vec::from_iter(iter_known_decisions(proposal, configurations));
    let counts =
        (decisions.iter()).map(|(signed, _, configuration)| configuration.count_approvals(signed));
    let (approval_count, threshold) = (
        counts.min().unwrap_or(1),
        get_highest_threshold(configurations),
    );
    let digests = Vec::from_iter(
        proposal
            .decisions
            .iter()
            .map(SignedDecision::compute_digest),
    );
    let mut summary = json!({ "digest": digests[0], "approval_count": approval_count, "approval_threshold": threshold });
    if session.fleet.has_cell_names() {
        summary["digests"] = json!(digests);
    }
    session.output.print_outcome(&summary, || {
        let path = path.display();
        let next_step = if approval_count < threshold {
            "Another administrator runs `qlease decision approve"
        } else {
            "Run `qlease decision submit"
        };
        let condition = if (decisions.iter()).any(|(signed, _, configuration)| has_other_version(signed, configuration)) {
            " The configuration has changed since the proposal, so the cluster applies it only if those changes added operators."
        } else {
            ""
        };
        format!("{path} has {approval_count} of {threshold} approvals. {next_step} {path}`.{condition}")
    });
    Ok(())
}

/// Describes every decision, because an approval signs each.
async fn describe_proposal(
    proposal: &Proposal,
    configurations: &Configurations,
    session: &FleetSession,
) -> anyhow::Result<String> {
    let get_name = |fingerprint: &Digest, own: Option<&Configuration>| {
        let all = configurations
            .iter()
            .map(|(_, configuration)| configuration);
        let operator = (own.into_iter().chain(all))
            .find_map(|configuration| configuration.operators.get(fingerprint));
        operator.map_or("not an operator".into(), |operator| operator.name.clone())
    };
    let describe_decision = async |(cell, signed): (Client, SignedDecision)| {
        let own = (configurations.iter())
            .find(|(other, _)| other.get_cell_name() == cell.get_cell_name());
        let (command, own) = (
            &signed.decision.command,
            own.map(|(_, configuration)| configuration),
        );
        let entries = match command {
            Command::Configure {
                change: ConfigurationChange::RemoveOperator(fingerprint),
                ..
            } => {
                let mut entries = cell
                    .create_site_directory(Vec::new())
                    .describe_command(command);
                entries[0].details = get_name(fingerprint, own);
                entries
            }
            _ => (cell.get_full_site_directory().await?).describe_command(command),
        };
        let rows = (entries.into_iter()).map(|entry| {
            (
                cell.get_cell_name().cloned(),
                [entry.action.into(), entry.target, entry.details],
            )
        });
        anyhow::Ok(Vec::from_iter(rows))
    };
    let rows = try_join_all(
        assign_cells(proposal, session)?
            .into_iter()
            .map(describe_decision),
    )
    .await?;
    let decision = &proposal.decisions[0].decision;
    Ok(format!(
        "Author: {}\nTime:   {}\nReason: {}\n{}",
        get_name(&decision.author, None),
        format_time(decision.created_at),
        escape_text(&decision.reason),
        session.format_table(["ACTION", "TARGET", "DETAILS"], 0, rows.concat())
    ))
}
