//! Rebuilds the grants of each certified header from unverified updates and snapshots.
//!
//! Each replica's updates wait in a queue of their own. Once a quorum attests a header, one queue
//! that links it to the current version, or to a snapshot, is applied to a copy of the tree and
//! checked against the header's root. If no queue does, one attester after another is asked for the
//! missed updates or a snapshot. A faulty replica can therefore neither change the grants nor block a version.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::{SNAPSHOT_HEADER_COUNT_MAX, SiteSnapshot, SiteUpdate};
use qlease_core::{Digest, GrantTree, MonotonicTime, ReplicaId, SiteHeader, SiteId, SiteVersion};

use super::FeedError;
use crate::catalog::{GrantChanges, SiteTransition};

/// The most versions by which one replica's data may run ahead of the certified version.
pub(super) const PENDING_VERSION_COUNT_MAX: usize = 512;

/// The most changes and removals in one replica's queue (about 30 MB). More need a snapshot.
const PENDING_CHANGE_COUNT_MAX: usize = 1 << 18;

/// The most remembered certified headers whose grants are unknown.
const CERTIFIED_HASH_COUNT_MAX: usize = 16;

/// The first wait for a snapshot before another replica is asked. It doubles with each request.
const SNAPSHOT_TIMEOUT_MIN: Duration = Duration::from_millis(200);

/// The first wait of a starting gateway, whose uplink is still busy with the handshakes.
const FIRST_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest wait for a snapshot before another replica is asked.
const SNAPSHOT_TIMEOUT_MAX: Duration = Duration::from_secs(2);

/// How long a starting gateway asks nobody else while one snapshot is arriving. It bounds the delay
/// that replicas can cause by trickling bytes.
const SINGLE_SOURCE_DURATION: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
struct Source {
    /// In order of arrival, each with the hash of its header.
    updates: VecDeque<(Digest, SiteUpdate)>,
    /// With the hash of its last header.
    snapshot: Option<(Digest, SiteSnapshot)>,
    /// The requests for a snapshot that it has not answered.
    snapshot_request_count: u64,
    /// Until then, a snapshot from it counts as arriving.
    progress_deadline: MonotonicTime,
    /// Whether its grants ever contradicted a certified header. Such a source is tried last.
    is_suspect: bool,
}

impl Source {
    fn record_answer(&mut self) -> Result<(), FeedError> {
        self.snapshot_request_count =
            (self.snapshot_request_count.checked_sub(1)).ok_or(FeedError::UnexpectedSnapshot)?;
        self.progress_deadline = MonotonicTime::ZERO;
        Ok(())
    }
}

/// Hash-linked data that leads to a certified header.
struct Path<'a> {
    /// The starting point and its source's index, or `None` for the current version.
    snapshot: Option<(usize, &'a SiteSnapshot)>,
    source_index: usize,
    /// Newest first.
    updates: Vec<&'a SiteUpdate>,
}

#[derive(Debug)]
pub(super) struct SiteSync {
    version: SiteVersion,
    header_hash: Digest,
    tree: Arc<GrantTree>,
    sources: [Source; REPLICA_COUNT_MAX],
    /// Headers with a quorum of attestations and unknown grants, in order of certification.
    certified_hashes: VecDeque<Digest>,
    /// The latest predecessors of `header_hash`, oldest first. Delayed attestations can certify them.
    superseded_hashes: VecDeque<Digest>,
    next_snapshot_time: MonotonicTime,
    snapshot_timeout: Duration,
    /// The end of [`SINGLE_SOURCE_DURATION`], from the first request.
    single_source_deadline: Option<MonotonicTime>,
    /// Rotates the snapshot source. It starts at the site ID to spread sites over the replicas.
    snapshot_counter: usize,
}

impl SiteSync {
    pub(super) fn new(site: SiteId) -> Self {
        let header = SiteHeader::create_initial(site);
        Self {
            version: header.version,
            header_hash: header.compute_hash(),
            tree: Arc::default(),
            sources: Default::default(),
            certified_hashes: VecDeque::new(),
            superseded_hashes: VecDeque::new(),
            next_snapshot_time: MonotonicTime::ZERO,
            snapshot_timeout: FIRST_SNAPSHOT_TIMEOUT,
            single_source_deadline: None,
            snapshot_counter: site.0 as usize,
        }
    }

    pub(super) fn get_version(&self) -> SiteVersion {
        self.version
    }

    /// Returns whether the first snapshot arrives so slowly that progress was reported.
    pub(super) fn is_first_snapshot_slow(&self) -> bool {
        let has_progress = |source: &Source| source.progress_deadline > MonotonicTime::ZERO;
        self.version == SiteVersion::default() && self.sources.iter().any(has_progress)
    }

    pub(super) fn get_header_hash(&self) -> Digest {
        self.header_hash
    }

    pub(super) fn insert_certified_hash(&mut self, header_hash: Digest) {
        if !self.certified_hashes.contains(&header_hash)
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
        if update.header.version <= self.version {
            return;
        }
        let updates = &mut self.sources[usize::from(replica.0)].updates;
        updates.push_back((update.header.compute_hash(), update));
        let mut change_count = 0;
        let retained = updates
            .iter()
            .rev()
            .take(PENDING_VERSION_COUNT_MAX)
            .take_while(|(_, update)| {
                change_count += update.changes.len() + update.header.removals.len();
                change_count <= PENDING_CHANGE_COUNT_MAX
            });
        updates.drain(..updates.len() - retained.count());
    }

    /// Queues the `updates` that `replica` has sent in place of a snapshot.
    pub(super) fn insert_missed_updates(
        &mut self,
        replica: ReplicaId,
        updates: Vec<SiteUpdate>,
    ) -> Result<(), FeedError> {
        self.sources[usize::from(replica.0)].record_answer()?;
        for update in updates {
            self.insert_update(replica, update);
        }
        Ok(())
    }

    pub(super) fn insert_snapshot(
        &mut self,
        replica: ReplicaId,
        snapshot: SiteSnapshot,
    ) -> Result<(), FeedError> {
        let source = &mut self.sources[usize::from(replica.0)];
        source.record_answer()?;
        let headers = &snapshot.headers;
        let is_linked = headers.len() <= SNAPSHOT_HEADER_COUNT_MAX
            && headers
                .windows(2)
                .all(|pair| pair[0].compute_hash() == pair[1].previous_hash);
        let last = headers
            .last()
            .filter(|_| is_linked)
            .ok_or(FeedError::InvalidSnapshotHeaders)?;
        source.snapshot = (last.version > self.version).then_some((last.compute_hash(), snapshot));
        Ok(())
    }

    /// Moves to the most recently certified header that the received data reaches. An error
    /// discards the data that caused it; call again to try the remaining data.
    pub(super) fn advance_version(&mut self) -> Result<Option<SiteTransition>, FeedError> {
        let mut targets = self.certified_hashes.iter().enumerate().rev();
        let Some((target_index, path)) =
            targets.find_map(|(index, &hash)| Some((index, self.find_path(hash)?)))
        else {
            return Ok(None);
        };
        let transition = self.verify_path(&path).map_err(|(source_index, version)| {
            self.sources[source_index] = Source {
                is_suspect: true,
                ..Source::default()
            };
            self.next_snapshot_time = MonotonicTime::ZERO;
            FeedError::GrantMismatch {
                replica: ReplicaId(source_index as u8),
                version,
            }
        })?;
        self.version = transition
            .headers
            .last()
            .map_or(self.version, |header| header.version);
        self.header_hash = self.certified_hashes[target_index];
        self.tree = transition.tree.clone();
        self.certified_hashes.remove(target_index);
        let hashes = &mut self.superseded_hashes;
        hashes.extend(transition.headers.iter().map(|header| header.previous_hash));
        hashes.drain(..hashes.len().saturating_sub(PENDING_VERSION_COUNT_MAX));
        self.snapshot_timeout = SNAPSHOT_TIMEOUT_MIN;
        self.next_snapshot_time = MonotonicTime::ZERO;
        let is_newer = |header: &SiteHeader| header.version > self.version;
        for source in &mut self.sources {
            source
                .updates
                .retain(|(_, update)| is_newer(&update.header));
            source
                .snapshot
                .take_if(|(_, snapshot)| !snapshot.headers.last().is_some_and(is_newer));
        }
        Ok(Some(transition))
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.certified_hashes
            .back()
            .map(|_| self.next_snapshot_time)
    }

    pub(super) fn is_awaiting_snapshot(&self, replica: ReplicaId) -> bool {
        !self.certified_hashes.is_empty()
            && self.sources[usize::from(replica.0)].snapshot_request_count > 0
    }

    pub(super) fn record_progress(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        age: Duration,
    ) {
        self.sources[usize::from(replica.0)].progress_deadline =
            now + SNAPSHOT_TIMEOUT_MAX.saturating_sub(age);
    }

    /// Chooses the replica to ask for a snapshot, if a request is due. None is while more than
    /// `fault_count_max` snapshots are arriving; fewer could all trickle on purpose. See also
    /// [`SINGLE_SOURCE_DURATION`].
    pub(super) fn choose_snapshot_source(
        &mut self,
        now: MonotonicTime,
        fault_count_max: usize,
        is_attester: impl Fn(ReplicaId, Digest) -> bool,
    ) -> Option<ReplicaId> {
        let &header_hash = self
            .certified_hashes
            .back()
            .filter(|_| now >= self.next_snapshot_time)?;
        self.next_snapshot_time = now + self.snapshot_timeout;
        let replicas = (0..REPLICA_COUNT_MAX as u8).map(ReplicaId);
        let is_sending =
            |replica: &ReplicaId| now < self.sources[usize::from(replica.0)].progress_deadline;
        let deadline = *(self.single_source_deadline).get_or_insert(now + SINGLE_SOURCE_DURATION);
        let is_starting = self.version == SiteVersion::default() && now < deadline;
        let sender_count_max = if is_starting { 0 } else { fault_count_max };
        if replicas.clone().filter(is_sending).count() > sender_count_max {
            return None;
        }
        let attesters: Vec<_> = replicas
            .filter(|&replica| is_attester(replica, header_hash))
            .collect();
        let start_index = self.snapshot_counter.checked_rem(attesters.len())?;
        let rotation = attesters
            .iter()
            .cycle()
            .skip(start_index)
            .take(attesters.len());
        let (skipped_count, &replica) = rotation
            .enumerate()
            .find(|(_, replica)| !is_sending(replica))?;
        self.snapshot_counter = self.snapshot_counter.wrapping_add(1 + skipped_count);
        self.snapshot_timeout = (2 * self.snapshot_timeout).min(SNAPSHOT_TIMEOUT_MAX);
        self.sources[usize::from(replica.0)].snapshot_request_count += 1;
        Some(replica)
    }

    /// Prefers the path with the fewest changes, because redundant changes leave a path valid.
    fn find_path(&self, target_hash: Digest) -> Option<Path<'_>> {
        (0..REPLICA_COUNT_MAX)
            .filter_map(|index| self.find_path_through(index, target_hash))
            .min_by_key(|path| {
                let change_count: usize =
                    path.updates.iter().map(|update| update.changes.len()).sum();
                (self.sources[path.source_index].is_suspect, change_count)
            })
    }

    /// Follows one source's updates backwards from `hash`.
    fn find_path_through(&self, source_index: usize, mut hash: Digest) -> Option<Path<'_>> {
        let mut path = Path {
            snapshot: None,
            source_index,
            updates: Vec::new(),
        };
        let mut remaining = self.sources[source_index].updates.iter().rev();
        while hash != self.header_hash {
            path.snapshot = self.find_snapshot(hash);
            if path.snapshot.is_some() {
                break;
            }
            let (_, update) = remaining.find(|(update_hash, _)| *update_hash == hash)?;
            path.updates.push(update);
            hash = update.header.previous_hash;
        }
        Some(path)
    }

    fn find_snapshot(&self, header_hash: Digest) -> Option<(usize, &SiteSnapshot)> {
        self.sources.iter().enumerate().find_map(|(index, source)| {
            let (_, snapshot) = source
                .snapshot
                .as_ref()
                .filter(|(hash, _)| *hash == header_hash)?;
            Some((index, snapshot))
        })
    }

    /// Checks the grants on `path`. An error holds the faulty source's index and the version.
    fn verify_path(&self, path: &Path<'_>) -> Result<SiteTransition, (usize, SiteVersion)> {
        let (mut tree, mut headers, mut changes) =
            (GrantTree::default(), Vec::new(), GrantChanges::new());
        if let Some((source_index, snapshot)) = path.snapshot {
            headers.clone_from(&snapshot.headers);
            changes = snapshot
                .grants
                .iter()
                .map(|grant| (grant.index, Some(grant.clone())))
                .collect();
            apply_changes(&mut tree, &changes, &headers)
                .map_err(|version| (source_index, version))?;
        } else {
            tree.clone_from(&self.tree);
        }
        let updates = path.updates.iter().rev();
        headers.extend(updates.clone().map(|update| update.header.clone()));
        let mut later_changes = GrantChanges::new();
        later_changes.extend(updates.flat_map(|update| update.changes.iter().cloned()));
        apply_changes(&mut tree, &later_changes, &headers)
            .map_err(|version| (path.source_index, version))?;
        changes.append(&mut later_changes);
        Ok(SiteTransition {
            is_snapshot: path.snapshot.is_some(),
            changes,
            headers,
            tree: Arc::new(tree),
        })
    }
}

/// Applies `changes` to `tree`. Fails with the last header's version unless the roots then match.
fn apply_changes(
    tree: &mut GrantTree,
    changes: &GrantChanges,
    headers: &[SiteHeader],
) -> Result<(), SiteVersion> {
    let is_applied = changes
        .iter()
        .all(|(index, grant)| grant.as_ref().is_none_or(|grant| grant.index == *index))
        && tree
            .update_grants(changes.keys().copied(), changes.values().flatten())
            .is_ok();
    match headers.last() {
        Some(header) if !is_applied || header.grant_root != tree.get_root() => Err(header.version),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::{GrantIndex, RemovalSet};

    use super::*;

    /// Returns the replicas that are asked in 30 s, if the first `sender_count` of them keep sending.
    fn list_snapshot_requests(sync: &mut SiteSync, sender_count: usize) -> Vec<ReplicaId> {
        sync.insert_certified_hash(Digest::ZERO);
        let mut requests = Vec::new();
        for now in (0..30_000).step_by(100).map(MonotonicTime::from_millis) {
            for &replica in requests.iter().take(sender_count) {
                sync.record_progress(now, replica, Duration::ZERO);
            }
            requests.extend(sync.choose_snapshot_source(now, 2, |replica, _| replica.0 < 7));
        }
        requests
    }

    #[test]
    fn snapshot_requests_pause_only_while_a_correct_replica_is_sending() {
        let mut sync = SiteSync::new(SiteId(0));
        assert_eq!(
            list_snapshot_requests(&mut sync, 7),
            [0, 1, 2].map(ReplicaId)
        );
        let now = MonotonicTime::from_millis(30_000) + SNAPSHOT_TIMEOUT_MAX;
        assert_eq!(
            sync.choose_snapshot_source(now, 2, |replica, _| replica.0 < 7),
            Some(ReplicaId(3))
        );

        let requests = list_snapshot_requests(&mut SiteSync::new(SiteId(0)), 2);
        assert_eq!(requests[..9], [0, 1, 2, 3, 4, 5, 6, 2, 3].map(ReplicaId));
    }

    #[test]
    fn one_sender_delays_the_start_for_a_bounded_time_and_no_later_snapshot() {
        for (version, expected_delay) in [(0, SINGLE_SOURCE_DURATION), (1, FIRST_SNAPSHOT_TIMEOUT)]
        {
            let mut sync = SiteSync::new(SiteId(0));
            sync.version = SiteVersion(version);
            sync.insert_certified_hash(Digest::ZERO);
            let mut times = (0..30_000).step_by(100).map(MonotonicTime::from_millis);
            let request_time = times.find(|&now| {
                let source = sync.choose_snapshot_source(now, 2, |replica, _| replica.0 < 7);
                sync.record_progress(now, ReplicaId(0), Duration::ZERO);
                source == Some(ReplicaId(1))
            });
            assert_eq!(request_time, Some(MonotonicTime::ZERO + expected_delay));
        }
    }

    #[test]
    fn each_snapshot_request_admits_one_answer() {
        let mut sync = SiteSync::new(SiteId(0));
        let requests = list_snapshot_requests(&mut sync, 0);
        let snapshot = SiteSnapshot {
            headers: vec![SiteHeader::create_initial(SiteId(0))],
            grants: Vec::new(),
        };
        for replica in requests {
            sync.insert_snapshot(replica, snapshot.clone()).unwrap();
        }
        assert_eq!(
            sync.insert_snapshot(ReplicaId(0), snapshot),
            Err(FeedError::UnexpectedSnapshot)
        );
    }

    #[test]
    fn update_padded_with_redundant_changes_is_not_applied() {
        let mut sync = SiteSync::new(SiteId(0));
        let header = SiteHeader::create_initial(SiteId(0))
            .create_successor(Digest::ZERO, RemovalSet::default());
        for (replica, change_count) in [(0, 1000), (1, 0)] {
            let update = SiteUpdate {
                header: header.clone(),
                changes: (0..change_count)
                    .map(|index| (GrantIndex(index), None))
                    .collect(),
            };
            sync.insert_update(ReplicaId(replica), update);
        }
        sync.insert_certified_hash(header.compute_hash());
        assert_eq!(sync.advance_version().unwrap().unwrap().changes.len(), 0);
    }
}
