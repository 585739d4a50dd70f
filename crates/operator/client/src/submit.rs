//! Signs decisions, and drives each [`Submission`] over the transport.

use std::mem;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{MonotonicTime, TrustBundle, WallTime};
use qlease_registry::{
    Acknowledgement, Command, DECISION_ENTRY_COUNT_MAX, DECISION_SIZE_MAX, Decision,
    DecisionDigest, JoinTokenKey, Rejection, RobotChange, SignedDecision,
};
use tokio::sync::SemaphorePermit;

use crate::pending::is_deleted;
use crate::transport::{ChannelEvent, Lane};
use crate::{
    Client, ClientError, DecisionFailure, Progress, Submission, SubmissionEvent, SubmissionResult,
};

/// How often a waiting submission checks whether responses are arriving over a slow link.
const LINK_SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// For how many timeouts a slow link can restart that of a submission. Replicas without a quorum
/// repeat their responses, so the progress need not end.
const SLOW_LINK_TIMEOUT_COUNT_MAX: u32 = 6;
/// Most bytes of entries in one batch. The rest of a decision holds the reason and one approval.
const BATCH_SIZE_MAX: usize = DECISION_SIZE_MAX - 8192;
/// Most batches of one bulk operation in flight. Each waits out the receipt delay, so this allows
/// about 100,000 entries a second.
const CONCURRENT_BATCH_COUNT_MAX: usize = 8;

/// How a caller follows and controls one submission.
#[derive(Clone, Copy, Default)]
struct SubmissionHooks<'a> {
    on_progress: Option<&'a (dyn Fn(Progress) + Sync)>,
    /// The decision is sent only while this file exists.
    pending_file: Option<&'a Path>,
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
        self.sign_decision_at(command, reason, allocate_creation_time())
    }

    pub(crate) fn sign_decision_at(
        &self,
        command: Command,
        reason: &str,
        created_at: WallTime,
    ) -> SignedDecision {
        let decision = Decision {
            cluster_id: self.get_trust_bundle().cluster,
            request_id: generate_random_bytes(),
            created_at,
            author: self.compute_key_fingerprint(),
            reason: qlease_registry::encode_reason(self.person.as_ref(), reason),
            command,
        };
        decision.sign(&self.signing_key)
    }

    /// Adds this operator's approval to another operator's decision.
    pub fn approve_decision(&self, signed: &mut SignedDecision) {
        signed.add_approval(&self.signing_key);
    }

    /// Signs `changes` as few decisions with one time. Adjacent changes of a robot share a decision.
    pub fn sign_robot_changes(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
    ) -> Vec<SignedDecision> {
        self.sign_batches(&changes, None, reason, allocate_creation_time())
    }

    /// Does [`Self::sign_robot_changes`], as approvals if there is a `join_token`.
    pub(crate) fn sign_batches(
        &self,
        changes: &[RobotChange],
        join_token: Option<JoinTokenKey>,
        reason: &str,
        created_at: WallTime,
    ) -> Vec<SignedDecision> {
        split_into_batches(changes)
            .into_iter()
            .map(|batch| match join_token {
                Some(key) => Command::ApproveRobots(key, batch),
                None => Command::ChangeRobots(batch),
            })
            .map(|command| self.sign_decision_at(command, reason, created_at))
            .collect()
    }

    /// Submits `signed` and waits for a quorum of receipts. Submitting it again is harmless.
    ///
    /// `Ok` means that the outcomes are final; check each of them. A timeout is
    /// [`ClientError::OutcomeUnknown`], or [`ClientError::NotSent`] if this call reached no replica.
    /// It restarts whenever a decision that this client submitted earlier commits.
    pub async fn submit_decision(
        &self,
        signed: &SignedDecision,
    ) -> Result<Acknowledgement, ClientError> {
        self.submit_with_hooks(signed, SubmissionHooks::default())
            .await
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
        self.submit_saved_decisions(decisions, |_| None, on_progress)
            .await
    }

    /// Does [`Self::submit_decisions`], but stops sending a decision once the file that
    /// `get_pending_file` returns for its index is deleted.
    pub(crate) async fn submit_saved_decisions<'a>(
        &self,
        decisions: &[SignedDecision],
        get_pending_file: impl Fn(usize) -> Option<&'a Path> + Sync,
        on_progress: impl Fn(usize, Progress) + Sync,
    ) -> Vec<Result<Acknowledgement, ClientError>> {
        let get_pending_file = &get_pending_file;
        let (on_progress, has_timed_out) = (&on_progress, &AtomicBool::new(false));
        let submissions = stream::iter(0..decisions.len()).map(|index| async move {
            let signed = &decisions[index];
            if has_timed_out.load(Ordering::Relaxed) && !signed.decision.command.removes_trust() {
                return Err(ClientError::NotSubmitted);
            }
            let hooks = SubmissionHooks {
                on_progress: Some(&|progress| on_progress(index, progress)),
                pending_file: get_pending_file(index),
            };
            let result = self.submit_with_hooks(signed, hooks).await;
            if matches!(
                result,
                Err(ClientError::OutcomeUnknown { .. } | ClientError::NotSent { .. })
            ) {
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
        let start_time = self.transport.read_time();
        let create_submission =
            |bundle| Submission::from_digest(start_time, digest, bundle, self.timeout);
        self.run_submission(
            digest,
            Lane::General,
            None,
            create_submission,
            start_time,
            SubmissionHooks::default(),
        )
        .await
        // This call submits nothing, so its timeout is that of a read.
        .map_err(|error| match error {
            ClientError::OutcomeUnknown { details, .. } => ClientError::NoQuorum(details),
            error => error,
        })
    }

    async fn submit_with_hooks(
        &self,
        signed: &SignedDecision,
        hooks: SubmissionHooks<'_>,
    ) -> Result<Acknowledgement, ClientError> {
        signed.validate()?;
        let digest = signed.compute_digest();
        match self.check_rules_version(&signed.decision.command).await {
            Err(ClientError::NoQuorum(details)) => {
                return Err(ClientError::NotSent { digest, details });
            }
            result => result?,
        }
        let set_failure = |failure| {
            if let Some(store) = &self.pending_store {
                store.set_failure(digest, failure);
            }
        };
        if !hooks.pending_file.is_some_and(is_deleted) {
            set_failure(None);
        }
        let lane = if signed.decision.command.is_urgent() {
            Lane::Urgent
        } else {
            Lane::General
        };
        let (size, start_time) = (signed.compute_backlog_size(), self.transport.read_time());
        let Some(permit) = self
            .transport
            .acquire_window(lane, size, start_time, self.timeout)
            .await
        else {
            let replica_ids = self.get_trust_bundle().iter_replica_ids();
            let channel = self.transport.open_channel(lane, replica_ids, false);
            let details = channel.describe_timeout(self.timeout);
            return Err(ClientError::NotSent { digest, details });
        };
        let is_key_confirmed = self.is_key_confirmed.load(Ordering::Relaxed)
            || signed.decision.author != self.compute_key_fingerprint();
        let create_submission = |bundle| {
            Submission::new(
                start_time,
                signed.clone(),
                bundle,
                self.timeout,
                is_key_confirmed,
            )
            .with_delivery_probes(hooks.on_progress.is_some())
        };
        let result = self
            .run_submission(
                digest,
                lane,
                Some(permit),
                create_submission,
                start_time,
                hooks,
            )
            .await;
        if let Err(error @ ClientError::Rejected(rejection)) = &result {
            set_failure(Some(match rejection {
                Rejection::TooFewApprovals { .. } | Rejection::MissingAuthorApproval(_) => {
                    DecisionFailure::MissingApproval(error.to_string())
                }
                _ => DecisionFailure::Refused(error.to_string()),
            }));
        }
        result
    }

    async fn run_submission(
        &self,
        digest: DecisionDigest,
        lane: Lane,
        mut permit: Option<SemaphorePermit<'_>>,
        create_submission: impl FnOnce(Arc<TrustBundle>) -> Submission,
        start_time: MonotonicTime,
        hooks: SubmissionHooks<'_>,
    ) -> Result<Acknowledgement, ClientError> {
        let mut channel =
            self.transport
                .open_channel(lane, self.get_trust_bundle().iter_replica_ids(), false);
        let mut now = self.transport.read_time();
        let mut submission = create_submission(Arc::clone(&channel.trust_bundle));
        let mut sample_time = now + LINK_SAMPLE_INTERVAL;
        let result = 'submission: loop {
            while let Some(event) = submission.poll_event() {
                match event {
                    SubmissionEvent::KeyConfirmed => {
                        self.is_key_confirmed.store(true, Ordering::Relaxed);
                        channel.start_request();
                    }
                    SubmissionEvent::Progress(progress) => {
                        if permit
                            .take_if(|_| progress == Progress::Committed)
                            .is_some()
                        {
                            self.transport.window.record_commit(start_time, now);
                        }
                        if let Some(on_progress) = hooks.on_progress {
                            on_progress(progress);
                        }
                    }
                    SubmissionEvent::Finished(result) => break 'submission result,
                }
            }
            let is_transmit_due = submission.poll_timeout() <= now;
            if is_transmit_due && hooks.pending_file.is_some_and(is_deleted) {
                submission.withdraw_decision();
            }
            while let Some((replica_id, request)) = submission.poll_transmit(now) {
                let is_sent = channel.send_request(replica_id, &request);
                submission.handle_send_result(now, replica_id, is_sent);
            }
            let event = channel
                .receive_event(submission.poll_timeout().min(sample_time))
                .await;
            now = self.transport.read_time();
            if now >= sample_time {
                sample_time = now + LINK_SAMPLE_INTERVAL;
                if self.extends_read_deadlines
                    && let Some(time) = self.transport.poll_slow_link_time(&channel.trust_bundle)
                {
                    let time_max = start_time + self.timeout * SLOW_LINK_TIMEOUT_COUNT_MAX;
                    submission.restart_timeout(time.min(time_max));
                }
            }
            match event {
                ChannelEvent::Timeout => {
                    submission
                        .restart_timeout(self.transport.window.find_progress_time(start_time));
                    submission.handle_timeout(now)
                }
                ChannelEvent::EpochChanged => {
                    submission.handle_trust_bundle(now, Arc::clone(&channel.trust_bundle))
                }
                ChannelEvent::Connected(replica_id) => {
                    submission.handle_connection(now, replica_id)
                }
                ChannelEvent::Response(replica_id, response) => {
                    submission.handle_response(now, replica_id, *response)
                }
            }
        };
        let describe_timeout = || channel.describe_timeout(self.timeout);
        match result {
            SubmissionResult::Acknowledged(acknowledgement) => Ok(acknowledgement),
            SubmissionResult::Refused(rejection) => Err(ClientError::Rejected(rejection)),
            SubmissionResult::Pruned(sequence) => {
                Err(ClientError::DecisionPruned { digest, sequence })
            }
            SubmissionResult::NotSent => Err(ClientError::NotSent {
                digest,
                details: describe_timeout(),
            }),
            SubmissionResult::OutcomeUnknown => Err(ClientError::OutcomeUnknown {
                digest,
                details: describe_timeout(),
            }),
        }
    }
}

/// Reads the clock, and never returns a value twice: the creation time identifies a change.
pub(crate) fn allocate_creation_time() -> WallTime {
    static PREVIOUS_TIME: Mutex<WallTime> = Mutex::new(WallTime::ZERO);
    let mut previous_time = PREVIOUS_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    loop {
        let now = qlease_clock::read_wall_time();
        if mem::replace(&mut *previous_time, now) != now {
            return now;
        }
    }
}

pub(crate) fn split_into_batches(changes: &[RobotChange]) -> Vec<Vec<RobotChange>> {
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
