//! `qlease decision pending`, `resend` and `discard`.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use qlease_client::{
    ChangeReport, ChangeState, Client, ClientError, DeferredRemoval, FleetChange, InCell,
    MoveScope, OperatorRemoval, add_cell_prefix, format_time,
};
use qlease_core::ClusterId;
use qlease_registry::{DecisionDigest, SignedDecision};
use serde_json::{Value, json};

use super::fleet_session::FleetSession;
use super::operator_removal::{discard_removals, send_removals};
use super::report::{check_report, format_report};
use super::unsaved::print_unsaved_removals;
use crate::exit_code::{CommandError, join_errors, name_cell};
use crate::terminal::{Confirmation, escape_text, format_count, print_note};

/// Applies to each cell, so that none waits for a silent one.
const CONCURRENT_DECISION_COUNT_MAX: usize = 32;

/// The saved decisions of the selected cells.
struct SavedDecisions {
    changes: Vec<FleetChange>,
    removals: Vec<OperatorRemoval>,
    deferred_removals: Vec<DeferredRemoval>,
    /// An unreadable file must not hold back the other decisions, so its error is kept beside them.
    load_result: anyhow::Result<()>,
}

pub fn list_pending_decisions(session: &FleetSession) -> anyhow::Result<()> {
    let saved = SavedDecisions::load(&[], session);
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    let get_header = |signed: &SignedDecision| {
        let decision = &signed.decision;
        (
            signed.compute_digest(),
            decision.cluster_id,
            decision.created_at,
            decision.reason.clone(),
        )
    };
    let mut add_row = |header: (DecisionDigest, _, _, String),
                       action: &str,
                       target: String,
                       mut value: Value| {
        let (digest, cluster_id, created_at, reason) = header;
        let created_at = format_time(created_at);
        let cell = (session.fleet.find_cluster(cluster_id)).and_then(Client::get_cell_name);
        let fields = json!({ "digest": digest, "cluster_id": cluster_id, "created_at": created_at, "action": action, "reason": reason });
        for (key, field) in fields.as_object().into_iter().flatten() {
            value[key] = field.clone();
        }
        if let Some(name) = cell {
            value["cell"] = json!(name);
        }
        values.push(value);
        rows.push((
            cell.cloned(),
            [
                digest.to_string(),
                created_at,
                action.into(),
                target,
                reason,
            ],
        ));
    };
    for (cell, signed) in saved.changes.iter().flat_map(FleetChange::iter_decisions) {
        let entries = signed.decision.command.get_robot_changes();
        let robot_ids: Vec<_> = entries.iter().map(|entry| &entry.robot_id).collect();
        let target = match robot_ids[..] {
            [robot_id] => robot_id.to_string(),
            _ => format_count(robot_ids.len(), "robot"),
        };
        if let Some(mismatch) = cell.describe_cluster_mismatch(signed) {
            print_note(format_args!("warning: {mismatch}"));
        }
        add_row(
            get_header(signed),
            entries[0].action.get_name(),
            target,
            json!({ "ids": robot_ids }),
        );
    }
    for OperatorRemoval {
        name, decisions, ..
    } in &saved.removals
    {
        for signed in decisions {
            add_row(
                get_header(signed),
                "remove_operator",
                name.clone(),
                json!({ "ids": [], "operator": name }),
            );
        }
    }
    for removal in &saved.deferred_removals {
        let header = (
            removal.compute_digest(),
            removal.cluster_id,
            removal.created_at,
            removal.reason.clone(),
        );
        let value = json!({ "ids": [], "selector": removal.selector });
        add_row(
            header,
            removal.get_action_name(),
            removal.describe_robots(),
            value,
        );
    }
    session.output.print_result(&values, || {
        session.format_table(["DIGEST", "TIME", "ACTION", "TARGET", "REASON"], 1, rows)
    })?;
    print_unsaved_removals(session)?;
    saved.load_result
}

pub async fn resend_pending_decisions(
    digests: &[DecisionDigest],
    covers_all_moves: bool,
    confirmation: &Confirmation,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let SavedDecisions {
        mut changes,
        removals,
        deferred_removals,
        load_result,
    } = SavedDecisions::load(digests, session);
    let (mut resolved, mut errors) = (Vec::new(), Vec::new());
    let (mut reports, (sections, has_pending_removal), resolved_reports) = tokio::join!(
        send_changes(&mut changes, session),
        send_removals(&removals, false, session),
        async {
            (resolved, errors) = resolve_removals(&deferred_removals, session).await;
            send_changes(&mut resolved, session).await
        }
    );
    changes.extend(resolved);
    reports.extend(resolved_reports);
    confirm_held_changes(&mut changes, &mut reports, confirmation, session).await;
    // Moves are last, so that they take along the revocations that were saved.
    if digests.is_empty() {
        let scope = if covers_all_moves {
            MoveScope::All
        } else {
            MoveScope::Own
        };
        let moves = session.fleet.resume_transfers(scope).await;
        reports.extend(moves.values.into_iter().filter_map(|(_, report)| report));
        errors.extend(moves.failures.iter().map(|failure| {
            let is_refused = matches!(failure.error.get_cause(), ClientError::Rejected(_));
            create_error(format!("a move may be unfinished: {failure}"), !is_refused)
        }));
    }
    let is_unknown = |error: &CommandError| matches!(error, CommandError::OutcomeUnknown(_));
    let has_pending_work = has_pending_removal || errors.iter().any(is_unknown);
    let mut errors = Vec::from_iter(errors.into_iter().map(anyhow::Error::from));
    let mut values = Vec::from_iter(reports.iter().map(|report| json!(report)));
    let mut lines = Vec::from_iter(reports.iter().map(format_resend_report));
    for (cell, section) in sections {
        match section {
            Ok(section) => {
                lines.push(add_cell_prefix(cell.as_ref(), section.text));
                values.push(json!(InCell {
                    cell,
                    value: section.value
                }));
            }
            Err(error) => errors.push(name_cell(error, cell.as_ref())),
        }
    }
    session.output.print_outcome(&values, || match lines[..] {
        [] if load_result.is_ok() && errors.is_empty() && deferred_removals.is_empty() => {
            "No decision is pending.".into()
        }
        [] => "No decision was sent.".into(),
        _ => lines.join("\n"),
    });
    // The caller repeats the command while any outcome is unknown, so only the last run deletes failures.
    let report_errors = Vec::from_iter(
        reports
            .iter()
            .filter_map(|report| check_report(report).err()),
    );
    let is_last_run = !has_pending_work && !report_errors.iter().any(is_unknown);
    errors.extend(
        report_errors
            .into_iter()
            .max_by_key(is_unknown)
            .map(Into::into),
    );
    if is_last_run {
        discard_removals(&removals, session);
    }
    for (change, report) in changes.iter_mut().zip(&reports) {
        if is_last_run
            && report.state.is_final()
            && let Err(error) = change.discard_change()
        {
            print_note(format_args!(
                "warning: cannot delete a finished decision: {error}"
            ));
        }
    }
    let unsaved_result = if is_last_run && digests.is_empty() {
        check_unsaved_removals(session)
    } else {
        Ok(())
    };
    join_errors(errors).and(load_result).and(unsaved_result)
}

/// Asks whether to send each change that would remove newer trust, and updates its report.
async fn confirm_held_changes(
    changes: &mut [FleetChange],
    reports: &mut [ChangeReport],
    confirmation: &Confirmation,
    session: &FleetSession,
) {
    for (change, report) in changes.iter_mut().zip(reports) {
        let format_question = || {
            let (decision, entry) = (&report.decisions[0], &report.entries[0]);
            escape_text(&format!(
                "Decision {} would {} {}, but {}. Send it anyway?",
                decision.digest,
                entry.action,
                format_count(report.entries.len(), "robot"),
                decision.error.as_deref().unwrap_or_default()
            ))
        };
        if report.state == ChangeState::NeedsConfirmation
            && confirmation.require_confirmation(format_question).is_ok()
        {
            change.confirm_resend();
            *report = session.send_change(change).await;
        }
    }
}

/// Replaces each of `removals` whose cell answers with a saved change.
async fn resolve_removals(
    removals: &[DeferredRemoval],
    session: &FleetSession,
) -> (Vec<FleetChange>, Vec<CommandError>) {
    let results = (removals.iter()).map(|removal| session.fleet.resolve_deferred_removal(removal));
    let (mut changes, mut errors) = (Vec::new(), Vec::new());
    for (removal, result) in removals.iter().zip(join_all(results).await) {
        match result {
            Ok(change) => changes.extend(change),
            Err(error) => errors.push(create_error(
                removal.describe_failure(&error),
                error.is_pending(),
            )),
        }
    }
    (changes, errors)
}

fn create_error(message: String, is_pending: bool) -> CommandError {
    match is_pending {
        true => CommandError::OutcomeUnknown(message),
        false => CommandError::Rejected(message),
    }
}

fn format_resend_report(report: &ChangeReport) -> String {
    if report.state == ChangeState::Acknowledged && report.entries.is_empty() {
        return "A cell has none of the robots whose revocation was saved for it.".into();
    }
    format_report(report)
}

/// Returns the report of each of `changes`, in order.
async fn send_changes(changes: &mut [FleetChange], session: &FleetSession) -> Vec<ChangeReport> {
    let mut by_cluster = HashMap::<_, Vec<_>>::new();
    for (index, change) in changes.iter_mut().enumerate() {
        // The reports are printed last, and an interruption before that must not lose a rejection.
        change.keep_failure();
        (by_cluster.entry(get_cluster_id(change)).or_default()).push((index, change));
    }
    let submissions = by_cluster.into_values().map(|changes| {
        stream::iter(changes)
            .map(async |(index, change)| (index, session.send_change(change).await))
            .buffered(CONCURRENT_DECISION_COUNT_MAX)
            .collect::<Vec<_>>()
    });
    let reports = BTreeMap::from_iter(join_all(submissions).await.into_iter().flatten());
    reports.into_values().collect()
}

fn get_cluster_id(change: &FleetChange) -> Option<ClusterId> {
    let (_, signed) = change.iter_decisions().next()?;
    Some(signed.decision.cluster_id)
}

/// Fails if a removal cannot be resent. Like a rejected change, it is deleted once it is shown.
fn check_unsaved_removals(session: &FleetSession) -> anyhow::Result<()> {
    let request_hashes = print_unsaved_removals(session)?;
    for request_hash in &request_hashes {
        session.fleet.get_cells()[0].delete_unsaved_removal(*request_hash);
    }
    let message = format!(
        "{} cannot be resent",
        format_count(request_hashes.len(), "change")
    );
    anyhow::ensure!(request_hashes.is_empty(), CommandError::Rejected(message));
    Ok(())
}

pub fn discard_pending_decisions(
    digests: &[DecisionDigest],
    session: &FleetSession,
) -> anyhow::Result<()> {
    let SavedDecisions {
        mut changes,
        removals,
        deferred_removals,
        load_result: mut result,
    } = SavedDecisions::load(digests, session);
    let changes =
        (changes.iter_mut()).map(|change| (change.discard_change(), change.compute_digests()));
    let removals = (removals.iter()).map(|removal| {
        (
            session.fleet.discard_operator_removal(removal),
            removal.compute_digests(),
        )
    });
    let deferred_removals = (deferred_removals.iter()).map(|removal| {
        (
            session.fleet.discard_deferred_removal(removal),
            vec![removal.compute_digest()],
        )
    });
    let mut discarded = Vec::new();
    for (deletion, digests) in changes.chain(removals).chain(deferred_removals) {
        match deletion {
            Ok(()) => discarded.extend(digests),
            Err(error) => {
                print_note(format_args!("warning: {error}"));
                result = Err(anyhow::anyhow!(
                    "a decision cannot be deleted, so it can still be sent"
                ));
            }
        }
    }
    session.output.print_outcome(&discarded, || {
        format!("Discarded {}.", format_count(discarded.len(), "decision"))
    });
    result
}

impl SavedDecisions {
    /// Loads those that contain one of `digests`, or all if there is none.
    fn load(digests: &[DecisionDigest], session: &FleetSession) -> Self {
        let (fleet, mut load_result) = (&session.fleet, Ok(()));
        let mut changes = keep_readable(fleet.load_pending_changes(), &mut load_result);
        let mut removals = keep_readable(fleet.load_operator_removals(), &mut load_result);
        let mut deferred_removals = keep_readable(fleet.load_deferred_removals(), &mut load_result);
        let mut found = Vec::new();
        let mut is_selected = |cluster_id: Option<ClusterId>, own_digests: Vec<DecisionDigest>| {
            if !digests.is_empty() && !own_digests.iter().any(|digest| digests.contains(digest)) {
                return false;
            }
            let name = cluster_id.and_then(|id| fleet.find_cluster(id)?.get_cell_name());
            if let Some(name) = name
                && digests.is_empty()
                && !(fleet.get_cells().iter()).any(|cell| cell.get_cell_name() == Some(name))
            {
                print_note(format_args!(
                    "warning: decision {} is pending for cell {name}, which is not selected",
                    own_digests[0]
                ));
                return false;
            }
            found.extend(own_digests);
            true
        };
        changes.retain(|change| is_selected(get_cluster_id(change), change.compute_digests()));
        removals.retain(|removal| {
            is_selected(Some(removal.get_cluster_id()), removal.compute_digests())
        });
        deferred_removals.retain(|removal| {
            is_selected(Some(removal.cluster_id), vec![removal.compute_digest()])
        });
        if let Some(digest) = digests.iter().find(|digest| !found.contains(digest)) {
            load_result = Err(anyhow::anyhow!(
                "decision {digest} is not pending; see `qlease decision status {digest}`"
            ));
        }
        Self {
            changes,
            removals,
            deferred_removals,
            load_result,
        }
    }
}

fn keep_readable<T>(
    results: Vec<Result<T, impl Display>>,
    load_result: &mut anyhow::Result<()>,
) -> Vec<T> {
    let mut report_error = |error| {
        print_note(format_args!("warning: {error}"));
        *load_result = Err(anyhow::anyhow!(
            "a pending decision cannot be read or sent with this key"
        ));
    };
    Vec::from_iter(
        results
            .into_iter()
            .filter_map(|result| result.map_err(&mut report_error).ok()),
    )
}
