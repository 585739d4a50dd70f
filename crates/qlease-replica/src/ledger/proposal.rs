//! Builds payloads, and detects proposers that censor (R8).

use std::collections::BTreeSet;
use std::time::Duration;

use qlease_consensus::{Application, PayloadVerdict};
use qlease_core::{MonotonicTime, codec};
use qlease_registry::{DecisionDigest, Registry, SignedDecision, find_decision_record};

use super::mempool::{Mempool, PendingDecision, Priority, compute_weight};
use super::records::RegistryRecords;
use crate::ReplicaError;
use crate::message::{Nonce, PAYLOAD_SIZE_MAX, Payload};
use crate::storage::Storage;

/// The weight of the decisions in one payload. The remainder fits every replica's key registration.
const DECISION_WEIGHT_MAX: usize = PAYLOAD_SIZE_MAX - (128 << 10);

/// A correct proposer knows a decision that has been pending here for this long: clients send to
/// all replicas, and otherwise a heartbeat announces it and the proposer fetches it.
const OVERDUE_AGE: Duration = Duration::from_millis(600);

/// The mempool as consensus sees it during one step.
pub(super) struct PayloadSource<'a> {
    pub(super) now: MonotonicTime,
    /// Whether the last block is too recent for this replica to start the next.
    pub(super) is_paced: bool,
    pub(super) mempool: &'a Mempool,
    pub(super) nonces: Vec<Nonce>,
    pub(super) registry: &'a Registry,
    pub(super) storage: &'a dyn Storage,
    /// A storage failure during [`Application::check_payload`], which cannot return it.
    pub(super) failure: Option<ReplicaError>,
}

impl Application for PayloadSource<'_> {
    fn has_pending_work(&self) -> bool {
        let entry_count = self.mempool.iter_decisions().len()
            + self.mempool.key_registrations.len()
            + self.nonces.len();
        entry_count > 0 && !self.is_paced
    }

    fn build_payload(&mut self) -> Vec<u8> {
        codec::encode(&Payload {
            decisions: select_decisions(self.mempool.iter_decisions()),
            key_registrations: self.mempool.key_registrations.values().cloned().collect(),
            nonces: self.nonces.clone(),
        })
    }

    fn check_payload(&mut self, payload: &[u8]) -> PayloadVerdict {
        // Applying a block skips invalid decisions, so a payload is safe if all replicas decode it.
        let is_permitted = |signed| self.registry.is_permitted_in_block(signed);
        let payload = Payload::decode(payload);
        let Some(payload) = payload
            .as_ref()
            .filter(|payload| payload.decisions.iter().all(is_permitted))
        else {
            return PayloadVerdict::Invalid;
        };
        match self.detect_censorship(payload) {
            Ok(false) => PayloadVerdict::Valid,
            Ok(true) => PayloadVerdict::OmitsOverdueWork,
            Err(error) => {
                self.failure = Some(error);
                PayloadVerdict::Invalid
            }
        }
    }
}

impl PayloadSource<'_> {
    /// Returns whether `payload` leaves out an overdue decision for which it has room. Only
    /// decisions that will apply count, so padding and corrupted copies excuse nothing.
    fn detect_censorship(&self, payload: &Payload) -> Result<bool, ReplicaError> {
        let mut overdue = self
            .mempool
            .iter_decisions()
            .filter(|pending| pending.received_at + OVERDUE_AGE <= self.now)
            .peekable();
        if overdue.peek().is_none() {
            return Ok(false);
        }
        let records = RegistryRecords::new(self.storage.open_view()?);
        let mut included = BTreeSet::new();
        let mut class_weights = [0; 2];
        for signed in &payload.decisions {
            let digest = signed.compute_digest();
            if self.is_applicable(signed, &digest, &records)? && included.insert(digest) {
                class_weights[Priority::from_decision(signed) as usize] += compute_weight(signed);
            }
        }
        // A correct proposer skips a decision only if it does not fit beside those of its own and
        // higher priority, in whatever order they reached the proposer.
        Ok(overdue.any(|pending| {
            let used_weight: usize = class_weights[..=pending.priority as usize].iter().sum();
            used_weight + pending.weight <= DECISION_WEIGHT_MAX
                && !included.contains(&pending.decision.digest())
        }))
    }

    fn is_applicable(
        &self,
        signed: &SignedDecision,
        digest: &DecisionDigest,
        records: &RegistryRecords,
    ) -> Result<bool, ReplicaError> {
        if self
            .mempool
            .get_decision(digest)
            .is_some_and(|pending| pending.decision.signed() == signed)
        {
            return Ok(true);
        }
        Ok(find_decision_record(records, digest)?.is_none()
            && self.registry.verify_decision(signed.clone()).is_ok())
    }
}

/// Copies, in order, each of `candidates` that still fits into one payload.
pub(super) fn select_decisions<'a>(
    candidates: impl Iterator<Item = &'a PendingDecision>,
) -> Vec<SignedDecision> {
    let mut free_weight = DECISION_WEIGHT_MAX;
    let selected = candidates.filter_map(|pending| {
        free_weight = free_weight.checked_sub(pending.weight)?;
        Some(pending.decision.signed().clone())
    });
    selected.collect()
}
