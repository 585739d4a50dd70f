//! The operator's client in virtual time. It sends each request to every replica until a quorum
//! has answered.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qlease_core::{RobotId, SigningKey, TrustBundle, codec};
use qlease_registry::{
    ClientRequest, ClientResponse, Command, Decision, Outcome, Query, QueryResult,
    ReceiptCollector, Request, Response, RobotRecord, SignedDecision,
};

use super::network::{Endpoint, Network};
use crate::time::{RunClock, RunTime};

/// Longer than a healthy acknowledgement takes.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

type Records = Vec<Option<RobotRecord>>;

/// What a quorum of replicas answered.
pub(super) enum Answer {
    Outcomes(Vec<Outcome>),
    Records(Records),
}

enum Collector {
    Receipts(ReceiptCollector),
    Records(BTreeMap<Endpoint, Records>),
}

struct PendingRequest {
    frame: Bytes,
    send_at: RunTime,
    collector: Collector,
}

pub(super) struct VirtualClient {
    key: SigningKey,
    bundle: TrustBundle,
    /// The latest ID of a request or decision.
    sequence: u64,
    pending: BTreeMap<u64, PendingRequest>,
    /// By request ID.
    pub(super) answers: BTreeMap<u64, Answer>,
}

impl VirtualClient {
    pub(super) fn new(key: SigningKey, bundle: TrustBundle) -> Self {
        Self {
            key,
            bundle,
            sequence: 0,
            pending: BTreeMap::new(),
            answers: BTreeMap::new(),
        }
    }

    pub(super) fn sign_decision(
        &mut self,
        now: RunTime,
        command: Command,
        reason: &str,
    ) -> SignedDecision {
        self.sequence += 1;
        let decision = Decision {
            cluster_id: self.bundle.cluster,
            request_id: u128::from(self.sequence).to_le_bytes(),
            created_at: RunClock::new_virtual(now).to_wall_time(now),
            author: self.key.get_public_key().compute_fingerprint(),
            reason: reason.into(),
            command,
        };
        decision.sign(&self.key)
    }

    /// Returns the request's ID.
    pub(super) fn submit_decision(&mut self, decision: SignedDecision) -> u64 {
        let collector = Collector::Receipts(ReceiptCollector::new(decision.compute_digest()));
        self.queue_request(Request::Submit(decision), collector)
    }

    /// Returns the request's ID.
    pub(super) fn query_robots(&mut self, robot_ids: Vec<RobotId>) -> u64 {
        self.queue_request(
            Request::Query(Query::Robots(robot_ids)),
            Collector::Records(BTreeMap::new()),
        )
    }

    pub(super) fn send_requests(&mut self, now: RunTime, network: &mut Network) {
        for request in self
            .pending
            .values_mut()
            .filter(|request| request.send_at <= now)
        {
            request.send_at = now + RETRY_INTERVAL;
            for replica in self.bundle.iter_replica_ids() {
                network.send_frame(
                    now,
                    Endpoint::Operator,
                    Endpoint::Replica(replica.0),
                    request.frame.clone(),
                );
            }
        }
    }

    pub(super) fn handle_frame(&mut self, sender: Endpoint, frame: &[u8]) {
        let responses = codec::decode(frame, frame.len()).into_iter();
        for ClientResponse { id, response } in responses.flat_map(ClientResponse::split_batch) {
            if let Some(answer) = self.collect_response(sender, id, response) {
                self.pending.remove(&id);
                self.answers.insert(id, answer);
            }
        }
    }

    fn collect_response(
        &mut self,
        sender: Endpoint,
        id: u64,
        response: Response,
    ) -> Option<Answer> {
        match (&mut self.pending.get_mut(&id)?.collector, response) {
            (Collector::Receipts(receipts), Response::Receipt(receipt)) => {
                let acknowledgement = receipts.add_receipt(receipt, &self.bundle).ok()??;
                Some(Answer::Outcomes(acknowledgement.record.outcomes))
            }
            (Collector::Records(answers), Response::Answer(answer)) => {
                let QueryResult::Robots(records) = answer.result else {
                    return None;
                };
                answers.insert(sender, records.clone());
                let match_count = answers.values().filter(|other| **other == records).count();
                (match_count >= self.bundle.get_quorum_size()).then_some(Answer::Records(records))
            }
            _ => None,
        }
    }

    fn queue_request(&mut self, request: Request, collector: Collector) -> u64 {
        self.sequence += 1;
        let id = ClientRequest::BATCHED_ID_MIN + self.sequence;
        let frame = codec::encode(&ClientRequest { id, request }).into();
        self.pending.insert(
            id,
            PendingRequest {
                frame,
                send_at: RunTime::MIN,
                collector,
            },
        );
        id
    }
}
