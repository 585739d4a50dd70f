//! The download of large objects that no lease waits for.
//!
//! A robot asks for a few fragments at a time, so that a site's downloads leave room for its renewals.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{FRAGMENT_COUNT_MAX, FragmentMask, GatewayMessage, ObjectId, Selection};
use crate::Digest;

/// The most fragments that one request selects.
const WINDOW_SIZE: usize = 4;

/// An object that is the same for all robots of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DocumentQuery {
    /// The [`SignedDirectory`](crate::directory::SignedDirectory). A gateway of any site serves it.
    Directory,
    /// The site's [`ZoneTable`](crate::zone_names::ZoneTable).
    ZoneTable {
        /// The fewest zones that the table must have.
        zone_count_min: u16,
    },
    /// The [`SiteMap`](crate::site_map::SiteMap) with this hash.
    SiteMap(Digest),
    /// The [`EpochPreview`](crate::epoch_preview::EpochPreview), if it supersedes the one with this tag.
    EpochPreview(Option<crate::epoch_preview::PreviewTag>),
    /// The [`Itinerary`](crate::itinerary::Itinerary), or the document of one, with this hash. It is served
    /// outside a session, to a robot that still trusts another cell.
    MoveDocument(Digest),
}

/// What a reply has changed in a [`Download`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DownloadProgress {
    /// More datagrams of the reply may follow.
    Waiting,
    /// The reply has ended, and some of its fragments are lost or late.
    Interrupted,
    /// The next request is due.
    Advanced,
    /// The gateway does not serve the document.
    Refused,
    /// The unverified document. The download starts again.
    Complete(Vec<u8>),
}

/// The fragments that one gateway has sent. The caller matches request IDs, and times the requests.
#[derive(Debug, Default)]
pub struct Download {
    object_id: ObjectId,
    /// By index, once a summary has given their count. A missing one is empty.
    payloads: Vec<Vec<u8>>,
    /// The fragments of the last request that have not arrived.
    pending_mask: FragmentMask,
}

impl Download {
    /// Returns the selection of the next request.
    pub fn select_fragments(&mut self) -> Selection {
        let indexes = (0..self.payloads.len()).filter(|&index| self.payloads[index].is_empty());
        self.pending_mask = indexes.take(WINDOW_SIZE).map(|index| 1 << index).sum();
        match self.pending_mask {
            0 => Selection::Nothing,
            mask => Selection::Missing {
                object_id: self.object_id,
                mask,
            },
        }
    }

    /// Returns the number of fragments that have arrived.
    pub fn count_fragments(&self) -> usize {
        let payloads = self.payloads.iter();
        payloads.filter(|payload| !payload.is_empty()).count()
    }

    /// Handles a datagram of the reply to the last request.
    pub fn handle_reply(&mut self, message: GatewayMessage) -> DownloadProgress {
        let held_object = (self.object_id, self.payloads.len());
        match message {
            GatewayMessage::Fragment(fragment)
                if (fragment.object_id, fragment.count.into()) == held_object
                    && self.pending_mask >> fragment.index & 1 == 1 =>
            {
                self.pending_mask &= !(1 << fragment.index);
                self.payloads[usize::from(fragment.index)] = fragment.payload;
                if self.count_fragments() == self.payloads.len() {
                    DownloadProgress::Complete(core::mem::take(&mut self.payloads).concat())
                } else if self.pending_mask == 0 {
                    DownloadProgress::Advanced
                } else {
                    DownloadProgress::Waiting
                }
            }
            GatewayMessage::Summary(summary) => {
                let fragment_count = usize::from(summary.fragment_count);
                if !(1..=FRAGMENT_COUNT_MAX).contains(&summary.fragment_count) {
                    DownloadProgress::Refused
                } else if (summary.object_id, fragment_count) != held_object {
                    (self.object_id, self.pending_mask) = (summary.object_id, 0);
                    self.payloads = alloc::vec![Vec::new(); fragment_count];
                    DownloadProgress::Advanced
                } else {
                    DownloadProgress::Interrupted
                }
            }
            GatewayMessage::Refusal(_) => DownloadProgress::Refused,
            GatewayMessage::Fragment(_) | GatewayMessage::Cookie(_) => DownloadProgress::Waiting,
        }
    }
}
