//! Spares a check the hashing of its map's and zone's names, which seldom change.

use qlease_core::pose::MapTag;
use qlease_core::zone_names::compute_zone_name_hash;

use crate::detections::{KnownHashes, ScanRequest};

/// The names of the last valid request, and their hashes.
#[derive(Debug, Default)]
pub(super) struct NameCache {
    map: String,
    zone: String,
    hashes: KnownHashes,
}

impl NameCache {
    /// Returns the hashes of the names of `request`, if they are the stored ones.
    #[inline(always)]
    pub(super) fn find_hashes(&self, request: &ScanRequest) -> KnownHashes {
        let is_stored =
            self.map == request.pose.map && self.zone == request.zone.unwrap_or_default();
        if is_stored {
            self.hashes
        } else {
            KnownHashes::default()
        }
    }

    #[cold]
    pub(super) fn store_names(&mut self, request: &ScanRequest) {
        self.map.clone_from(&request.pose.map);
        request.zone.unwrap_or_default().clone_into(&mut self.zone);
        self.hashes = KnownHashes {
            map: Some(MapTag::compute(&self.map)),
            zone: Some(compute_zone_name_hash(&self.zone)),
        };
    }
}
