//! The itineraries (R14) that robots from other cells have asked for, and their documents.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use qlease_core::itinerary::DEPARTURE_COUNT_MAX;
use qlease_core::{Digest, MonotonicTime, RobotId};

/// How long a robot's hash is served. A robot that leaves and returns has another, and each move
/// takes over 3 s.
const HASH_LIFETIME: Duration = Duration::from_secs(5);
/// The documents of about 900 separate moves. A full cache is emptied, and robots ask again.
const DOCUMENTS_SIZE_MAX: usize = 16 << 20;

/// Only robots with a grant are added, so the site's size bounds both sets of IDs.
#[derive(Debug, Default)]
pub(crate) struct ItineraryCache {
    /// The name of the gateway's site, which a robot from another cell does not know.
    pub(crate) site_name: String,
    requested_ids: BTreeSet<RobotId>,
    /// With the time at which each expires.
    hashes: HashMap<RobotId, (Option<Digest>, MonotonicTime)>,
    documents: HashMap<Digest, Arc<[u8]>>,
    documents_size: usize,
}

impl ItineraryCache {
    /// Returns the hash of the robot's itinerary. If that is unknown, it will be fetched.
    pub(crate) fn request_hash(&mut self, now: MonotonicTime, robot: &RobotId) -> Option<Digest> {
        match self.hashes.get(robot) {
            Some(&(hash, expiry)) if now < expiry => hash,
            _ => {
                self.requested_ids.insert(robot.clone());
                None
            }
        }
    }

    /// Removes the robots for one request to the replicas.
    pub(crate) fn take_requests(&mut self, now: MonotonicTime) -> Vec<RobotId> {
        self.hashes.retain(|_, (_, expiry)| now < *expiry);
        let robots = std::iter::from_fn(|| self.requested_ids.pop_first());
        robots.take(DEPARTURE_COUNT_MAX).collect()
    }

    pub(crate) fn insert_hash(&mut self, now: MonotonicTime, robot: RobotId, hash: Option<Digest>) {
        self.requested_ids.remove(&robot);
        self.hashes.insert(robot, (hash, now + HASH_LIFETIME));
    }

    pub(crate) fn find_document(&self, hash: &Digest) -> Option<Arc<[u8]>> {
        self.documents.get(hash).cloned()
    }

    pub(crate) fn insert_document(&mut self, hash: Digest, bytes: Arc<[u8]>) {
        if self.documents_size + bytes.len() > DOCUMENTS_SIZE_MAX {
            (self.documents, self.documents_size) = Default::default();
        }
        self.documents_size += bytes.len();
        self.documents.insert(hash, bytes);
    }
}
