//! Signs operations, and sends them until their outcome is known.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::future::join_all;
use qlease_client::{
    ChangeReport, ChangeState, Client, EntryResult, Fleet, FleetChange, Progress, add_cell_prefix,
};
use qlease_config::ConfigError;
use qlease_registry::{DecisionDigest, SignedDecision};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::{Operation, OperationState, OperationTable, PartResult, Preview};

/// The pause between two attempts. An attempt retries by itself until it times out.
const RESEND_DELAY: Duration = Duration::from_millis(100);
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// Most IDs whose cause an alert gives.
const LISTED_CAUSE_COUNT_MAX: usize = 5;

/// Starts the submission unless it has started. It continues if the HTTP client disconnects.
pub(crate) fn start_submission(
    operation: &watch::Sender<Operation>,
    fleet: &Fleet,
    reason: String,
) {
    operation.send_modify(|current| {
        let Some(plan) = current.unsigned_plan.take() else {
            return;
        };
        current.state = OperationState::Sending;
        let (operation, signer) = (operation.clone(), fleet.clone());
        tokio::spawn(async move {
            let signed =
                spawn_blocking(move || signer.sign_change(Arc::unwrap_or_clone(plan), &reason))
                    .await
                    .expect("signing does not panic");
            operation.send_modify(|operation| operation.set_decisions(&signed));
            submit_until_final(operation, signed).await;
        });
    });
}

/// Sends the changes that an earlier console or the command line kept on disk, until the future is
/// dropped. `errors` names the files that cannot be read, and the changes that need an operator.
pub(crate) async fn resend_kept_changes(
    fleet: Fleet,
    table: Arc<OperationTable>,
    errors: watch::Sender<Vec<String>>,
) {
    let mut previous_errors = BTreeSet::new();
    loop {
        let loader = fleet.clone();
        let results = spawn_blocking(move || loader.load_pending_changes())
            .await
            .expect("loading does not panic");
        let operations = table.list_operations(|_| true);
        // An operation writes its files before its digests are known.
        let is_signing = operations.iter().any(|operation| {
            operation.state == OperationState::Sending && operation.signed_digests.is_empty()
        });
        let kept_digests: BTreeSet<_> = results
            .iter()
            .flatten()
            .flat_map(FleetChange::compute_digests)
            .collect();
        let held_changes: Vec<_> = operations
            .iter()
            .flat_map(|operation| operation.parts.iter().flatten())
            .filter_map(|part| describe_held_change(&part.report, &kept_digests))
            .collect();
        let known_digests: BTreeSet<_> = operations
            .into_iter()
            .flat_map(|operation| operation.signed_digests)
            .collect();
        // One error can mean that another process finished the change and removed its file.
        let current_errors: BTreeSet<_> = results
            .iter()
            .filter_map(|result| result.as_ref().err().map(ToString::to_string))
            .collect();
        errors.send_replace(
            current_errors
                .intersection(&previous_errors)
                .cloned()
                .chain(held_changes)
                .collect(),
        );
        previous_errors = current_errors;
        for mut signed in results.into_iter().flatten() {
            let digests = signed.compute_digests();
            if is_signing || digests.iter().all(|digest| known_digests.contains(digest)) {
                continue;
            }
            let changes = (signed.iter_decisions())
                .flat_map(|(_, signed)| signed.decision.command.get_robot_changes());
            let mut operation = Operation {
                is_resending: true,
                ..Operation::new(Preview::from_changes(changes), OperationState::Sending)
            };
            operation.set_decisions(&signed);
            // If the table is full, the file stays for the next scan.
            if let Ok(operation) = table.add_operation(operation) {
                signed.keep_failure();
                tokio::spawn(submit_until_final(operation, signed));
            }
        }
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}

/// Deletes the saved change of `operation`, once an operator has seen its final result.
pub(crate) fn dismiss_operation(operation: &Operation, fleet: &Fleet) -> Result<(), ConfigError> {
    for mut change in fleet.load_pending_changes().into_iter().flatten() {
        if operation
            .signed_digests
            .contains(&change.compute_digests()[0])
        {
            change.discard_change()?;
        }
    }
    Ok(())
}

/// Describes a change that the console cannot finish without an operator.
fn describe_held_change(
    report: &ChangeReport,
    kept_digests: &BTreeSet<DecisionDigest>,
) -> Option<String> {
    if report.state == ChangeState::NeedsConfirmation
        && (report.decisions.iter()).all(|decision| decision.storage_error.is_some())
    {
        return Some(format!(
            "{}. It could not be saved and is not sent again. If it is still wanted, make the change \
             again. Restarting the console ends this alert.",
            describe_failure(report)
        ));
    }
    let mut digests = report.decisions.iter().map(|decision| decision.digest);
    let digest = digests.find(|digest| kept_digests.contains(digest))?;
    let cause = describe_failure(report);
    match report.state {
        ChangeState::NeedsConfirmation => Some(format!(
            "{cause}. If it is still wanted, make the change again with the same reason or run \
             `qlease decision resend {digest}`. Otherwise run `qlease decision discard {digest}`."
        )),
        ChangeState::OtherCluster => Some(format!("{cause}.")),
        _ => None,
    }
}

/// Returns the first error of a decision, or else the first IDs that were not applied.
pub(super) fn describe_failure(report: &ChangeReport) -> String {
    let mut decisions = report.decisions.iter();
    if let Some(error) = decisions.find_map(|decision| {
        Some(add_cell_prefix(
            decision.cell.as_ref(),
            decision.error.as_ref()?,
        ))
    }) {
        return error;
    }
    let rejections = (report.entries.iter())
        .filter(|entry| matches!(entry.result, EntryResult::Rejected { .. }))
        .map(|entry| format!("{}: {}", entry.id, entry.result));
    let causes = (report.not_applied.iter().map(ToString::to_string)).chain(rejections);
    format!(
        "not applied to {} of its IDs: {}",
        report.not_applied.len() + report.rejected_count,
        Vec::from_iter(causes.take(LISTED_CAUSE_COUNT_MAX)).join(". ")
    )
}

async fn submit_until_final(operation: watch::Sender<Operation>, signed: FleetChange) {
    let removes_trust =
        (signed.iter_decisions()).all(|(_, signed)| signed.decision.command.removes_trust());
    let get_bound =
        |(client, _): (&Client, _)| client.get_trust_bundle().timing.get_revocation_bound();
    let revocation_bound = signed
        .iter_decisions()
        .map(get_bound)
        .max()
        .unwrap_or_default();
    let get_key = |client: &Client, signed: &SignedDecision| {
        (client.get_cell_name().cloned(), signed.decision.request_id)
    };
    let steps = (signed.iter_decisions()).map(|(client, signed)| (get_key(client, signed), None));
    let steps = Mutex::new(BTreeMap::from_iter(steps));
    let record_progress = |client: &Client, signed: &SignedDecision, progress: Progress| {
        if progress == Progress::Signed {
            return;
        }
        let mut steps = steps.lock().unwrap_or_else(PoisonError::into_inner);
        let step = steps.entry(get_key(client, signed)).or_default();
        *step = Some(progress).max(*step);
        let cell_steps =
            (steps.iter()).filter(|((cell, _), _)| cell.as_ref() == client.get_cell_name());
        let cell_step = cell_steps.map(|(_, step)| *step).min().flatten();
        let least_step = steps.values().copied().min().flatten();
        operation.send_modify(|operation| {
            if let Some(cell) = client.get_cell_name() {
                operation.cell_progress.insert(cell.clone(), cell_step);
            }
            match (least_step, operation.state) {
                (Some(Progress::Committed | Progress::Acknowledged), _) => {
                    operation.state = OperationState::Committed;
                }
                (None, _) | (_, OperationState::Reported(ChangeState::OutcomeUnknown)) => {}
                _ => operation.state = OperationState::Submitted,
            }
        });
    };
    let mut parts = signed.split_by_cell();
    let part_count = parts.len();
    operation.send_modify(|operation| operation.parts = vec![None; part_count]);
    let submit_part = async |(index, part): (usize, &mut FleetChange)| {
        let mut is_resent = false;
        // While another cell is pending, this one's failure must outlast a restart.
        if part_count > 1 {
            part.keep_failure();
        }
        loop {
            let report = Arc::new(part.submit_change(&record_progress).await);
            // A change that adds trust must not take effect long after it was reported as not sent.
            let is_resending = report.state == ChangeState::OutcomeUnknown
                || report.state == ChangeState::NotSent && removes_trust;
            let is_held = report.state == ChangeState::NeedsConfirmation
                && (report.decisions.iter()).any(|decision| decision.storage_error.is_none());
            let result = PartResult {
                report,
                is_resending,
            };
            operation.send_modify(|operation| operation.set_part_result(index, result));
            // The caller has its answer, so nobody may see a later result.
            part.keep_failure();
            match (is_resending, is_held) {
                (true, _) => tokio::time::sleep(RESEND_DELAY).await,
                // Another process may confirm or discard the saved change.
                (_, true) => tokio::time::sleep(SCAN_INTERVAL).await,
                _ => return is_resent,
            }
            is_resent = true;
        }
    };
    let is_resent = (join_all(parts.iter_mut().enumerate().map(submit_part)).await).contains(&true);
    let report = (operation.borrow().report.clone()).expect("every part has a result");
    if part_count > 1 && !is_resent && report.state.is_final() {
        // The next scan of the console or `qlease decision resend` reports a file that remains.
        parts
            .iter_mut()
            .for_each(|part| drop(part.discard_change()));
    }
    if report.effective_at.is_some() {
        tokio::time::sleep(revocation_bound).await;
    }
    operation.send_modify(|operation| {
        operation.is_effective = report.effective_at.is_some();
        if report.state == ChangeState::Acknowledged {
            operation.state = OperationState::Effective;
        }
    });
}
