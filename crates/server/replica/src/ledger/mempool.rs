//! Verified decisions and key registrations that wait for a block (R8).

mod backlog;
mod holders;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use qlease_core::{Digest, GrantIndex, Height, MonotonicTime, ReplicaId, SiteId, SiteVersion};
use qlease_registry::{
    BACKLOG_SIZE_MAX, DECISION_SIZE_MAX, DecisionDigest, DecisionRecord, KeyRegistration, Outcome,
    RefusedDecision, Registry, Rejection, SignedDecision, VerifiedDecision, VerifiedSignatures,
};

use self::backlog::{BacklogEntry, BacklogWindow};
use self::holders::{EarlyNames, PeerProgress};
use super::block_space::{BlockSpace, Demand, Priority, QueueId};
use super::deadlines::DeadlineTracker;
use crate::event::{CommittedVersion, Requester};

/// The total size of each [`Priority`]. The limits are separate, so bulk enrolment cannot keep a
/// revocation out. One author gets half of what is free, which fits a client's window, so a
/// compromised key cannot keep out other operators, or its own removal.
const CLASS_SIZE_MAX: usize = 2 * (BACKLOG_SIZE_MAX + DECISION_SIZE_MAX);

/// Further room for decisions from peers, so that full mempools still come to hold the same ones.
const FORWARDING_RESERVE: usize = 8 << 20;

/// Where a decision comes from.
pub(super) enum Source {
    /// With the signatures that the network thread has verified.
    Client(Option<VerifiedSignatures>),
    Replica,
}

/// Requests remembered per decision. Beyond it the oldest is forgotten, and its client retries.
const REQUESTER_COUNT_MAX: usize = 16;

#[derive(Debug)]
pub(super) struct PendingDecision {
    pub(super) decision: VerifiedDecision,
    pub(super) demand: Demand,
    pub(super) received_at: MonotonicTime,
    /// Since when a proposal can contain the decision. `None` while it awaits a quorum of holders.
    pub(super) available_at: Option<MonotonicTime>,
    /// Bit i is set if replica i has reported the decision.
    holder_bits: u32,
    quorum_size: usize,
    /// The name in reports: the hash if a client sent the decision, and otherwise the digest.
    name: Digest,
    arrival_index: u64,
    backlog_entry: BacklogEntry,
    requesters: VecDeque<Requester>,
}

#[derive(Debug)]
pub(super) struct PendingRegistration {
    pub(super) registration: KeyRegistration,
    /// Since when some registration of the replica has been pending.
    pub(super) received_at: MonotonicTime,
}

#[derive(Debug, Default)]
struct Queue {
    arrival_indexes: BTreeSet<u64>,
    peer_progress: BTreeMap<ReplicaId, PeerProgress>,
    /// When a decision last became available for proposals.
    released_at: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct Mempool {
    /// By arrival index.
    decisions: BTreeMap<u64, PendingDecision>,
    /// By each decision's digest and by its hash.
    arrival_indexes: HashMap<Digest, u64>,
    early_names: BTreeMap<ReplicaId, EarlyNames>,
    /// Outlives the queues, because a block can empty one in the middle of a burst. Only operators
    /// get an entry.
    backlogs: BTreeMap<QueueId, BacklogWindow>,
    /// No queue is empty.
    queues: BTreeMap<QueueId, Queue>,
    arrival_count: u64,
    bulk_arrival_count: u64,
    /// The configuration version for which all decisions were last authorized.
    configuration_version: u64,
    /// Indexed by [`Priority`].
    class_sizes: [usize; 2],
    pub(super) key_registrations: BTreeMap<ReplicaId, PendingRegistration>,
    pub(super) block_space: BlockSpace,
    deadlines: DeadlineTracker,
    /// R12: the grants that new decisions revoke, each with its site's version.
    pub(super) unannounced_revocations: Vec<(SiteId, SiteVersion, GrantIndex)>,
    /// Judges the ends of operators' keys.
    clock: crate::cluster_clock::ClusterClock,
}

impl Mempool {
    pub(super) fn new(clock: crate::cluster_clock::ClusterClock) -> Self {
        Self {
            clock,
            ..Self::default()
        }
    }

    /// Verifies and adds `signed`, unless it is pending. Returns false, without verifying a
    /// signature, if its author has no room left.
    pub(super) fn add_decision(
        &mut self,
        now: MonotonicTime,
        registry: &Registry,
        signed: SignedDecision,
        source: Source,
    ) -> Result<bool, Rejection> {
        let rules_version = registry.get_rules_version();
        let demand = Demand::from_decision(&signed, rules_version);
        let is_from_replica = matches!(source, Source::Replica);
        let (size_max, verified) = match source {
            Source::Client(verified) => (CLASS_SIZE_MAX, verified),
            Source::Replica => (CLASS_SIZE_MAX + FORWARDING_RESERVE, None),
        };
        let class_size = &mut self.class_sizes[demand.queue.priority as usize];
        let queue_size = self
            .backlogs
            .get(&demand.queue)
            .map_or(0, BacklogWindow::get_size);
        if *class_size + queue_size + demand.size > size_max {
            return Ok(false);
        }
        registry.check_signer_ends(&signed, self.clock.get_time(now))?;
        let decision = registry.verify_decision(signed, verified)?;
        let digest = decision.get_digest();
        if self.arrival_indexes.contains_key(&digest) {
            return Ok(true);
        }
        *class_size += demand.size;
        self.arrival_count += 1;
        self.bulk_arrival_count += u64::from(demand.is_bulk());
        let queue = self.queues.entry(demand.queue).or_default();
        queue.arrival_indexes.insert(self.arrival_count);
        let backlog = self.backlogs.entry(demand.queue).or_default();
        if demand.queue.priority == Priority::RemovesTrust {
            self.deadlines.add_decision(
                now,
                self.arrival_count,
                decision.clone(),
                backlog.can_delay_decision(),
                registry,
            );
            let revocations = registry.list_certain_revocations(&decision).into_iter();
            (self.unannounced_revocations).extend(revocations.filter_map(|(site, index)| {
                Some((site, registry.get_site(site)?.get_header().version, index))
            }));
        }
        let hash = decision.get_hash();
        let pending = PendingDecision {
            decision,
            demand,
            received_at: now,
            available_at: None,
            holder_bits: 0,
            name: if is_from_replica { digest } else { hash },
            quorum_size: registry.get_trust_bundle().get_quorum_size(),
            backlog_entry: backlog.add_entry(now, demand.size),
            arrival_index: self.arrival_count,
            requesters: VecDeque::new(),
        };
        self.decisions.insert(self.arrival_count, pending);
        self.arrival_indexes
            .extend([hash, digest].map(|name| (name, self.arrival_count)));
        self.add_early_holders(now, [hash, digest]);
        Ok(true)
    }

    /// Lists the authors whose further removals should stay unread for now.
    pub(super) fn list_paused_authors(&self, now: MonotonicTime) -> BTreeSet<Digest> {
        self.iter_backlogs()
            .filter(|(id, backlog, oldest)| {
                id.priority == Priority::RemovesTrust && !backlog.has_room(now, oldest)
            })
            .map(|(id, ..)| id.author)
            .collect()
    }

    /// R8: returns, for each site, when its first effective revocation becomes overdue.
    pub(super) fn compute_site_deadlines(
        &mut self,
        registry: &Registry,
    ) -> BTreeMap<SiteId, MonotonicTime> {
        self.deadlines.compute_site_deadlines(registry, |author| {
            let priority = Priority::RemovesTrust;
            self.backlogs[&QueueId { priority, author }].get_progress_time()
        })
    }

    /// Iterates over the small decisions that lack a quorum only because the reports are in transit.
    pub(super) fn iter_streaming_decisions(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = &PendingDecision> {
        self.iter_backlogs()
            .filter(move |(_, backlog, oldest)| backlog.is_streaming(now, oldest))
            .flat_map(|(id, ..)| self.queues[id].arrival_indexes.iter())
            .map(|index| &self.decisions[index])
            .filter(|pending| pending.available_at.is_none() && !pending.demand.is_large)
    }

    /// Iterates over each queue's window and oldest entry.
    fn iter_backlogs(&self) -> impl Iterator<Item = (&QueueId, &BacklogWindow, &BacklogEntry)> {
        self.queues.iter().filter_map(|(id, queue)| {
            let oldest = &self.decisions[queue.arrival_indexes.first()?];
            Some((id, &self.backlogs[id], &oldest.backlog_entry))
        })
    }

    /// Adds `registration` if it is valid. One whose key is already pending is not verified again.
    pub(super) fn add_key_registration(
        &mut self,
        now: MonotonicTime,
        registry: &Registry,
        registration: KeyRegistration,
    ) {
        let pending = self.key_registrations.get(&registration.replica_id);
        let is_repeated = pending.is_some_and(|pending| {
            pending.registration.attestation_key == registration.attestation_key
        });
        if !is_repeated && registry.verify_key_registration(&registration).is_ok() {
            let received_at = pending.map_or(now, |pending| pending.received_at);
            self.key_registrations.insert(
                registration.replica_id,
                PendingRegistration {
                    registration,
                    received_at,
                },
            );
        }
    }

    /// Remembers `requester` until the decision commits, or returns false if it is not pending.
    pub(super) fn add_requester(&mut self, digest: &DecisionDigest, requester: Requester) -> bool {
        let Some(pending) = self
            .arrival_indexes
            .get(digest)
            .and_then(|index| self.decisions.get_mut(index))
            .filter(|pending| pending.decision.get_digest() == *digest)
        else {
            return false;
        };
        pending.requesters.retain(|other| *other != requester);
        if pending.requesters.len() == REQUESTER_COUNT_MAX {
            pending.requesters.pop_front();
        }
        pending.requesters.push_back(requester);
        true
    }

    /// Removes a committed or refused decision, and returns who waits for it.
    pub(super) fn remove_decision(
        &mut self,
        digest: &DecisionDigest,
        committed_at: Option<MonotonicTime>,
    ) -> VecDeque<Requester> {
        let Some(pending) = self
            .arrival_indexes
            .remove(digest)
            .and_then(|index| self.decisions.remove(&index))
        else {
            return VecDeque::new();
        };
        let Demand {
            queue: id, size, ..
        } = pending.demand;
        self.class_sizes[id.priority as usize] -= size;
        self.arrival_indexes.remove(&pending.decision.get_hash());
        let backlog = self.backlogs.entry(id).or_default();
        match committed_at {
            Some(now) => backlog.commit_entry(now, pending.backlog_entry),
            None => backlog.cancel_entry(pending.backlog_entry),
        }
        self.deadlines
            .remove_decision(id.author, pending.arrival_index);
        if let Some(queue) = self.queues.get_mut(&id) {
            queue.arrival_indexes.remove(&pending.arrival_index);
            if queue.arrival_indexes.is_empty() {
                self.queues.remove(&id);
            }
        }
        pending.requesters
    }

    /// Records the last block of `registry`, whose `decisions` produced `records` and `headers`.
    pub(super) fn record_block(
        &mut self,
        registry: &Registry,
        mut decisions: Vec<SignedDecision>,
        records: &[DecisionRecord],
        headers: &[CommittedVersion],
    ) {
        // A forged decision has no record, and must use none of its alleged author's share.
        if decisions.len() != records.len() {
            let mut digests = records.iter().map(|record| record.digest).peekable();
            decisions.retain(|signed| digests.next_if_eq(&signed.compute_digest()).is_some());
        }
        self.block_space.record_block(
            registry.get_height(),
            decisions
                .iter()
                .map(|signed| Demand::from_decision(signed, registry.get_rules_version()))
                .collect(),
        );
        let changes = decisions
            .iter()
            .zip(records)
            .flat_map(|(signed, record)| {
                signed
                    .decision
                    .command
                    .get_robot_changes()
                    .iter()
                    .zip(&record.outcomes)
            })
            .filter_map(|(change, outcome)| {
                matches!(outcome, Outcome::Applied { .. }).then_some(change)
            });
        self.deadlines.record_block(changes, headers);
    }

    /// R8: drops what `registry` no longer authorizes, and returns the requests that fail.
    pub(super) fn revalidate_entries(
        &mut self,
        now: MonotonicTime,
        registry: &Registry,
    ) -> Vec<(Requester, RefusedDecision, Rejection)> {
        self.key_registrations.retain(|_, pending| {
            registry
                .check_key_registration(&pending.registration)
                .is_ok()
        });
        let version = registry.get_configuration().version;
        let time = self.clock.get_time(now);
        let mut operators = registry.get_configuration().operators.values();
        if std::mem::replace(&mut self.configuration_version, version) != version {
            self.deadlines.handle_configuration_change();
        } else if !operators.any(|operator| operator.limits.has_ended(time)) {
            return Vec::new();
        }
        let decisions = self.decisions.values();
        let rejected: Vec<_> = decisions
            .filter_map(|pending| {
                let signed = pending.decision.get_signed();
                let result = registry
                    .authorize_decision(signed)
                    .and(registry.check_signer_ends(signed, time));
                Some((result.err()?, RefusedDecision::from(signed)))
            })
            .collect();
        let mut failures = Vec::new();
        for (rejection, decision) in rejected {
            failures.extend(
                self.remove_decision(&decision.digest, None)
                    .into_iter()
                    .map(|requester| (requester, decision.clone(), rejection.clone())),
            );
        }
        failures
    }

    pub(super) fn get_decision(&self, digest: &DecisionDigest) -> Option<&PendingDecision> {
        self.find_decision(digest)
            .filter(|pending| pending.decision.get_digest() == *digest)
    }

    /// Finds the decision whose hash or digest is `name`.
    pub(super) fn find_decision(&self, name: &Digest) -> Option<&PendingDecision> {
        self.decisions.get(self.arrival_indexes.get(name)?)
    }

    pub(super) fn find_signed(&self, name: &Digest) -> Option<&SignedDecision> {
        Some(self.find_decision(name)?.decision.get_signed())
    }

    pub(super) fn get_arrival_count(&self) -> u64 {
        self.arrival_count
    }

    /// Lists the names of the decisions that followed the first `arrival_count` arrivals.
    pub(super) fn list_names_after(&self, arrival_count: u64) -> Vec<Digest> {
        self.decisions
            .range(arrival_count + 1..)
            .map(|(_, pending)| pending.name)
            .collect()
    }

    pub(super) fn get_bulk_arrival_count(&self) -> u64 {
        self.bulk_arrival_count
    }

    /// Iterates in the order of [`Self::interleave_queues`].
    pub(super) fn iter_bulk_decisions(&self) -> impl Iterator<Item = &PendingDecision> {
        self.interleave_queues()
            .filter(|pending| pending.demand.is_bulk())
    }

    /// Iterates in order of arrival.
    pub(super) fn iter_decisions(&self) -> impl ExactSizeIterator<Item = &PendingDecision> {
        self.decisions.values()
    }

    /// Iterates over the oldest decision of each queue, then over the second oldest, and so on.
    fn interleave_queues(&self) -> impl Iterator<Item = &PendingDecision> {
        let mut queues = VecDeque::from_iter(
            self.queues
                .values()
                .map(|queue| queue.arrival_indexes.iter()),
        );
        std::iter::from_fn(move || {
            let mut indexes = queues.pop_front()?;
            let pending = &self.decisions[indexes.next()?];
            if indexes.len() > 0 {
                queues.push_back(indexes);
            }
            Some(pending)
        })
    }

    /// Copies the `candidates` that belong in the block at `height`, by priority and then by arrival.
    pub(super) fn select_decisions<'a>(
        &self,
        height: Height,
        candidates: impl Iterator<Item = &'a PendingDecision>,
    ) -> Vec<SignedDecision> {
        let mut candidates = Vec::from_iter(candidates);
        candidates
            .sort_unstable_by_key(|pending| (pending.demand.queue.priority, pending.arrival_index));
        let demands = Vec::from_iter(candidates.iter().map(|pending| pending.demand));
        let indexes = self.block_space.select_entries(height, &demands);
        indexes
            .into_iter()
            .map(|index| candidates[index].decision.get_signed().clone())
            .collect()
    }
}
