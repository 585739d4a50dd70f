//! Signs operations, and sends them until their outcome is known.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use qlease_client::{ChangeState, Client, Progress, SignedChange};
use qlease_registry::{DecisionDigest, SignedDecision};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::{Operation, OperationState, OperationTable, Preview};

/// The pause between two attempts. An attempt retries by itself until it times out.
const RESEND_DELAY: Duration = Duration::from_millis(100);
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// Starts the submission unless it has started. It continues if the HTTP client disconnects.
pub(crate) fn start_submission(
    operation: &watch::Sender<Operation>,
    client: &Client,
    reason: String,
) {
    operation.send_modify(|current| {
        let Some(plan) = current.unsigned_plan.take() else {
            return;
        };
        current.state = OperationState::Sending;
        let (operation, client, signer) = (operation.clone(), client.clone(), client.clone());
        tokio::spawn(async move {
            let signed =
                spawn_blocking(move || signer.sign_change(Arc::unwrap_or_clone(plan), &reason))
                    .await
                    .expect("signing does not panic");
            operation.send_modify(|operation| operation.digests = signed.compute_digests());
            submit_until_final(operation, client, signed).await;
        });
    });
}

/// Sends the changes that an earlier console or the command line kept on disk, until the future is
/// dropped. `errors` names the files that cannot be read, and the changes that need confirmation.
pub(crate) async fn resend_kept_changes(
    client: Client,
    table: Arc<OperationTable>,
    errors: watch::Sender<Vec<String>>,
) {
    let mut previous_errors = BTreeSet::new();
    loop {
        let loader = client.clone();
        let results = spawn_blocking(move || loader.load_pending_changes())
            .await
            .expect("loading does not panic");
        let operations = table.list_operations(|_| true);
        // An operation writes its files before its digests are known.
        let is_signing = operations.iter().any(|operation| {
            operation.state == OperationState::Sending && operation.digests.is_empty()
        });
        let kept_digests: BTreeSet<_> = results
            .iter()
            .flatten()
            .flat_map(SignedChange::compute_digests)
            .collect();
        let held_changes: Vec<_> = operations
            .iter()
            .filter_map(|operation| describe_held_change(operation, &kept_digests))
            .collect();
        let known_digests: BTreeSet<_> = operations
            .into_iter()
            .flat_map(|operation| operation.digests)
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
        for signed in results.into_iter().flatten() {
            let digests = signed.compute_digests();
            if is_signing || digests.iter().all(|digest| known_digests.contains(digest)) {
                continue;
            }
            let changes = signed
                .decisions
                .iter()
                .flat_map(|signed| signed.decision.command.get_robot_changes());
            let operation = Operation {
                digests,
                is_resending: true,
                ..Operation::new(Preview::from_changes(changes), OperationState::Sending)
            };
            // If the table is full, the file stays for the next scan.
            if let Ok(operation) = table.add_operation(operation) {
                tokio::spawn(submit_until_final(operation, client.clone(), signed));
            }
        }
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}

fn describe_held_change(
    operation: &Operation,
    kept_digests: &BTreeSet<DecisionDigest>,
) -> Option<String> {
    let decision = operation.report.as_ref()?.decisions.first()?;
    let (digest, cause) = (decision.digest, decision.error.as_ref()?);
    (operation.state == OperationState::NeedsConfirmation && kept_digests.contains(&digest)).then(
        || {
            format!(
                "{cause}. If it is still wanted, make the change again with the same reason or run \
             `qlease decision resend {digest}`. Otherwise run `qlease decision discard {digest}`."
            )
        },
    )
}

async fn submit_until_final(
    operation: watch::Sender<Operation>,
    client: Client,
    mut signed: SignedChange,
) {
    let decision_count = signed.decisions.len();
    let removes_trust = signed
        .decisions
        .iter()
        .all(|signed| signed.decision.command.removes_trust());
    let steps = Mutex::new(BTreeMap::new());
    let record_progress = |signed: &SignedDecision, progress: Progress| {
        let mut steps = steps.lock().unwrap_or_else(PoisonError::into_inner);
        let step = steps.entry(signed.decision.request_id).or_insert(progress);
        *step = progress.max(*step);
        if steps.len() < decision_count {
            return;
        }
        let is_committed = steps.values().all(|step| *step >= Progress::Committed);
        operation.send_modify(|operation| match operation.state {
            _ if is_committed => operation.state = OperationState::Committed,
            OperationState::OutcomeUnknown => {}
            _ => operation.state = OperationState::Submitted,
        });
    };
    let report = loop {
        let report = Arc::new(client.submit_change(&mut signed, &record_progress).await);
        let (state, is_resending) = match report.state {
            ChangeState::Acknowledged => (OperationState::Acknowledged, false),
            ChangeState::Rejected => (OperationState::Rejected, false),
            ChangeState::Refused => (OperationState::Refused, false),
            // A change that adds trust must not take effect long after it was reported as not sent.
            ChangeState::NotSent => (OperationState::NotSent, removes_trust),
            ChangeState::OutcomeUnknown => (OperationState::OutcomeUnknown, true),
            ChangeState::NeedsConfirmation => (OperationState::NeedsConfirmation, false),
        };
        operation.send_modify(|operation| {
            (operation.state, operation.is_resending) = (state, is_resending);
            // Verifying the IDs of a revocation can add decisions.
            operation.digests = signed.compute_digests();
            (operation.report, operation.update_time) = (Some(report.clone()), Instant::now());
        });
        if !is_resending {
            break report;
        }
        tokio::time::sleep(RESEND_DELAY).await;
    };
    if report.state == ChangeState::Acknowledged {
        if report.effective_at.is_some() {
            tokio::time::sleep(client.get_trust_bundle().timing.get_revocation_bound()).await;
        }
        operation.send_modify(|operation| operation.state = OperationState::Effective);
    }
}
