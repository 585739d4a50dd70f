//! Counts the replicas that announce each pending revocation (R12, `journal/pending-notices.md`).

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::feed::PENDING_INDEX_COUNT_MAX;
use qlease_core::{GrantIndex, MonotonicTime, ReplicaId, SiteVersion};

use super::{Subscriber, select_largest};
use crate::catalog::Publication;

/// How long an announcement waits for those of other replicas. A block comes sooner.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);

/// The most retained indexes of one replica: its four largest announcements.
const INDEX_COUNT_MAX: usize = 4 * PENDING_INDEX_COUNT_MAX;

/// An announcement without its indexes, with the overhead that budgets charge.
const MESSAGE_CREDIT_BYTES: usize = 60;

/// What one replica has recently announced, oldest first, each with the time at which it expires.
#[derive(Debug, Default)]
pub(super) struct AnnouncementLog(VecDeque<(GrantIndex, SiteVersion, MonotonicTime)>);

impl AnnouncementLog {
    fn find_version(&self, now: MonotonicTime, index: GrantIndex) -> Option<SiteVersion> {
        let entries = self.0.iter().rev();
        let mut entries = entries.take_while(|(.., expiry)| now < *expiry);
        entries.find_map(|(other, version, _)| (*other == index).then_some(*version))
    }
}

impl Subscriber {
    /// Publishes each of `indexes` that f + 1 replicas have announced, because one of them is correct.
    pub(super) fn handle_announcement(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        version: SiteVersion,
        indexes: Vec<GrantIndex>,
    ) {
        let rank = self.bundle.get_fault_count_max() + 1;
        let (mut confirmed, mut credit) = (Vec::new(), 0);
        for index in indexes {
            let log = &mut self.feeds[usize::from(replica.0)].announcements;
            if log.find_version(now, index) >= Some(version) {
                continue;
            }
            let is_new = log.find_version(now, index).is_none();
            while log.0.pop_front_if(|(.., expiry)| *expiry <= now).is_some() {}
            if log.0.len() == INDEX_COUNT_MAX {
                log.0.pop_front();
            }
            (log.0).push_back((index, version, now + ANNOUNCEMENT_LIFETIME));
            let feeds = self.feeds.each_ref();
            let versions = feeds.map(|feed| feed.announcements.find_version(now, index));
            // A correct replica has had the revocation in this version or a later one.
            confirmed.extend(select_largest(versions, rank).map(|version| (index, version)));
            if is_new && versions.iter().flatten().count() == rank {
                credit = credit.max(MESSAGE_CREDIT_BYTES) + size_of::<GrantIndex>();
            }
        }
        for feed in &mut self.feeds {
            feed.budget.add_credit(credit);
        }
        if !confirmed.is_empty() {
            (self.publications).push_back(Publication::PendingRevocations(confirmed));
        }
    }
}
