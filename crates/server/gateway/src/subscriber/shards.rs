//! Restores a large update from the shards of a quorum (`journal/bugs/large-import-ends-site-leases.md`).
//!
//! Only shards with equal manifests are combined, and each must match its manifest. So the correct
//! replicas' shards restore the update without a request or a timeout, whatever the others send.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::feed::{
    SHARDED_UPDATE_SIZE_MAX, SiteUpdate, UpdateManifest, compute_shard_hash, compute_shard_size,
};
use qlease_core::{MonotonicTime, ReplicaId, SiteVersion, codec};

use super::site_sync::PENDING_VERSION_COUNT_MAX;
use super::{FeedError, Subscriber, Violation};
use crate::catalog::Publication;

/// The most bytes of shards that are kept for one replica.
const SHARD_BYTES_MAX: usize = 16 << 20;

/// The longest delay of a snapshot request while only faulty replicas may be sending shards.
const LAST_SHARDS_TIMEOUT_MAX: Duration = Duration::from_secs(2);

/// One replica's verified shards, in order of arrival.
#[derive(Debug, Default)]
pub(super) struct ShardQueue(VecDeque<(UpdateManifest, Vec<u8>)>);

impl ShardQueue {
    fn push_shard(&mut self, manifest: UpdateManifest, shard: Vec<u8>) {
        self.0.push_back((manifest, shard));
        let mut size = 0;
        let newest = self.0.iter().rev().take(PENDING_VERSION_COUNT_MAX);
        let retained = newest.take_while(|(_, shard)| {
            size += shard.len();
            size <= SHARD_BYTES_MAX
        });
        self.0.drain(..self.0.len() - retained.count());
    }

    fn find_shard(&self, manifest: &UpdateManifest) -> Option<&[u8]> {
        let (_, shard) = self.0.iter().find(|(queued, _)| queued == manifest)?;
        Some(shard)
    }

    /// Removes the shards of the versions up to `last_version`.
    pub(super) fn remove_versions(&mut self, last_version: SiteVersion) {
        self.0
            .retain(|(manifest, _)| manifest.header.version > last_version);
    }
}

impl Subscriber {
    pub(super) fn handle_manifest(&mut self, replica: ReplicaId, manifest: UpdateManifest) {
        self.feeds[usize::from(replica.0)].connection.manifest = Some(manifest.clone());
        let senders = self.feeds.iter().filter(|feed| {
            feed.connection.manifest.as_ref() == Some(&manifest)
                || feed.shards.find_shard(&manifest).is_some()
        });
        if senders.count() > self.bundle.get_fault_count_max() {
            let header = manifest.header;
            if header.version == self.credited_version.next() {
                self.credit_update_size(header.version, 1, manifest.update_size as usize);
            }
            // It deletes no grant, so the notices of a later revocation need not wait for its shards.
            let changes = Vec::new();
            self.publications
                .push_back(Publication::Committed(SiteUpdate { header, changes }));
        }
    }

    pub(super) fn handle_shard(
        &mut self,
        replica: ReplicaId,
        shard: Vec<u8>,
    ) -> Result<(), FeedError> {
        let (index, quorum_size) = (usize::from(replica.0), self.bundle.get_quorum_size());
        let feed = &mut self.feeds[index];
        let Some(manifest) = feed.connection.manifest.take().filter(|manifest| {
            let update_size = manifest.update_size as usize;
            update_size <= SHARDED_UPDATE_SIZE_MAX
                && shard.len() == compute_shard_size(update_size, quorum_size)
                && manifest.shard_hashes.get(index) == Some(&compute_shard_hash(&shard))
        }) else {
            feed.connection.expected.violation = Some(Violation::InvalidFrame);
            return Ok(());
        };
        if manifest.header.version <= self.site_sync.get_version()
            || feed.shards.find_shard(&manifest).is_some()
        {
            return Ok(());
        }
        feed.shards.push_shard(manifest.clone(), shard);
        let Some(update) = self.restore_update(&manifest) else {
            return Ok(());
        };
        // Each replica's other updates must link to it.
        for replica in self.bundle.iter_replica_ids() {
            self.site_sync.insert_update(replica, update.clone());
        }
        self.advance_site()
    }

    /// Sets `shard_transfer`. It lasts while a correct replica is sending a shard. The last f senders
    /// could trickle on purpose, so they get only as long again, up to [`LAST_SHARDS_TIMEOUT_MAX`].
    pub(super) fn update_shard_transfer(&mut self, now: MonotonicTime) {
        let sender_count = self.count_shard_senders();
        if sender_count > self.bundle.get_fault_count_max() {
            let transfer = self.shard_transfer.get_or_insert(now..now);
            let duration = now.saturating_duration_since(transfer.start);
            transfer.end = now + duration.min(LAST_SHARDS_TIMEOUT_MAX);
        } else {
            self.shard_transfer
                .take_if(|transfer| sender_count == 0 || now >= transfer.end);
        }
    }

    pub(super) fn poll_snapshot_timeout(&self) -> Option<MonotonicTime> {
        let request_time = self.site_sync.poll_timeout()?;
        if self.count_shard_senders() > self.bundle.get_fault_count_max() {
            return None;
        }
        Some(request_time).max(self.shard_transfer.as_ref().map(|transfer| transfer.end))
    }

    /// Counts the feeds that owe a shard of a new version. A gateway without a version needs none.
    fn count_shard_senders(&self) -> usize {
        let version = self.site_sync.get_version();
        (self.feeds.iter())
            .filter_map(|feed| feed.connection.manifest.as_ref())
            .filter(|manifest| {
                version > SiteVersion::default() && manifest.header.version > version
            })
            .count()
    }

    /// Returns the update of `manifest` if exactly a quorum of its shards has arrived.
    fn restore_update(&self, manifest: &UpdateManifest) -> Option<SiteUpdate> {
        let shards = self
            .feeds
            .each_ref()
            .map(|feed| feed.shards.find_shard(manifest));
        let quorum_size = self.bundle.get_quorum_size();
        if shards.iter().flatten().count() != quorum_size {
            return None;
        }
        let (data, parity) = shards[..self.bundle.replicas.len()].split_at(quorum_size);
        let [known_data, known_parity] = [data, parity].map(|shards| {
            (shards.iter().enumerate()).filter_map(|(index, shard)| Some((index, (*shard)?)))
        });
        let restored =
            reed_solomon_simd::decode(data.len(), parity.len(), known_data, known_parity).ok()?;
        let mut encoded = Vec::new();
        for (index, shard) in data.iter().enumerate() {
            encoded.extend_from_slice(shard.or(restored.get(&index).map(Vec::as_slice))?);
        }
        encoded.truncate(manifest.update_size as usize);
        codec::decode(&encoded, SHARDED_UPDATE_SIZE_MAX).ok()
    }
}
