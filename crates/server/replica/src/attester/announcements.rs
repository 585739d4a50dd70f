//! Tells gateways which revocations wait for a block, so that distrust need not (R12).

use std::collections::BTreeSet;

use qlease_core::feed::{FeedMessage, PENDING_INDEX_COUNT_MAX};
use qlease_core::{GrantIndex, SiteVersion, WallTime};

/// A site has at most one announcement in each period of this length. All replicas have the same periods,
/// so the notices of one period share radio frames (`journal/pending-notices.md`).
const PERIOD_MS: u64 = 100;

/// The revocations of one site that have not been announced.
#[derive(Debug, Default)]
pub(super) struct AnnouncementQueue {
    indexes: BTreeSet<GrantIndex>,
    /// The site's version when the oldest of `indexes` arrived.
    version: SiteVersion,
    last_period: u64,
}

impl AnnouncementQueue {
    /// Queues the grant at `index` of `version`. Beyond the limit, its notice waits for the block.
    pub(super) fn push_index(&mut self, version: SiteVersion, index: GrantIndex) {
        if self.indexes.is_empty() {
            self.version = version;
        }
        if self.indexes.len() < PENDING_INDEX_COUNT_MAX {
            self.indexes.insert(index);
        }
    }

    /// Returns the queued revocations, unless the period of `now` has had an announcement.
    pub(super) fn poll_announcement(&mut self, now: WallTime) -> Option<FeedMessage> {
        let period = now.as_micros() / 1000 / PERIOD_MS;
        let is_due =
            !self.indexes.is_empty() && std::mem::replace(&mut self.last_period, period) != period;
        is_due.then(|| FeedMessage::PendingRevocations {
            version: self.version,
            indexes: Vec::from_iter(std::mem::take(&mut self.indexes)),
        })
    }
}
