//! Rebuilds the grants of each certified header from unverified updates and deltas.
//!
//! Each replica's updates wait in a queue of their own. Once a quorum attests a header, one queue that
//! links it to the [`Draft`] is applied and checked against the header's root. If no queue does, the
//! subscriber downloads deltas. A faulty replica can therefore neither change the grants nor block a version.

use std::collections::VecDeque;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::SiteUpdate;
use qlease_core::feed::delta::{DeltaSuffix, KnownVersions, SiteDelta};
use qlease_core::{Digest, ReplicaId, SiteId, SiteVersion};

use super::FeedError;
use super::download::Priority;
use super::draft::Draft;
use crate::catalog::SiteTransition;

/// The most versions by which one replica's data may run ahead of the certified version.
pub(super) const PENDING_VERSION_COUNT_MAX: usize = 512;

/// The most remembered certified headers whose grants are unknown.
const CERTIFIED_HASH_COUNT_MAX: usize = 64;

#[derive(Debug, Default)]
struct Source {
    /// In order of arrival, each with the hash of its header.
    updates: VecDeque<(Digest, SiteUpdate)>,
    /// With the hash of its last header.
    delta: Option<(Digest, SiteDelta)>,
    /// Whether its grants ever contradicted a certified header. Such a source is tried last.
    is_suspect: bool,
}

/// What has advanced the draft.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// With their total size in bytes.
    Updates(usize),
    /// With its source, and the number of indexes by which the prefix has grown.
    Delta(ReplicaId, u32),
    /// Nothing: a delta of this source has failed on a deleted grant that the gateway may have missed.
    Forgotten(ReplicaId),
}

#[derive(Debug)]
pub(super) struct SiteSync {
    draft: Draft,
    /// The version and the header hash of the last transition.
    served: (SiteVersion, Digest),
    sources: [Source; REPLICA_COUNT_MAX],
    /// Headers with a quorum of attestations that the draft has not reached, in order of certification.
    certified_hashes: VecDeque<Digest>,
    /// The latest predecessors of the draft's header, oldest first. Delayed attestations can certify them.
    superseded_hashes: VecDeque<Digest>,
}

impl SiteSync {
    pub(super) fn new(site: SiteId) -> Self {
        let draft = Draft::new(site);
        Self {
            served: (draft.get_version(), draft.header_hash),
            draft,
            sources: Default::default(),
            certified_hashes: VecDeque::new(),
            superseded_hashes: VecDeque::new(),
        }
    }

    /// Returns the served version.
    pub(super) fn get_version(&self) -> SiteVersion {
        self.served.0
    }

    /// Returns the hash of the served header.
    pub(super) fn get_header_hash(&self) -> Digest {
        self.served.1
    }

    pub(super) fn get_known_versions(&self) -> KnownVersions {
        self.draft.known
    }

    pub(super) fn get_remembered_after(&self) -> Option<SiteVersion> {
        self.draft.remembered_after
    }

    /// Returns why a delta is needed, and the hash of a header that its source must have reached.
    pub(super) fn find_missing_delta(&self) -> Option<(Priority, Digest)> {
        match self.certified_hashes.back() {
            Some(&hash) => Some((Priority::Urgent, hash)),
            None if !self.draft.is_published() => Some((Priority::Urgent, self.draft.header_hash)),
            None => (self.draft.get_boundary_index())
                .map(|_| (Priority::Background, self.draft.header_hash)),
        }
    }

    pub(super) fn record_served_version(&mut self) {
        self.draft.record_served_version();
    }

    pub(super) fn insert_certified_hash(&mut self, header_hash: Digest) {
        if header_hash != self.draft.header_hash
            && !self.certified_hashes.contains(&header_hash)
            && !self.superseded_hashes.contains(&header_hash)
        {
            if self.certified_hashes.len() == CERTIFIED_HASH_COUNT_MAX {
                self.certified_hashes.pop_front();
            }
            self.certified_hashes.push_back(header_hash);
        }
    }

    pub(super) fn retain_certified_hashes(&mut self, predicate: impl FnMut(&Digest) -> bool) {
        self.certified_hashes.retain(predicate);
    }

    /// Counts the replicas other than `replica` from which an update equal to `update` is queued.
    pub(super) fn count_other_senders(&self, replica: ReplicaId, update: &SiteUpdate) -> usize {
        let sources = (0..).map(ReplicaId).zip(&self.sources);
        sources
            .filter(|(sender, source)| {
                *sender != replica && source.updates.iter().any(|(_, queued)| queued == update)
            })
            .count()
    }

    pub(super) fn insert_update(&mut self, replica: ReplicaId, update: SiteUpdate) {
        if update.header.version > self.draft.get_version() {
            let updates = &mut self.sources[usize::from(replica.0)].updates;
            if updates.len() == PENDING_VERSION_COUNT_MAX {
                updates.pop_front();
            }
            updates.push_back((update.header.compute_hash(), update));
        }
    }

    /// Holds `delta` until its header is certified. Returns whether it adds anything to the draft.
    pub(super) fn insert_delta(
        &mut self,
        replica: ReplicaId,
        delta: SiteDelta,
    ) -> Result<bool, FeedError> {
        let mut pairs = delta.headers.windows(2);
        let is_linked = pairs.all(|pair| pair[0].compute_hash() == pair[1].previous_hash);
        let last =
            (delta.headers.last().filter(|_| is_linked)).ok_or(FeedError::InvalidDeltaHeaders)?;
        let is_useful = is_ahead_of_draft(&delta, &self.draft);
        self.sources[usize::from(replica.0)].delta =
            is_useful.then_some((last.compute_hash(), delta));
        Ok(is_useful)
    }

    /// Advances the draft if the received data permits. An error discards the data that caused it; call
    /// again to try the remaining data.
    pub(super) fn advance_draft(&mut self) -> Result<Option<Step>, FeedError> {
        let previous_hash = self.draft.header_hash;
        // A delta of a later version comes last, because its prefix can be shorter than the draft's.
        let result = (self.apply_delta(false))
            .or_else(|| self.apply_updates())
            .or_else(|| self.apply_delta(true));
        let step = match result {
            None => return Ok(None),
            Some(Ok(step)) => step,
            Some(Err((replica, version))) => {
                self.sources[usize::from(replica.0)] = Source {
                    is_suspect: true,
                    ..Source::default()
                };
                return Err(FeedError::GrantMismatch { replica, version });
            }
        };
        let (draft, hashes) = (&self.draft, &mut self.superseded_hashes);
        hashes.extend((previous_hash != draft.header_hash).then_some(previous_hash));
        hashes.drain(..hashes.len().saturating_sub(PENDING_VERSION_COUNT_MAX));
        (self.certified_hashes).retain(|hash| *hash != draft.header_hash && !hashes.contains(hash));
        for source in &mut self.sources {
            (source.updates).retain(|(_, update)| update.header.version > draft.get_version());
            (source.delta).take_if(|(_, delta)| !is_ahead_of_draft(delta, draft));
        }
        Ok(Some(step))
    }

    /// Returns the changes of the draft once they can be served.
    pub(super) fn take_transition(&mut self) -> Option<SiteTransition> {
        let transition = self.draft.take_transition()?;
        self.served = (self.draft.get_version(), self.draft.header_hash);
        Some(transition)
    }

    /// Applies a delta of the draft's header, or of a certified one if `is_later`.
    fn apply_delta(&mut self, is_later: bool) -> Option<Result<Step, (ReplicaId, SiteVersion)>> {
        let is_trusted = |(hash, _): &mut (Digest, SiteDelta)| match is_later {
            true => self.certified_hashes.contains(hash),
            false => *hash == self.draft.header_hash,
        };
        let mut sources = (0..).map(ReplicaId).zip(&mut self.sources);
        let (replica, (_, delta)) = sources
            .find_map(|(replica, source)| Some((replica, source.delta.take_if(is_trusted)?)))?;
        let version = delta.headers.last()?.version;
        let hashes = Vec::from_iter(delta.headers[1..].iter().map(|header| header.previous_hash));
        let previous_end = self.draft.known.range_ends[0];
        let needs_deleted_grant = self.draft.needs_deleted_grant(&delta);
        if self.draft.apply_delta(delta).is_none() {
            if needs_deleted_grant && self.draft.remembered_after.take().is_some() {
                return Some(Ok(Step::Forgotten(replica)));
            }
            return Some(Err((replica, version)));
        }
        self.superseded_hashes.extend(hashes);
        let index_count = self.draft.known.range_ends[0]
            .0
            .saturating_sub(previous_end.0);
        Some(Ok(Step::Delta(replica, index_count)))
    }

    /// Moves to the most recently certified header that one source's updates reach. It prefers the
    /// source with the fewest changes, because redundant changes leave an update valid.
    fn apply_updates(&mut self) -> Option<Result<Step, (ReplicaId, SiteVersion)>> {
        let (replica, _, updates) = self.certified_hashes.iter().rev().find_map(|&hash| {
            let sources = (0..).map(ReplicaId).zip(&self.sources);
            sources
                .filter_map(|(replica, source)| {
                    Some((replica, source, source.find_path(&self.draft, hash)?))
                })
                .min_by_key(|(_, source, updates)| {
                    let change_counts = updates.iter().map(|update| update.changes.len());
                    (source.is_suspect, change_counts.sum::<usize>())
                })
        })?;
        if self.draft.apply_updates(&updates).is_none() {
            return Some(Err((replica, updates.last()?.header.version)));
        }
        let hashes = updates[1..]
            .iter()
            .map(|update| update.header.previous_hash);
        self.superseded_hashes.extend(hashes);
        Some(Ok(Step::Updates(
            borsh::object_length(&updates).unwrap_or(0),
        )))
    }
}

impl Source {
    /// Lists the updates that lead from `draft` to `hash`, oldest first.
    fn find_path(&self, draft: &Draft, mut hash: Digest) -> Option<Vec<&SiteUpdate>> {
        let (mut path, mut remaining) = (Vec::new(), self.updates.iter().rev());
        while hash != draft.header_hash {
            let (_, update) = remaining.find(|(update_hash, _)| *update_hash == hash)?;
            path.push(draft.can_apply_update(update).then_some(update)?);
            hash = update.header.previous_hash;
        }
        path.reverse();
        Some(path)
    }
}

fn is_ahead_of_draft(delta: &SiteDelta, draft: &Draft) -> bool {
    let is_longer = draft.get_boundary_index().is_some_and(|index| {
        matches!(delta.suffix, DeltaSuffix::EmptyFrom(_))
            || delta.find_last_grant_index() > Some(index)
    });
    let version = delta.headers.last().map(|header| header.version);
    (version, is_longer) > (Some(draft.get_version()), false)
}

#[cfg(test)]
mod tests {
    use qlease_core::{GrantIndex, RemovalSet, SiteHeader};

    use super::*;

    #[test]
    fn update_padded_with_redundant_changes_is_not_applied() {
        let header = SiteHeader::create_initial(SiteId(0))
            .create_successor(Digest::ZERO, RemovalSet::default());
        let create_update = |change_count| SiteUpdate {
            header: header.clone(),
            changes: Vec::from_iter((0..change_count).map(|index| (GrantIndex(index), None))),
        };
        let compute_applied_size = |change_counts: &[u32]| {
            let mut sync = SiteSync::new(SiteId(0));
            for (replica, &change_count) in (0..).map(ReplicaId).zip(change_counts) {
                sync.insert_update(replica, create_update(change_count));
            }
            sync.insert_certified_hash(header.compute_hash());
            match sync.advance_draft() {
                Ok(Some(Step::Updates(size))) => size,
                result => panic!("expected applied updates, got {result:?}"),
            }
        };
        let unpadded_size = compute_applied_size(&[0]);
        assert!(compute_applied_size(&[1000]) > unpadded_size);
        assert_eq!(compute_applied_size(&[1000, 0, 1000]), unpadded_size);
    }
}
