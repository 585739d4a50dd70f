//! Splits a large update, so that a site's uplink does not carry one copy for each replica.

use qlease_core::feed::{
    FeedMessage, SHARDED_UPDATE_SIZE_MAX, SiteUpdate, UpdateManifest, compute_shard_hash,
    compute_shard_size,
};
use qlease_core::{ReplicaId, TrustBundle, codec};

/// Seven copies of a smaller update fit the router queue of 64 kB.
const SHARDED_UPDATE_SIZE_MIN: usize = 8 << 10;

/// The shards of one update. All correct replicas compute the same ones.
#[derive(Debug)]
pub struct ShardedUpdate {
    manifest: UpdateManifest,
    shards: Vec<Vec<u8>>,
}

impl ShardedUpdate {
    /// Returns `None` if `update` must be sent whole. That includes every update with a removal,
    /// so that a revocation needs only one correct feed.
    pub fn from_update(update: &SiteUpdate, bundle: &TrustBundle) -> Option<Self> {
        let mut encoded = codec::encode(update);
        let update_size = encoded.len();
        if !update.header.removals.is_empty()
            || !(SHARDED_UPDATE_SIZE_MIN..=SHARDED_UPDATE_SIZE_MAX).contains(&update_size)
        {
            return None;
        }
        let quorum_size = bundle.get_quorum_size();
        let shard_size = compute_shard_size(update_size, quorum_size);
        encoded.resize(shard_size * quorum_size, 0);
        let mut shards = Vec::from_iter(encoded.chunks(shard_size).map(<[u8]>::to_vec));
        let parity_count = bundle.replicas.len() - quorum_size;
        shards.extend(reed_solomon_simd::encode(quorum_size, parity_count, &shards).ok()?);
        let manifest = UpdateManifest {
            header: update.header.clone(),
            update_size: update_size as u32,
            shard_hashes: Vec::from_iter(shards.iter().map(|shard| compute_shard_hash(shard))),
        };
        Some(Self { manifest, shards })
    }

    /// Returns the messages that `replica` sends in place of the update.
    pub fn create_messages(&self, replica: ReplicaId) -> [FeedMessage; 2] {
        [
            FeedMessage::UpdateManifest(self.manifest.clone()),
            FeedMessage::UpdateShard(self.shards[usize::from(replica.0)].clone()),
        ]
    }
}
