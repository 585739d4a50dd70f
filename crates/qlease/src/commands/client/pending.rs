//! `qlease decision pending`, `resend` and `discard`.

use futures::stream::{self, StreamExt};
use qlease_client::{ChangeState, SignedChange, format_time};
use qlease_registry::DecisionDigest;
use serde_json::json;

use super::report::{check_report, format_report};
use super::session::OperatorSession;
use super::unsaved::print_unsaved_removals;
use crate::exit_code::CommandError;
use crate::terminal::{Confirmation, escape_text, format_count, format_table, print_note};

const CONCURRENT_DECISION_COUNT_MAX: usize = 32;

pub fn list_pending_decisions(session: &OperatorSession) -> anyhow::Result<()> {
    let (changes, load_result) = load_changes(session);
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for signed in changes.iter().flat_map(|change| &change.decisions) {
        let (digest, reason) = (signed.compute_digest(), &signed.decision.reason);
        let created_at = format_time(signed.decision.created_at);
        let entries = signed.decision.command.get_robot_changes();
        let action = entries[0].action.get_name();
        let robot_ids: Vec<_> = entries.iter().map(|entry| &entry.robot_id).collect();
        let target = match robot_ids[..] {
            [robot_id] => robot_id.to_string(),
            _ => format_count(robot_ids.len(), "robot"),
        };
        if let Some(mismatch) = session.client.describe_cluster_mismatch(signed) {
            print_note(format_args!("warning: {mismatch}"));
        }
        values.push(json!({ "digest": digest, "cluster_id": signed.decision.cluster_id, "created_at": created_at, "action": action, "ids": robot_ids, "reason": reason }));
        rows.push([
            digest.to_string(),
            created_at,
            action.into(),
            target,
            reason.clone(),
        ]);
    }
    session.output.print_result(&values, || {
        format_table(["DIGEST", "TIME", "ACTION", "TARGET", "REASON"], rows)
    })?;
    print_unsaved_removals(session)?;
    load_result
}

pub async fn resend_pending_decisions(
    digests: &[DecisionDigest],
    confirmation: &Confirmation,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let (mut changes, load_result) = select_changes(digests, session);
    // The reports are printed last, and an interruption before that must not lose a rejection.
    changes.iter_mut().for_each(SignedChange::keep_failure);
    let submissions = stream::iter(&mut changes).map(|change| session.send_change(change));
    let mut reports: Vec<_> = submissions
        .buffered(CONCURRENT_DECISION_COUNT_MAX)
        .collect()
        .await;
    for (change, report) in changes.iter_mut().zip(&mut reports) {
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
    session
        .output
        .print_outcome(&reports, || match reports[..] {
            [] if load_result.is_ok() => "No decision is pending.".into(),
            [] => "No decision was sent.".into(),
            _ => reports
                .iter()
                .map(format_report)
                .collect::<Vec<_>>()
                .join("\n"),
        });
    let errors = Vec::from_iter(
        reports
            .iter()
            .filter_map(|report| check_report(report).err()),
    );
    // The caller repeats the command while any outcome is unknown, so only the last run deletes failures.
    let is_unknown = |error: &CommandError| matches!(error, CommandError::OutcomeUnknown(_));
    let is_last_run = !errors.iter().any(is_unknown);
    for (change, report) in changes.iter_mut().zip(&reports) {
        if is_last_run
            && report.state.is_final()
            && let Err(error) = session.client.discard_change(change)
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
    if let Some(error) = errors.into_iter().max_by_key(is_unknown) {
        return Err(error.into());
    }
    load_result.and(unsaved_result)
}

/// Fails if a removal cannot be resent. Like a rejected change, it is deleted once it is shown.
fn check_unsaved_removals(session: &OperatorSession) -> anyhow::Result<()> {
    let request_hashes = print_unsaved_removals(session)?;
    for request_hash in &request_hashes {
        session.client.delete_unsaved_removal(*request_hash);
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
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let (mut changes, mut result) = select_changes(digests, session);
    let mut discarded = Vec::new();
    for change in &mut changes {
        match session.client.discard_change(change) {
            Ok(()) => discarded.extend(change.compute_digests()),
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

/// Loads the changes that contain one of `digests`, or all if there is none.
fn select_changes(
    digests: &[DecisionDigest],
    session: &OperatorSession,
) -> (Vec<SignedChange>, anyhow::Result<()>) {
    let (mut changes, mut load_result) = load_changes(session);
    let is_selected = |digest| digests.is_empty() || digests.contains(&digest);
    changes.retain(|change| change.compute_digests().into_iter().any(is_selected));
    let found = Vec::from_iter(changes.iter().flat_map(SignedChange::compute_digests));
    if let Some(digest) = digests.iter().find(|digest| !found.contains(digest)) {
        load_result = Err(anyhow::anyhow!(
            "decision {digest} is not pending; see `qlease decision status {digest}`"
        ));
    }
    (changes, load_result)
}

/// An unreadable file must not hold back the other decisions, so its error is returned beside them.
fn load_changes(session: &OperatorSession) -> (Vec<SignedChange>, anyhow::Result<()>) {
    let (mut changes, mut load_result) = (Vec::new(), Ok(()));
    for result in session.client.load_pending_changes() {
        match result {
            Ok(change) => changes.push(change),
            Err(error) => {
                print_note(format_args!("warning: {error}"));
                load_result = Err(anyhow::anyhow!(
                    "a pending decision cannot be read or sent with this key"
                ));
            }
        }
    }
    (changes, load_result)
}
