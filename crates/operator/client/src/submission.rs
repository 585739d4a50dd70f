//! The state machine that takes one decision to a quorum of receipts (R3). It performs no I/O and
//! reads no clock, so the client and the deterministic simulation run the same code.
//!
//! Every retry sends the same signed decision. The client never signs an entry again with a newer
//! version, so it cannot carry an admission past a removal (R5).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::{
    Acknowledgement, DecisionDigest, Query, ReceiptCollector, Rejection, Request, Response,
    SignedDecision,
};
use serde::Serialize;

use crate::read_quorum::RejectionCollector;
use crate::retry::{RESEND_INTERVAL, RetrySchedule};

/// Delay from sending a decision to probing its delivery. A healthy cluster has committed by then.
const PROBE_DELAY: Duration = Duration::from_millis(250);

/// How far a decision has come. Each step is reported once, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// The client has signed it during a submission and not yet sent it. Only a decision that corrects
    /// the IDs of a revocation has this step.
    Signed,
    /// At least one correct replica has received it and has not refused it.
    Submitted,
    /// At least one correct replica has it on disk.
    Committed,
    /// The client holds a quorum of matching receipts (R3).
    Acknowledged,
}

/// An output of a [`Submission`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmissionEvent {
    /// A correct replica knows the operator's key. From now on the driver uses a new request ID,
    /// and discards the responses and send results of the previous one.
    KeyConfirmed,
    /// The decision has advanced.
    Progress(Progress),
    /// The submission has ended. No output follows.
    Finished(SubmissionResult),
}

/// How a [`Submission`] ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmissionResult {
    /// The outcomes are final.
    Acknowledged(Acknowledgement),
    /// A quorum refused the decision for a permanent cause.
    Refused(Rejection),
    /// A correct replica says that it was committed at this sequence, and that its outcomes are pruned.
    Pruned(u64),
    /// The deadline passed before the decision was written to any connection.
    NotSent,
    /// The deadline passed after the decision was written to a connection.
    OutcomeUnknown,
}

/// The submission of one decision.
///
/// After each `handle_` call, drain [`Self::poll_event`] and then [`Self::poll_transmit`]. Answer each
/// transmit with one [`Self::handle_send_result`], and call [`Self::handle_timeout`] at the time that
/// [`Self::poll_timeout`] returns.
#[derive(Debug)]
pub struct Submission {
    request: Arc<Request>,
    digest: DecisionDigest,
    bundle: Arc<TrustBundle>,
    timeout: Duration,
    deadline: MonotonicTime,
    has_delivery_probes: bool,
    /// The number of [`Request::GetReceipt`] to each replica whose rejection may still arrive.
    inquiry_counts: BTreeMap<ReplicaId, usize>,
    is_key_confirmed: bool,
    is_sent: bool,
    is_withdrawn: bool,
    is_finished: bool,
    progress: Option<Progress>,
    stage: Stage,
    events: VecDeque<SubmissionEvent>,
}

/// The state that is valid for one request under one trust bundle.
#[derive(Debug)]
struct Stage {
    schedule: RetrySchedule,
    deliveries: BTreeMap<ReplicaId, Delivery>,
    /// The replicas that know the key or, once it is confirmed, have the decision.
    confirming_replicas: BTreeSet<ReplicaId>,
    committed_replicas: BTreeSet<ReplicaId>,
    /// The sequence at which each replica says that the decision is pruned.
    pruned_sequences: BTreeMap<ReplicaId, u64>,
    receipts: ReceiptCollector,
    rejections: RejectionCollector,
}

/// A replica accepts a decision without a response, and serves a connection in order. So if it
/// answers a later probe without having refused the decision, it has the decision.
///
/// After silence the client asks for the receipt. It repeats the decision only on a new connection or
/// after a negative response, so that retries do not add to the overload that causes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Delivery {
    Sending,
    AwaitingProbe,
    Probed,
    Sent,
}

impl Submission {
    /// Starts submitting `signed`.
    ///
    /// Unless `is_key_confirmed`, the decision is held back until a correct replica knows the key. A
    /// faulty replica could otherwise keep a refused decision and commit it after the key is added.
    /// That needs f + 1 replicas, so a revocation still reaches a cluster without a quorum.
    pub fn new(
        now: MonotonicTime,
        signed: SignedDecision,
        bundle: Arc<TrustBundle>,
        timeout: Duration,
        is_key_confirmed: bool,
    ) -> Self {
        let digest = signed.compute_digest();
        Self {
            request: Arc::new(Request::Submit(signed)),
            is_key_confirmed,
            is_sent: false,
            ..Self::from_digest(now, digest, bundle, timeout)
        }
    }

    /// Starts collecting the receipts of a decision without submitting it.
    pub fn from_digest(
        now: MonotonicTime,
        digest: DecisionDigest,
        bundle: Arc<TrustBundle>,
        timeout: Duration,
    ) -> Self {
        Self {
            request: Arc::new(Request::GetReceipt(digest)),
            digest,
            stage: Stage::new(now, digest, &bundle),
            bundle,
            timeout,
            deadline: now + timeout,
            has_delivery_probes: true,
            inquiry_counts: BTreeMap::new(),
            is_key_confirmed: true,
            is_sent: true,
            is_withdrawn: false,
            is_finished: false,
            progress: None,
            events: VecDeque::new(),
        }
    }

    /// Without probes, which cost a request to each replica, [`Progress::Submitted`] is reported only
    /// together with [`Progress::Committed`].
    #[must_use]
    pub fn with_delivery_probes(self, has_delivery_probes: bool) -> Self {
        Self {
            has_delivery_probes,
            ..self
        }
    }

    /// Stops sending the decision. A replica may have it already, so receipts are still collected.
    pub fn withdraw_decision(&mut self) {
        self.is_withdrawn = true;
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<SubmissionEvent> {
        self.events.pop_front()
    }

    /// Returns the next request to send, with its destination.
    pub fn poll_transmit(&mut self, now: MonotonicTime) -> Option<(ReplicaId, Arc<Request>)> {
        if self.is_finished {
            return None;
        }
        let replica_id = self.stage.schedule.poll_transmit(now)?;
        let deliveries = &mut self.stage.deliveries;
        let request = if !self.is_key_confirmed {
            Arc::new(Request::Query(Query::LogHead))
        } else if deliveries.get(&replica_id) == Some(&Delivery::AwaitingProbe) {
            deliveries.insert(replica_id, Delivery::Probed);
            // No replica rejects this request, so any rejection concerns the decision.
            Arc::new(Request::GetEpochChanges {
                after: qlease_core::Epoch(u32::MAX),
            })
        } else if self.is_withdrawn
            || matches!(
                deliveries.get(&replica_id),
                Some(Delivery::Probed | Delivery::Sent)
            )
        {
            *self.inquiry_counts.entry(replica_id).or_default() += 1;
            Arc::new(Request::GetReceipt(self.digest))
        } else {
            deliveries.insert(replica_id, Delivery::Sending);
            Arc::clone(&self.request)
        };
        Some((replica_id, request))
    }

    /// Returns the time of the next retry or of the deadline.
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.stage.schedule.poll_timeout(self.deadline)
    }

    /// Counts the timeout from `start_time`, if that is later than its current start. The decision was
    /// queued until then, so the silence of a replica is no reason to ask it for the receipt.
    pub fn restart_timeout(&mut self, start_time: MonotonicTime) {
        if start_time + self.timeout > self.deadline {
            self.deadline = start_time + self.timeout;
            let Stage {
                deliveries,
                schedule,
                ..
            } = &mut self.stage;
            for (&replica_id, delivery) in deliveries {
                if matches!(delivery, Delivery::Probed | Delivery::Sent) {
                    schedule.set_send_time(replica_id, start_time + RESEND_INTERVAL);
                }
            }
        }
    }

    /// Ends the submission if its deadline has passed.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if now >= self.deadline && !self.is_finished {
            self.finish_submission(if self.is_sent {
                SubmissionResult::OutcomeUnknown
            } else {
                SubmissionResult::NotSent
            });
        }
    }

    /// Records whether the last transmit to `replica_id` was written to an authenticated connection.
    pub fn handle_send_result(&mut self, now: MonotonicTime, replica_id: ReplicaId, is_sent: bool) {
        let stage = &mut self.stage;
        let mut delay = RESEND_INTERVAL;
        if is_sent
            && stage.deliveries.get(&replica_id) == Some(&Delivery::Sending)
            && matches!(*self.request, Request::Submit(_))
        {
            let mut delivery = Delivery::Sent;
            if self.has_delivery_probes && self.progress.is_none() {
                (delivery, delay) = (Delivery::AwaitingProbe, PROBE_DELAY);
            }
            stage.deliveries.insert(replica_id, delivery);
        }
        self.is_sent |= is_sent && self.is_key_confirmed && !self.is_withdrawn;
        stage.schedule.complete_send(now, replica_id, delay);
    }

    /// Records a new connection to `replica_id`, on which the request is repeated.
    pub fn handle_connection(&mut self, now: MonotonicTime, replica_id: ReplicaId) {
        self.stage.deliveries.remove(&replica_id);
        self.stage.schedule.set_send_time(replica_id, now);
    }

    /// Restarts under a newer, verified `bundle` (R11). No outstanding send result is expected.
    pub fn handle_trust_bundle(&mut self, now: MonotonicTime, bundle: Arc<TrustBundle>) {
        self.stage = Stage::new(now, self.digest, &bundle);
        self.bundle = bundle;
    }

    /// Handles a response that arrived on an authenticated connection to `replica_id`.
    pub fn handle_response(
        &mut self,
        now: MonotonicTime,
        replica_id: ReplicaId,
        response: Response,
    ) {
        if self.is_finished {
            return;
        }
        if let Response::EpochChanges(_) = response {
            if self.stage.deliveries.get(&replica_id) == Some(&Delivery::Probed) {
                self.stage.confirming_replicas.insert(replica_id);
                self.update_progress();
            }
            return;
        }
        self.stage
            .schedule
            .handle_response(now, replica_id, &response);
        if self.is_key_confirmed {
            self.handle_decision_response(now, replica_id, response);
        } else {
            self.handle_key_response(now, replica_id, response);
        }
    }

    fn handle_key_response(
        &mut self,
        now: MonotonicTime,
        replica_id: ReplicaId,
        response: Response,
    ) {
        match response {
            Response::Answer(_) | Response::Rejected(Rejection::RemovedOperator(_)) => {
                self.stage.confirming_replicas.insert(replica_id);
                if self.stage.confirming_replicas.len() > self.bundle.get_fault_count_max() {
                    self.is_key_confirmed = true;
                    self.stage = Stage::new(now, self.digest, &self.bundle);
                    self.events.push_back(SubmissionEvent::KeyConfirmed);
                }
            }
            Response::Rejected(rejection) => self.add_rejection(replica_id, rejection),
            _ => {}
        }
    }

    fn handle_decision_response(
        &mut self,
        now: MonotonicTime,
        replica_id: ReplicaId,
        response: Response,
    ) {
        let delivery = self.stage.deliveries.remove(&replica_id);
        if matches!(response, Response::Committed(_) | Response::Receipt(_)) {
            self.stage.confirming_replicas.insert(replica_id);
            self.stage.committed_replicas.insert(replica_id);
            self.update_progress();
            if delivery.is_some_and(|delivery| delivery != Delivery::Sending) {
                self.stage.deliveries.insert(replica_id, Delivery::Sent);
            }
            if delivery == Some(Delivery::AwaitingProbe) {
                self.stage
                    .schedule
                    .set_send_time(replica_id, now + RESEND_INTERVAL);
            }
        }
        match response {
            Response::Receipt(receipt) => {
                match self.stage.receipts.add_receipt(receipt, &self.bundle) {
                    Ok(Some(acknowledgement)) => {
                        self.report_progress(Progress::Acknowledged);
                        self.finish_submission(SubmissionResult::Acknowledged(acknowledgement));
                    }
                    Ok(None) => {}
                    Err(error) => {
                        tracing::debug!(replica = %replica_id, %error, "receipt not accepted")
                    }
                }
            }
            Response::Pruned(sequence) => {
                let sequences = &mut self.stage.pruned_sequences;
                sequences.insert(replica_id, sequence);
                let matching = sequences.values().filter(|other| **other == sequence);
                if matching.count() > self.bundle.get_fault_count_max() {
                    self.finish_submission(SubmissionResult::Pruned(sequence));
                }
            }
            // R3: a removed operator is refused every receipt, even that of an applied decision.
            Response::Rejected(rejection) => match self.inquiry_counts.get_mut(&replica_id) {
                Some(count @ 1..) => *count -= 1,
                _ => self.add_final_rejection(replica_id, rejection),
            },
            _ => {}
        }
    }

    fn add_final_rejection(&mut self, replica_id: ReplicaId, rejection: Rejection) {
        match &*self.request {
            Request::Submit(signed) if !rejection.is_final(signed) => {}
            _ => self.add_rejection(replica_id, rejection),
        }
    }

    fn add_rejection(&mut self, replica_id: ReplicaId, rejection: Rejection) {
        if let Err(rejection) =
            self.stage
                .rejections
                .add_rejection(replica_id, rejection, &self.bundle)
        {
            self.finish_submission(SubmissionResult::Refused(rejection));
        }
    }

    fn update_progress(&mut self) {
        let fault_count_max = self.bundle.get_fault_count_max();
        if self.stage.committed_replicas.len() > fault_count_max {
            self.report_progress(Progress::Committed);
        } else if self.stage.confirming_replicas.len() > fault_count_max {
            self.report_progress(Progress::Submitted);
        }
    }

    fn report_progress(&mut self, progress: Progress) {
        for step in [
            Progress::Submitted,
            Progress::Committed,
            Progress::Acknowledged,
        ] {
            if self.progress < Some(step) && step <= progress {
                self.progress = Some(step);
                self.events.push_back(SubmissionEvent::Progress(step));
            }
        }
    }

    fn finish_submission(&mut self, result: SubmissionResult) {
        self.is_finished = true;
        self.events.push_back(SubmissionEvent::Finished(result));
    }
}

impl Stage {
    fn new(now: MonotonicTime, digest: DecisionDigest, bundle: &TrustBundle) -> Self {
        Self {
            schedule: RetrySchedule::new(now, bundle.iter_replica_ids()),
            deliveries: BTreeMap::new(),
            confirming_replicas: BTreeSet::new(),
            committed_replicas: BTreeSet::new(),
            pruned_sequences: BTreeMap::new(),
            receipts: ReceiptCollector::new(digest),
            rejections: RejectionCollector::default(),
        }
    }
}
