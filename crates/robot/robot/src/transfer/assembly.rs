//! Reassembly of one object from fragments and a summary, in any order.

use alloc::vec::Vec;

use qlease_core::radio::{FRAGMENT_COUNT_MAX, FragmentMask, FragmentSize, ObjectId, Selection};
use qlease_core::{ChainExtension, ReplicaId};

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
        self.repair_count += u32::from(core::mem::take(&mut self.is_sent));
        let indexed_payloads = (0..FRAGMENT_COUNT_MAX).zip(&self.payloads);
        let mask = indexed_payloads
            .map(|(index, payload)| FragmentMask::from(payload.is_empty()) << index)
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
