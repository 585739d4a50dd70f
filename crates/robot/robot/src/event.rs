//! The outputs of a robot: datagrams and events.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::net::SocketAddr;

use qlease_core::{Digest, Epoch, MonotonicTime, SiteVersion, TrustBundle, WallTime};
use smallvec::SmallVec;

use crate::motion::ConservativeReason;
use crate::verdict::PeerEvent;

/// The most unread datagrams, and the most unread events. A caller that polls after every input
/// never reaches it.
const QUEUE_LENGTH_MAX: usize = 4096;

/// Why a robot sends a datagram, from the highest priority to the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TrafficClass {
    /// A request for a lease, usually in a scheduled sync, or for the time or epoch that it needs.
    Renewal,
    /// The upkeep of gateway sessions, which is rare.
    Control,
    /// An extra sync, with a request, an answer, a key exchange, or what exceeds a scheduled one.
    NewContact,
    /// A report of past contacts, which can wait.
    Early,
}

/// A datagram to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// One of the gateways.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub payload: Vec<u8>,
    /// Why it is sent.
    pub class: TrafficClass,
}

/// A change in the robot's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The robot accepted a lease.
    Renewed(Renewal),
    /// A scheduled renewal did not finish before the next one was due.
    RenewalMissed {
        /// When it was due.
        scheduled_at: MonotonicTime,
        /// The latest obstacle.
        reason: ConservativeReason,
    },
    /// The robot moved to the epoch of this bundle. The caller stores the bundle durably and starts
    /// the robot with it from now on (R11).
    EpochChanged(Arc<TrustBundle>),
    /// The verdicts of a contact may have changed.
    Peer(PeerEvent),
    /// Every gateway reports that the robot has no grant, so its lease and all its verdicts have ended.
    LeaseWithdrawn,
}

/// An accepted lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renewal {
    /// When the renewal was due, or `None` for an additional one: at boot, after a short lease or
    /// in a sync between two renewals.
    pub scheduled_at: Option<MonotonicTime>,
    /// The clock reading that came with the last datagram.
    pub verified_at: MonotonicTime,
    /// The first instant at which the lease is no longer valid (R4).
    pub valid_until: MonotonicTime,
    /// The certificate's issue time.
    pub issue_time: WallTime,
    /// The certificate's expiry.
    pub expiry: WallTime,
    /// The epoch of the attestations.
    pub epoch: Epoch,
    /// The version of the certified header.
    pub site_version: SiteVersion,
    /// The hash of the certified header.
    pub header_hash: Digest,
    /// The version of the robot's grant.
    pub grant_version: u64,
    /// Bit `i` is set if replica `i` attests the header until `expiry` or later.
    pub signers: u16,
    /// The gateway that delivered the lease.
    pub gateway: SocketAddr,
}

/// The bounded queues of outputs. A full queue drops its oldest entry, but never an epoch change.
///
/// Most calls yield one or two outputs, which are stored inline to avoid a cache miss.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    transmits: SmallVec<[Transmit; 2]>,
    events: SmallVec<[Event; 2]>,
}

impl Outbox {
    pub(crate) fn push_transmit(
        &mut self,
        destination: SocketAddr,
        payload: Vec<u8>,
        class: TrafficClass,
    ) {
        if self.transmits.len() >= QUEUE_LENGTH_MAX {
            pop_front(&mut self.transmits);
        }
        self.transmits.push(Transmit {
            destination,
            payload,
            class,
        });
    }

    pub(crate) fn push_event(&mut self, event: Event) {
        if self.events.len() >= QUEUE_LENGTH_MAX {
            let is_advisory = |event: &Event| !matches!(event, Event::EpochChanged(_));
            self.events
                .remove(self.events.iter().position(is_advisory).unwrap_or(0));
        }
        self.events.push(event);
    }

    pub(crate) fn pop_transmit(&mut self) -> Option<Transmit> {
        pop_front(&mut self.transmits)
    }

    pub(crate) fn pop_event(&mut self) -> Option<Event> {
        pop_front(&mut self.events)
    }
}

/// Removes the oldest item. A queue that becomes empty returns to its inline storage.
fn pop_front<A: smallvec::Array>(queue: &mut SmallVec<A>) -> Option<A::Item> {
    let item = (!queue.is_empty()).then(|| queue.remove(0))?;
    if queue.is_empty() {
        queue.shrink_to_fit();
    }
    Some(item)
}
