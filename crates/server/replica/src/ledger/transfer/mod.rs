//! Flow control for large responses between replicas (`journal/slow-links.md`).
//!
//! The requester grants credit, and the responder sends no more than that. Bulk data thus waits in
//! the responder's memory, and not in a socket buffer or a link's queue ahead of votes. Each segment
//! shows progress, so timeouts do not depend on the size of a response or the rate of a link.

mod budget;
mod incoming;
mod outgoing;
mod path;
mod subject;

pub(super) use incoming::{HEDGE_DELAY, IncomingTransfers};
pub(super) use outgoing::OutgoingTransfers;
pub(super) use subject::{Subject, has_common_digest};

/// The smallest segment in bytes, except the last of a response. It takes 7 ms at 5 Mbit/s.
const SEGMENT_SIZE_MIN: usize = 4 << 10;

/// Credit is granted, and sent, in parts of this fraction, so that data flows evenly.
const PART_COUNT: usize = 8;

/// A response of up to this many bytes, such as a block with a few decisions, is sent whole.
const WHOLE_RESPONSE_SIZE_MAX: usize = 32 << 10;
