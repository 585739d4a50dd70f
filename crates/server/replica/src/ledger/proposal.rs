//! Builds payloads, and detects proposers that censor (R8), or pad or misdate (R13) their blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_consensus::{Application, PayloadVerdict};
use qlease_core::{Height, MonotonicTime, ReplicaId, WallTime, codec};
use qlease_registry::{
    DecisionDigest, KeyRegistration, Registry, RulesVersion, SignedDecision, find_stored_decision,
};

use super::block_space::{Demand, Priority};
use super::mempool::{Mempool, PendingDecision};
use super::peers::{Peers, PendingNonce};
use super::records::RegistryRecords;
use crate::ReplicaError;
use crate::cluster_clock::{BLOCK_TIME_TOLERANCE, is_timely};
use crate::message::{PAYLOAD_CONTENT_SIZE_MAX, Payload, V2_PAYLOAD_DECISION_COUNT_MAX};
use crate::storage::Storage;

/// A correct proposer knows an entry that has been pending here for this long: its source sends it
/// to all replicas, and otherwise a heartbeat announces the decision and the proposer fetches it.
const OVERDUE_AGE: Duration = Duration::from_millis(600);

/// Nobody forwards a replica's nonce or key registration, so a Byzantine replica can withhold its own
/// from correct proposers to have them replaced. A voter therefore objects on behalf of one replica
/// only for this long, which covers two proposals, in each [`OBJECTION_INTERVAL`].
const OBJECTION_DURATION: Duration = Duration::from_secs(1);
const OBJECTION_INTERVAL: Duration = Duration::from_secs(8);

/// How long a bulk decision yields to revocations, so that a flood of those cannot starve it.
const BULK_EXCLUSION_MAX: Duration = Duration::from_secs(15);

/// The mempool as consensus sees it during one step.
pub(super) struct PayloadSource<'a> {
    pub(super) now: MonotonicTime,
    pub(super) cluster_time: WallTime,
    /// No entry counts as pending from before this time.
    pub(super) resumed_at: MonotonicTime,
    /// The length of the pause that ended at `resumed_at`.
    pub(super) pause_duration: Duration,
    /// The height being decided.
    pub(super) height: Height,
    /// Whether the last block is too recent for this replica to start the next.
    pub(super) is_paced: bool,
    /// Whether enough time has passed since the last block for a round to have failed.
    pub(super) is_delayed: bool,
    /// When a slow replica has finished the last block.
    pub(super) peers_ready_at: MonotonicTime,
    pub(super) mempool: &'a Mempool,
    pub(super) peers: &'a Peers,
    pub(super) nonces: Vec<PendingNonce>,
    /// When the last [`OBJECTION_DURATION`] of each replica began.
    pub(super) objection_times: &'a mut BTreeMap<ReplicaId, MonotonicTime>,
    pub(super) registry: &'a Registry,
    pub(super) storage: &'a dyn Storage,
    /// A storage failure during [`Application::check_payload`], which cannot return it.
    pub(super) failure: Option<ReplicaError>,
}

impl Application for PayloadSource<'_> {
    fn has_pending_work(&self) -> bool {
        let replica_entry_count = self.mempool.key_registrations.len() + self.nonces.len();
        !self.is_paced && (replica_entry_count > 0 || self.iter_candidates().next().is_some())
    }

    fn estimate_commit_spread(&self) -> Duration {
        self.peers_ready_at.saturating_duration_since(self.now)
    }

    fn is_replica_unreachable(&self, replica_id: ReplicaId) -> bool {
        self.peers
            .has_timed_out(replica_id, self.resumed_at, self.now)
    }

    fn build_payload(&mut self) -> Vec<u8> {
        // A client can make this prediction fail, so it applies only to the first round.
        let streaming = self.mempool.iter_streaming_decisions(self.now);
        let candidates = self
            .iter_candidates()
            .chain(streaming.filter(|_| !self.is_delayed));
        codec::encode(&Payload {
            decisions: self.mempool.select_decisions(self.height, candidates),
            key_registrations: self
                .mempool
                .key_registrations
                .values()
                .map(|pending| pending.registration.clone())
                .collect(),
            nonces: self.nonces.iter().map(|pending| pending.nonce).collect(),
            clock_reading: self.requires_time().then_some(self.cluster_time),
        })
    }

    fn check_payload(&mut self, payload: &[u8], round: u32) -> PayloadVerdict {
        // Applying a block skips invalid decisions, so a payload is safe if all replicas decode it.
        let is_permitted = |signed| self.registry.is_permitted_in_block(signed);
        let payload = Payload::decode(payload).filter(|decoded| {
            self.registry.get_rules_version() >= RulesVersion::V3
                || (payload.len() <= PAYLOAD_CONTENT_SIZE_MAX
                    && decoded.decisions.len() <= V2_PAYLOAD_DECISION_COUNT_MAX)
        });
        let Some(payload) = payload
            .as_ref()
            .filter(|payload| payload.clock_reading.is_some() == self.requires_time())
            .filter(|payload| payload.decisions.iter().all(is_permitted))
        else {
            return PayloadVerdict::Invalid;
        };
        self.check_entries(payload, round).unwrap_or_else(|error| {
            self.failure = Some(error);
            PayloadVerdict::Invalid
        })
    }
}

impl PayloadSource<'_> {
    fn requires_time(&self) -> bool {
        self.registry.get_rules_version() >= RulesVersion::V5
    }

    /// R13: a proposal that has waited in a socket during a pause is also judged as of the pause's start.
    fn is_block_timely(&self, block_time: WallTime, round: u32) -> bool {
        let fault_count = self.registry.get_trust_bundle().get_fault_count_max();
        let late_round_count = round.saturating_sub(fault_count as u32);
        let has_just_resumed = self.now < self.resumed_at + BLOCK_TIME_TOLERANCE;
        is_timely(block_time, self.cluster_time, late_round_count)
            || has_just_resumed && is_timely(block_time, self.cluster_time - self.pause_duration, 0)
    }

    fn check_entries(
        &mut self,
        payload: &Payload,
        round: u32,
    ) -> Result<PayloadVerdict, ReplicaError> {
        // Before rules version 4, a replica of an earlier release may lock a padded block, which the
        // others must then be able to commit.
        if self.registry.get_rules_version() >= RulesVersion::V4 && self.detect_padding(payload)? {
            Ok(PayloadVerdict::Invalid)
        } else if payload
            .clock_reading
            .is_some_and(|time| !self.is_block_timely(time, round))
        {
            Ok(PayloadVerdict::Untimely)
        } else if self.detect_omitted_decision(payload)?
            || self.detect_omitted_replica_entry(payload)
        {
            Ok(PayloadVerdict::OmitsOverdueWork)
        } else {
            Ok(PayloadVerdict::Valid)
        }
    }

    /// Returns whether `payload` repeats an entry, or has one that the state before the block refuses
    /// or has applied. A correct proposer drops those after each block, in
    /// [`Mempool::revalidate_entries`] and [`Mempool::remove_decision`].
    fn detect_padding(&self, payload: &Payload) -> Result<bool, ReplicaError> {
        let records = RegistryRecords::new(self.storage.open_view()?);
        let mut digests = BTreeSet::new();
        for signed in &payload.decisions {
            let digest = signed.compute_digest();
            if !digests.insert(digest) || !self.is_applicable(signed, &digest, &records)? {
                return Ok(true);
            }
        }
        let mut replica_ids = BTreeSet::new();
        Ok(!payload.key_registrations.iter().all(|registration| {
            replica_ids.insert(registration.replica_id) && self.is_registration_valid(registration)
        }))
    }

    /// Iterates over the decisions that a proposal can contain. Byzantine peers may have announced
    /// bulk decisions that they do not hold, so after a failed round those yield to revocations.
    fn iter_candidates(&self) -> impl Iterator<Item = &PendingDecision> {
        let excludes_bulk = self.is_delayed
            && self
                .mempool
                .iter_decisions()
                .any(|pending| pending.demand.queue.priority == Priority::RemovesTrust);
        self.mempool.iter_decisions().filter(move |pending| {
            pending.available_at.is_some_and(|time| {
                !(excludes_bulk && pending.demand.is_bulk() && self.now < time + BULK_EXCLUSION_MAX)
            })
        })
    }

    /// Returns whether `payload` leaves out an overdue decision whose author is entitled to the room.
    /// Only decisions that will apply count, so padding and corrupted copies excuse nothing.
    fn detect_omitted_decision(&self, payload: &Payload) -> Result<bool, ReplicaError> {
        let decisions = self.iter_candidates();
        let mut omitted = BTreeMap::from_iter(
            decisions
                .filter(|pending| {
                    pending
                        .available_at
                        .is_some_and(|time| self.is_overdue(time))
                })
                .map(|pending| (pending.decision.get_digest(), pending.demand)),
        );
        if omitted.is_empty() {
            return Ok(false);
        }
        let records = RegistryRecords::new(self.storage.open_view()?);
        let mut included = BTreeMap::new();
        for signed in &payload.decisions {
            let digest = signed.compute_digest();
            if !included.contains_key(&digest) && self.is_applicable(signed, &digest, &records)? {
                included.insert(
                    digest,
                    Demand::from_decision(signed, self.registry.get_rules_version()),
                );
                omitted.remove(&digest);
            }
            if omitted.is_empty() {
                return Ok(false);
            }
        }
        let (space, usage) = (&self.mempool.block_space, included.into_values().collect());
        Ok(omitted
            .into_values()
            .any(|demand| !space.is_omission_justified(self.height, &usage, demand)))
    }

    /// Returns whether to object that `payload` lacks an overdue nonce or key registration (R6, R11).
    fn detect_omitted_replica_entry(&mut self, payload: &Payload) -> bool {
        let nonces = self.nonces.iter().filter(|pending| {
            self.is_overdue(pending.requested_at) && !payload.nonces.contains(&pending.nonce)
        });
        let registrations = self
            .mempool
            .key_registrations
            .iter()
            .filter(|(id, pending)| {
                // A replica that restarts signs its registration again, so the proposer's copy may differ.
                self.is_overdue(pending.received_at)
                    && !payload.key_registrations.iter().any(|included| {
                        included.replica_id == **id && self.is_registration_valid(included)
                    })
            });
        let replica_ids = nonces
            .map(|pending| pending.replica_id)
            .chain(registrations.map(|(id, _)| *id));
        Vec::from_iter(replica_ids).into_iter().any(|id| {
            let start_time = self.objection_times.entry(id).or_insert(self.now);
            if self.now >= *start_time + OBJECTION_INTERVAL {
                *start_time = self.now;
            }
            self.now < *start_time + OBJECTION_DURATION
        })
    }

    fn is_overdue(&self, received_at: MonotonicTime) -> bool {
        received_at.max(self.resumed_at) + OVERDUE_AGE <= self.now
    }

    fn is_registration_valid(&self, registration: &KeyRegistration) -> bool {
        let pending = self.mempool.key_registrations.get(&registration.replica_id);
        pending.is_some_and(|pending| pending.registration == *registration)
            || self.registry.verify_key_registration(registration).is_ok()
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
            .is_some_and(|pending| pending.decision.get_signed() == signed)
        {
            return Ok(true);
        }
        Ok(find_stored_decision(records, digest)?.is_none()
            && self.registry.verify_decision(signed.clone(), None).is_ok())
    }
}
