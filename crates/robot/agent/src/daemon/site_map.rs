//! Holds the map that the site's policy names, and downloads it if necessary, without I/O.
//!
//! The lease authenticates the map's hash, so the map may come from any gateway or from a file.

use std::sync::Arc;

use qlease_core::radio::{DocumentQuery, GatewayMessage};
use qlease_core::site_map::SiteMap;
use qlease_core::{Digest, MonotonicTime, codec};
use qlease_robot::Robot;

use super::download::{DocumentRequest, Downloader};
use crate::store::ENCODED_SITE_MAP_SIZE_MAX;

pub(super) struct SiteMapCache {
    /// The last map, with its hash.
    pub(super) held: Option<(Digest, Arc<SiteMap>)>,
    /// The hash in the policy of the newest lease.
    expected_hash: Option<Digest>,
    pub(super) downloader: Downloader,
}

impl SiteMapCache {
    pub(super) fn new(random_value: u32) -> Self {
        Self {
            held: None,
            expected_hash: None,
            downloader: Downloader::new(random_value),
        }
    }

    /// Returns the map with its hash, if the newest lease at the last [`Self::poll_request`] names it.
    pub(super) fn get_map(&self) -> Option<&(Digest, Arc<SiteMap>)> {
        let held = self.held.as_ref();
        held.filter(|(hash, _)| Some(*hash) == self.expected_hash)
    }

    /// Holds `map`, which is used only while a lease names its hash.
    pub(super) fn insert_map(&mut self, map: SiteMap) {
        self.held = Some((map.compute_hash(), Arc::new(map)));
    }

    /// Follows the policy of `robot`, and returns the request that is due. Without a lease there is
    /// none, so that the download never competes with a recovering renewal.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        robot: &Robot,
    ) -> Option<DocumentRequest> {
        let hash = robot.get_site_policy().and_then(|policy| policy.map_hash);
        if std::mem::replace(&mut self.expected_hash, hash) != hash {
            self.downloader.reset();
        }
        let is_needed = self.get_map().is_none() && robot.get_motion_mode(now).is_normal();
        let query = DocumentQuery::SiteMap(hash.filter(|_| is_needed)?);
        let gateways = Vec::from_iter(robot.iter_gateways());
        self.downloader.poll_request(now, &gateways, query)
    }

    pub(super) fn handle_reply(&mut self, now: MonotonicTime, message: GatewayMessage) {
        let Some(bytes) = self.downloader.handle_reply(now, message) else {
            return;
        };
        match codec::decode::<SiteMap>(&bytes, ENCODED_SITE_MAP_SIZE_MAX) {
            Ok(map) if Some(map.compute_hash()) == self.expected_hash => {
                tracing::info!(floor_count = map.floors.len(), "verified the site's map");
                self.insert_map(map);
                self.downloader.reset();
            }
            _ => {
                tracing::warn!("gateway sent a map whose hash differs from the site's policy");
                self.downloader.end_attempt(now);
            }
        }
    }
}
