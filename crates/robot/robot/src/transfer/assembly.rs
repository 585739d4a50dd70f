//! Reassembly of one object from fragments and a summary, in any order.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::radio::{FRAGMENT_COUNT_MAX, FragmentMask, FragmentSize, ObjectId, Selection};
use qlease_core::{ChainExtension, ReplicaId};

use crate::policy::REPAIR_BACKOFF;

/// A usual certificate has fewer fragments, and an epoch change more.
const SMALL_OBJECT_FRAGMENT_COUNT: usize = 16;

/// The chain values of a summary.
pub(crate) type ChainLinks = Vec<(ReplicaId, ChainExtension)>;

/// The ID of an object, and the count and the size of its fragments.
pub(super) type ObjectLayout = (ObjectId, u8, FragmentSize);

/// A downloaded, unverified object.
#[derive(Debug)]
pub(crate) struct Object {
    /// Empty if the summary is the whole reply.
    pub(crate) bytes: Vec<u8>,
    pub(crate) links: ChainLinks,
}

/// The received parts of an object.
#[derive(Debug)]
pub(super) struct Assembly {
    object_id: ObjectId,
    pub(super) fragment_size: FragmentSize,
    /// Requests for missing fragments since a fragment last arrived.
    repair_count: u32,
    /// Whether requests select one fragment. A short queue can drop every burst, and still pass that.
    selects_one_fragment: bool,
    /// Whether the gateway has sent all that the latest request selected.
    pub(super) is_sent: bool,
    /// The payloads by index. A missing one is empty.
    payloads: Vec<Vec<u8>>,
    links: Option<ChainLinks>,
}

impl Assembly {
    pub(super) fn new((object_id, fragment_count, fragment_size): ObjectLayout) -> Self {
        let payloads = alloc::vec![Vec::new(); usize::from(fragment_count)];
        Self {
            object_id,
            fragment_size,
            repair_count: 0,
            selects_one_fragment: false,
            is_sent: false,
            payloads,
            links: None,
        }
    }

    pub(super) fn is_for_object(&self, layout: ObjectLayout) -> bool {
        (
            self.object_id,
            self.payloads.len() as u8,
            self.fragment_size,
        ) == layout
    }

    /// Returns whether the path seems to drop large fragments: it has delivered a summary and none of
    /// them, or none in three repairs.
    pub(super) fn lacks_large_fragments(&self) -> bool {
        let is_large = |payload: &Vec<u8>| payload.len() > FragmentSize::Small.get_payload_size();
        self.fragment_size == FragmentSize::Large
            && self.is_sent
            && (self.repair_count >= 3 || !self.payloads.iter().any(is_large))
    }

    /// Returns whether the gateway has answered with only a summary, and has sent no fragment.
    pub(super) fn is_deferred(&self) -> bool {
        self.links.is_some() && !self.is_sent && self.payloads.iter().all(Vec::is_empty)
    }

    /// Returns the wait before a repair. It doubles while repairs fail, or their summaries would keep the queue full.
    pub(super) fn compute_repair_delay(&self) -> Duration {
        REPAIR_BACKOFF.compute_delay(self.repair_count.saturating_sub(2))
    }

    /// Two different copies make the fragment missing again, which costs less than an invalid object.
    pub(super) fn insert_fragment(&mut self, index: u8, payload: Vec<u8>) {
        if let Some(slot) = self.payloads.get_mut(usize::from(index)) {
            self.repair_count *= u32::from(!slot.is_empty());
            let is_conflicting = !slot.is_empty() && *slot != payload;
            *slot = if is_conflicting { Vec::new() } else { payload };
        }
    }

    pub(super) fn insert_links(&mut self, links: ChainLinks) {
        self.links = Some(links);
    }

    /// Discards the chain values, so that the object completes with the fresher ones of the next reply.
    pub(super) fn request_missing_fragments(&mut self) -> Selection {
        self.links = None;
        if core::mem::take(&mut self.is_sent) {
            // A large object would take too many round trips, so its repairs try both counts in turn.
            if self.repair_count > 0 && self.fragment_size == FragmentSize::Small {
                self.selects_one_fragment = !self.selects_one_fragment
                    || self.payloads.len() <= SMALL_OBJECT_FRAGMENT_COUNT;
            }
            self.repair_count += 1;
        }
        let count_max = [FRAGMENT_COUNT_MAX, 1][usize::from(self.selects_one_fragment)];
        let mask = (0..FRAGMENT_COUNT_MAX)
            .zip(&self.payloads)
            .filter(|(_, payload)| payload.is_empty())
            .take(count_max.into())
            .map(|(index, _)| FragmentMask::from(true) << index)
            .sum();
        Selection::Missing {
            object_id: self.object_id,
            mask,
        }
    }

    /// Returns the object once every fragment and the summary have arrived.
    pub(super) fn take_object(&mut self) -> Option<Object> {
        if self.payloads.iter().any(Vec::is_empty) {
            return None;
        }
        Some(Object {
            links: self.links.take()?,
            bytes: core::mem::take(&mut self.payloads).concat(),
        })
    }
}
