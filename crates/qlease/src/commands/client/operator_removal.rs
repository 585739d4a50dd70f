//! The removal of an operator from several cells.

use std::collections::BTreeSet;

use futures::future::join_all;
use qlease_client::{Client, ClientError, OperatorRemoval, Proposal, RemovalError};
use qlease_registry::{Configuration, ConfigurationChange, RulesVersion};
use serde_json::json;

use super::fleet_session::{CellSection, FleetSession, Section};
use super::operator::print_removal_warnings;
use super::proposal::ProposalArguments;
use super::session::print_digest;
use super::unsaved::{delete_unsaved_removal, record_unsaved_removal};
use crate::exit_code::{CommandError, join_errors};
use crate::terminal::print_note;

/// Removes every key that has the operator's `name` in a cell, from all selected cells.
pub async fn remove_operator(
    name: &str,
    arguments: &ProposalArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let request = &format!("remove operator {name}");
    let (keys, results) = session.fleet.find_operator_keys(name).await;
    let has_key = |(_, configuration): &(_, Configuration)| {
        (keys.iter()).any(|key| {
            configuration.operators.contains_key(key)
                || configuration.removed_operator_keys.contains(key)
        })
    };
    if keys.is_empty() || results.failures.is_empty() && !results.values.iter().any(has_key) {
        if let Err(error) = ClientError::check_failures(results.failures) {
            print_note(
                "note: with the key's fingerprint in place of the name, the removal can be saved",
            );
            return Err(record_unsaved_removal(error.into(), request, session));
        }
        anyhow::bail!("operator {name:?} does not exist");
    }
    let sign_removals = async |cell: &Client| {
        let mut version = Configuration::ANY_VERSION;
        let mut answers = results.values.iter();
        if let Some((_, configuration)) =
            answers.find(|(other, _)| other.get_cell_name() == cell.get_cell_name())
        {
            let own_keys = BTreeSet::from_iter(configuration.operators.keys().copied());
            if !keys.is_disjoint(&own_keys) {
                print_removal_warnings(&keys, configuration, &session.open_cell(cell)).await;
                if (cell.get_rules_version().await).is_ok_and(|rules| rules < RulesVersion::V5) {
                    version = configuration.version;
                }
            }
        }
        let changes = keys
            .iter()
            .map(|key| ConfigurationChange::RemoveOperator(*key));
        Vec::from_iter(changes.map(|change| arguments.sign_change(cell, change, version)))
    };
    let proposal = Proposal {
        decisions: (join_all(session.fleet.get_cells().iter().map(sign_removals)).await).concat(),
        operator_name: Some(name.into()),
    };
    let mut errors = Vec::new();
    match ClientError::check_failures(session.fleet.list_unusable_cells()) {
        Ok(()) => delete_unsaved_removal(request, session),
        Err(error) => errors.push(record_unsaved_removal(error.into(), request, session)),
    }
    errors.extend((arguments.propose(proposal, &results.values, session).await).err());
    join_errors(errors)
}

/// Saves `removals`, submits them at once, and prints their results.
pub async fn submit_removals(
    mut removals: Vec<OperatorRemoval>,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let mut storage_result = Ok(());
    for removal in &mut removals {
        storage_result = (session.fleet.save_operator_removal(removal)).and(storage_result);
    }
    let (sections, is_pending) = send_removals(&removals, true, session).await;
    let result = session.print_outcome(sections);
    if is_pending {
        storage_result.map_err(|error| CommandError::NotSaved(format!(
            "the removal is not acknowledged and cannot be kept on disk, so repeat the command: {error}"
        )))?;
        print_note("note: the removal is saved; send it again with `qlease decision resend`");
    } else {
        discard_removals(&removals, session);
    }
    result
}

/// Returns the result of each of `removals`, and whether another attempt can change one.
pub async fn send_removals(
    removals: &[OperatorRemoval],
    is_first_attempt: bool,
    session: &FleetSession,
) -> (Vec<CellSection>, bool) {
    let send_removal = async |removal: &OperatorRemoval| {
        let cell = session.fleet.find_cluster(removal.get_cluster_id());
        if let Some(cell) = cell {
            (removal.decisions.iter()).for_each(|signed| print_digest(cell, signed));
        }
        let result = session
            .fleet
            .submit_operator_removal(removal, is_first_attempt)
            .await;
        let is_pending = result.as_ref().is_err_and(RemovalError::is_pending);
        let name = &removal.name;
        let section = match result {
            Ok(is_removed) => Ok(Section::new(
                json!({ "operator": name, "result": if is_removed { "removed" } else { "absent" } }),
                match is_removed {
                    true => format!("Operator {name:?} is removed."),
                    false => format!("There is no operator {name:?}."),
                },
            )),
            Err(error) if is_pending => {
                let message = format!("operator {name:?} may still exist: {error}");
                Err(CommandError::OutcomeUnknown(message).into())
            }
            Err(error) => Err(CommandError::Rejected(error.to_string()).into()),
        };
        (
            (cell.and_then(Client::get_cell_name).cloned(), section),
            is_pending,
        )
    };
    let (sections, pending): (Vec<_>, Vec<_>) = join_all(removals.iter().map(send_removal))
        .await
        .into_iter()
        .unzip();
    (sections, pending.contains(&true))
}

/// Deletes the files of `removals`, whose results have been shown. One for another cluster ID stays.
pub fn discard_removals(removals: &[OperatorRemoval], session: &FleetSession) {
    for removal in removals {
        if session
            .fleet
            .find_cluster(removal.get_cluster_id())
            .is_some()
            && let Err(error) = session.fleet.discard_operator_removal(removal)
        {
            print_note(format_args!(
                "warning: cannot delete a finished decision: {error}"
            ));
        }
    }
}
