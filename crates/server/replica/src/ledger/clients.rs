//! Requests of operator clients.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::{Digest, MonotonicTime};
use qlease_registry::{
    DecisionDigest, DecisionRecord, PeerStatus, Query, Rejection, ReplicaStatus, Request, Response,
    SignedDecision, find_decision_record,
};

use super::Ledger;
use super::records::RegistryRecords;
use super::recovery::Stage;
use crate::ReplicaError;
use crate::event::{LedgerEvent, Requester};

/// The shortest time between two receipts for operators who have been removed.
const REMOVED_AUTHOR_INTERVAL: Duration = Duration::from_millis(100);

impl Ledger {
    pub(super) fn handle_client_request(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        request: Request,
    ) -> Result<(), ReplicaError> {
        let caller = requester.client.key_hash;
        let caller_rejection = self
            .log
            .as_ref()
            .and_then(|log| log.state.registry.require_operator(&caller).err());
        let response = match request {
            Request::GetEpochChanges { after } => {
                let response = Response::EpochChanges(self.epochs.list_changes(after));
                self.events
                    .push_back(LedgerEvent::Forward(requester.create_response(response)));
                None
            }
            Request::GetOperatorKeys if self.has_gateway_access(&caller) => {
                Some(Response::OperatorKeys(self.list_operator_keys()))
            }
            Request::Submit(signed)
                if caller_rejection.is_some() && signed.decision.author == caller =>
            {
                self.follow_removed_author(
                    now,
                    requester,
                    &signed.compute_digest(),
                    caller_rejection,
                )?
            }
            // R3: a rejection would say that the decision changed nothing, but it may have applied,
            // and may even be the one that removed the caller.
            Request::Submit(_) if caller_rejection.is_some() => {
                caller_rejection.map(|rejection| Response::Unavailable(rejection.to_string()))
            }
            // Faulty replicas know every decision, and must not be able to order receipts for them.
            _ if caller_rejection.is_some() => caller_rejection.map(Response::Rejected),
            Request::Submit(signed) => self.submit_decision(now, requester, signed)?,
            Request::GetReceipt(digest) => {
                (!self.follow_decision(requester, &digest)?).then_some(Response::UnknownDecision)
            }
            Request::GetOperatorKeys => Some(Response::OperatorKeys(self.list_operator_keys())),
            Request::GetSubscriptions => Some(Response::Subscriptions(self.list_subscriptions())),
            Request::GetStatus => {
                self.events.push_back(LedgerEvent::StatusRequested(
                    requester,
                    Box::new(self.create_status(now)),
                ));
                None
            }
            Request::Query(query) => Some(self.answer_query(requester, &query)?),
        };
        if let Some(response) = response {
            self.send_response_if_active(requester, response);
        }
        Ok(())
    }

    /// Sends a response that depends on the current state, unless that state may be stale (R6).
    pub(super) fn send_response_if_active(&mut self, requester: Requester, response: Response) {
        let response = self
            .find_inactivity()
            .map_or(response, |reason| Response::Unavailable(reason.to_string()));
        self.outbox
            .push_transmit(requester.create_response(response));
    }

    /// Reports a durable decision, and has the attester send its receipt after the delay (R2).
    pub(super) fn report_decision(&mut self, requester: Requester, record: Arc<DecisionRecord>) {
        self.outbox.push_transmit(
            requester.create_response(Response::Committed(DecisionRecord::clone(&record))),
        );
        self.events
            .push_back(LedgerEvent::ReceiptRequested(requester, record));
    }

    /// Returns a value that increases when the operators change, or `None` without state.
    pub(crate) fn get_configuration_version(&self) -> Option<u64> {
        Some(
            self.log
                .as_ref()?
                .state
                .registry
                .get_configuration()
                .version,
        )
    }

    /// Returns the fingerprints of the operators' keys.
    pub(crate) fn list_operator_keys(&self) -> BTreeSet<Digest> {
        self.log
            .iter()
            .flat_map(|log| log.state.registry.get_configuration().operators.keys())
            .copied()
            .collect()
    }

    pub(crate) fn create_status(&self, now: MonotonicTime) -> ReplicaStatus {
        let peers = self.list_peer_ids().map(|replica_id| {
            let heartbeat = self
                .peers
                .iter_connected(now)
                .find(|(id, _)| *id == replica_id);
            let height = heartbeat.map(|(_, heartbeat)| heartbeat.height);
            PeerStatus {
                replica_id,
                is_connected: height.is_some(),
                height,
                ..PeerStatus::default()
            }
        });
        let log = self.log.as_ref();
        ReplicaStatus {
            epoch: log.map_or(self.options.trust_bundle.epoch, |log| {
                log.state.registry.get_trust_bundle().epoch
            }),
            height: self.get_height(),
            is_recovering: log.is_none() || self.recovery.get_stage() != Stage::Recovered,
            attestation_stop_reason: self.find_inactivity().map(|reason| reason.to_string()),
            proposer: log.map(|log| log.voter.consensus.get_proposer()),
            pending_decision_count: self.mempool.iter_decisions().len() as u32,
            peers: peers.collect(),
            evidence: self.evidence.list_entries(),
            ..ReplicaStatus::default()
        }
    }

    fn submit_decision(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        signed: SignedDecision,
    ) -> Result<Option<Response>, ReplicaError> {
        let digest = signed.compute_digest();
        if self.follow_decision(requester, &digest)? {
            return Ok(None);
        }
        let Some(log) = &self.log else {
            return Ok(Some(create_stateless_response()));
        };
        if let Err(cause) = self.check_activation(now, &signed) {
            return Ok(Some(Response::Unavailable(cause)));
        }
        let is_added = match self.mempool.add_decision(now, &log.state.registry, signed) {
            Ok(has_room) => has_room && self.mempool.add_requester(&digest, requester),
            Err(rejection) => return Ok(Some(Response::Rejected(rejection))),
        };
        Ok((!is_added).then(|| Response::Unavailable("too many decisions are pending".into())))
    }

    /// An operator who has been removed may still learn the outcome of their own decisions.
    fn follow_removed_author(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        digest: &DecisionDigest,
        rejection: Option<Rejection>,
    ) -> Result<Option<Response>, ReplicaError> {
        if now < self.next_removed_author_at {
            return Ok(Some(Response::Unavailable(
                "too many requests by removed operators".into(),
            )));
        }
        if !self.follow_decision(requester, digest)? {
            return Ok(rejection.map(Response::Rejected));
        }
        self.next_removed_author_at = now + REMOVED_AUTHOR_INTERVAL;
        Ok(None)
    }

    /// Arranges the responses for a pending or applied decision, or returns false if it is neither.
    fn follow_decision(
        &mut self,
        requester: Requester,
        digest: &DecisionDigest,
    ) -> Result<bool, ReplicaError> {
        if self.log.is_none() {
            return Ok(false);
        }
        if self.mempool.add_requester(digest, requester) {
            return Ok(true);
        }
        let Some(record) =
            find_decision_record(&RegistryRecords::new(self.storage.open_view()?), digest)?
        else {
            return Ok(false);
        };
        self.report_decision(requester, Arc::new(record));
        Ok(true)
    }

    fn answer_query(&self, requester: Requester, query: &Query) -> Result<Response, ReplicaError> {
        let Some(log) = &self.log else {
            return Ok(create_stateless_response());
        };
        let records = RegistryRecords::new(self.storage.open_view()?);
        Ok(log
            .state
            .registry
            .answer_query(&requester.client.key_hash, query, &records)?)
    }
}

fn create_stateless_response() -> Response {
    Response::Unavailable(super::activity::Inactivity::NoState.to_string())
}
