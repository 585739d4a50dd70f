//! Signs and submits decisions, and collects their receipts (R3).
//!
//! Every retry sends the same signed decision. The client never signs an entry again with a newer
//! version, so it cannot carry an admission past a removal (R5).

use std::collections::BTreeSet;
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::stream::{self, StreamExt};
use qlease_core::signing_key::generate_random_bytes;
use qlease_registry::{
    Acknowledgement, Command, DECISION_ENTRY_COUNT_MAX, DECISION_SIZE_MAX, Decision,
    DecisionDigest, Query, ReceiptCollector, Rejection, Request, Response, RobotChange,
    SignedDecision,
};
use serde::Serialize;

use crate::read_quorum::RejectionCollector;
use crate::transport::CallEvent;
use crate::{Client, ClientError};

/// Most bytes of entries in one batch. The rest of a decision holds the reason and one approval.
const BATCH_SIZE_MAX: usize = DECISION_SIZE_MAX - 8192;
/// Most batches of one bulk operation in flight. Each waits out the receipt delay, so this allows
/// about 100,000 entries a second.
const CONCURRENT_BATCH_COUNT_MAX: usize = 8;

/// How far a decision has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// The client is sending it.
    Submitted,
    /// At least one correct replica has it on disk.
    Committed,
    /// The client holds a quorum of matching receipts (R3).
    Acknowledged,
}

impl Client {
    /// Signs and submits `command`. See [`Self::submit_decision`].
    pub async fn submit_command(
        &self,
        command: Command,
        reason: &str,
    ) -> Result<Acknowledgement, ClientError> {
        self.submit_decision(&self.sign_decision(command, reason))
            .await
    }

    /// Signs and submits any number of changes. The outcomes of the acknowledgements correspond to
    /// `changes` in order. After an error, other batches may have been applied; use
    /// [`Self::submit_decisions`] for the result of each.
    pub async fn change_robots(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
    ) -> Result<Vec<Acknowledgement>, ClientError> {
        let decisions = self.sign_robot_changes(changes, reason);
        self.submit_decisions(&decisions, |_, _| ())
            .await
            .into_iter()
            .collect()
    }

    /// Creates a new decision with this operator's approval.
    pub fn sign_decision(&self, command: Command, reason: &str) -> SignedDecision {
        let decision = Decision {
            cluster_id: self.get_trust_bundle().cluster,
            request_id: generate_random_bytes(),
            created_at: qlease_clock::read_wall_time(),
            author: self.compute_key_fingerprint(),
            reason: reason.into(),
            command,
        };
        decision.sign(&self.signing_key)
    }

    /// Adds this operator's approval to another operator's decision.
    pub fn approve_decision(&self, signed: &mut SignedDecision) {
        signed.add_approval(&self.signing_key);
    }

    /// Signs `changes` as few decisions. Adjacent changes of one robot stay in one decision.
    pub fn sign_robot_changes(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
    ) -> Vec<SignedDecision> {
        let batches = split_into_batches(&changes).into_iter();
        batches
            .map(|batch| self.sign_decision(Command::ChangeRobots(batch), reason))
            .collect()
    }

    /// Submits `signed` and waits for a quorum of receipts. Submitting it again is harmless.
    ///
    /// `Ok` means that the outcomes are final; check each of them. A timeout is
    /// [`ClientError::OutcomeUnknown`].
    pub async fn submit_decision(
        &self,
        signed: &SignedDecision,
    ) -> Result<Acknowledgement, ClientError> {
        self.submit_with_progress(signed, |_| ()).await
    }

    /// Submits `decisions` concurrently, and calls `on_progress` with the index of a decision.
    ///
    /// After a timeout, only decisions that remove trust are still submitted. The others would add
    /// to the backlog of a cluster that is already behind.
    pub async fn submit_decisions(
        &self,
        decisions: &[SignedDecision],
        on_progress: impl Fn(usize, Progress) + Sync,
    ) -> Vec<Result<Acknowledgement, ClientError>> {
        let (on_progress, has_timed_out) = (&on_progress, &AtomicBool::new(false));
        let submissions = stream::iter(0..decisions.len()).map(|index| async move {
            let signed = &decisions[index];
            if has_timed_out.load(Ordering::Relaxed) && !signed.decision.command.removes_trust() {
                return Err(ClientError::NotSubmitted);
            }
            let result = self
                .submit_with_progress(signed, |progress| on_progress(index, progress))
                .await;
            if matches!(result, Err(ClientError::OutcomeUnknown { .. })) {
                has_timed_out.store(true, Ordering::Relaxed);
            }
            result
        });
        submissions
            .buffered(CONCURRENT_BATCH_COUNT_MAX)
            .collect()
            .await
    }

    /// Waits for a quorum of receipts of a decision without submitting it.
    pub async fn get_acknowledgement(
        &self,
        digest: DecisionDigest,
    ) -> Result<Acknowledgement, ClientError> {
        self.collect_receipts(Request::GetReceipt(digest), digest, |_| true, || ())
            .await
    }

    async fn submit_with_progress(
        &self,
        signed: &SignedDecision,
        on_progress: impl Fn(Progress),
    ) -> Result<Acknowledgement, ClientError> {
        signed.validate()?;
        let digest = signed.compute_digest();
        on_progress(Progress::Submitted);
        if signed.decision.author == self.compute_key_fingerprint() {
            self.confirm_key(digest).await?;
        }
        let request = Request::Submit(signed.clone());
        let acknowledgement = self
            .collect_receipts(
                request,
                digest,
                |rejection| rejection.is_final(signed),
                || on_progress(Progress::Committed),
            )
            .await?;
        on_progress(Progress::Acknowledged);
        Ok(acknowledgement)
    }

    /// Holds decisions back until a correct replica knows the key. A faulty replica could otherwise
    /// keep a refused decision and commit it after the key is added. Needs f + 1 replicas, not a
    /// quorum, so that a revocation still reaches a cluster that has lost its quorum.
    async fn confirm_key(&self, digest: DecisionDigest) -> Result<(), ClientError> {
        if self.is_key_confirmed.load(Ordering::Relaxed) {
            return Ok(());
        }
        let mut call = self
            .transport
            .call_all(Request::Query(Query::LogHead), self.timeout);
        let (mut confirmations, mut rejections) = (BTreeSet::new(), RejectionCollector::default());
        while confirmations.len() <= call.trust_bundle().fault_count_max() {
            // An earlier process may have submitted the same decision, so its outcome is unknown.
            let event = call.receive_event().await;
            let CallEvent::Reply(reply) =
                event.map_err(|details| ClientError::OutcomeUnknown { digest, details })?
            else {
                (confirmations, rejections) = Default::default();
                continue;
            };
            match reply.response {
                Response::Answer(_) | Response::Rejected(Rejection::RemovedOperator(_)) => {
                    confirmations.insert(reply.replica_id);
                }
                Response::Rejected(rejection) => {
                    rejections.add_rejection(reply.replica_id, rejection, call.trust_bundle())?
                }
                _ => {}
            }
        }
        self.is_key_confirmed.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn collect_receipts(
        &self,
        request: Request,
        digest: DecisionDigest,
        is_final: impl Fn(&Rejection) -> bool,
        on_commit: impl FnOnce(),
    ) -> Result<Acknowledgement, ClientError> {
        let mut call = self.transport.call_all(request, self.timeout);
        let mut on_commit = Some(on_commit);
        let mut committed_replicas = BTreeSet::new();
        let mut receipts = ReceiptCollector::new(digest);
        let mut rejections = RejectionCollector::default();
        loop {
            let event = call.receive_event().await;
            let CallEvent::Reply(reply) =
                event.map_err(|details| ClientError::OutcomeUnknown { digest, details })?
            else {
                (receipts, rejections) =
                    (ReceiptCollector::new(digest), RejectionCollector::default());
                continue;
            };
            let bundle = call.trust_bundle();
            if matches!(
                reply.response,
                Response::Committed(_) | Response::Receipt(_)
            ) && committed_replicas.insert(reply.replica_id)
                && committed_replicas.len() > bundle.fault_count_max()
                && let Some(on_commit) = on_commit.take()
            {
                on_commit();
            }
            match reply.response {
                Response::Receipt(receipt) => match receipts.add_receipt(receipt, bundle) {
                    Ok(Some(acknowledgement)) => return Ok(acknowledgement),
                    Ok(None) => {}
                    Err(error) => {
                        tracing::debug!(replica = %reply.replica_id, %error, "receipt not accepted")
                    }
                },
                Response::Rejected(rejection) if is_final(&rejection) => {
                    rejections.add_rejection(reply.replica_id, rejection, bundle)?
                }
                _ => {}
            }
        }
    }
}

fn split_into_batches(changes: &[RobotChange]) -> Vec<Vec<RobotChange>> {
    let mut batches = Vec::new();
    let mut batch = Vec::new();
    let mut batch_bytes = 0;
    for group in changes.chunk_by(|left, right| left.robot_id == right.robot_id) {
        let group_bytes =
            borsh::object_length(group).expect("the size of a value in memory fits usize");
        let is_full = batch.len() + group.len() > DECISION_ENTRY_COUNT_MAX
            || batch_bytes + group_bytes > BATCH_SIZE_MAX;
        if is_full && !batch.is_empty() {
            batches.push(mem::take(&mut batch));
            batch_bytes = 0;
        }
        batch.extend_from_slice(group);
        batch_bytes += group_bytes;
    }
    batches.extend((!batch.is_empty()).then_some(batch));
    batches
}

#[cfg(test)]
mod tests {
    use qlease_registry::RobotAction;

    use super::*;

    fn create_change(index: usize, action: RobotAction) -> RobotChange {
        RobotChange {
            robot_id: format!("robot-{index}").parse().unwrap(),
            action,
        }
    }

    #[test]
    fn batches_keep_the_entries_of_one_robot_together() {
        let changes: Vec<_> = (0..10_002)
            .map(|index| create_change(index / 3, RobotAction::Revoke))
            .collect();
        let batches = split_into_batches(&changes);
        assert_eq!(batches.iter().map(Vec::len).collect::<Vec<_>>(), [9999, 3]);
        assert_eq!(batches.concat(), changes);
    }

    #[test]
    fn batches_respect_the_size_limit() {
        let labels = format!("note={}", "x".repeat(250)).parse().unwrap();
        let action = RobotAction::SetLabels {
            expected_version: 1,
            labels,
        };
        let changes: Vec<_> = (0..5000)
            .map(|index| create_change(index, action.clone()))
            .collect();
        let batches = split_into_batches(&changes);
        assert_eq!(batches.len(), 2);
        assert!(
            batches
                .iter()
                .all(|batch| borsh::object_length(batch).unwrap() <= BATCH_SIZE_MAX)
        );
    }
}
