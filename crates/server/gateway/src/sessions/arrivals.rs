//! The refreshes that wait for their recipient's next sync, in a short log for each grant index.
//!
//! Storing a proof in a mailbox reads about ten cache lines of its recipient, one after the other. But
//! nearly all proofs are refreshes that cause no push. Their senders only append them here, which takes
//! two cache lines that can be prefetched. The recipient's sync then stores them while its mailbox is in
//! the cache (`journal/gateway-throughput.md`).
//!
//! A log must be applied before its mailbox's proofs are read, and reopened after any change that makes
//! a refresh urgent. Its lock comes after that of the session.

use parking_lot::Mutex;
use qlease_core::session::{KeyProof, ProofItem, ProofKind, ProofSet, ProofStamp};
use qlease_core::{GrantIndex, MonotonicTime};

use super::links::StoredProof;
use super::mailbox::Origin;
use super::session::Session;
use crate::prefetch::prefetch_value;

/// The proofs of one period from 32 peers. The next one makes its sender apply the log.
const ARRIVAL_COUNT_MAX: usize = 32;

/// A refresh without a pose and a clock echo.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub(super) struct Arrival {
    time: MonotonicTime,
    sender: GrantIndex,
    sequence: u32,
    /// The fields of the [`ProofStamp`], whose padding would double the size.
    time_ms: u16,
    nonce: [u8; 4],
    grant_version_byte: u8,
    has_ambiguous_version: bool,
    tag: [u8; 8],
}

impl Arrival {
    /// Returns `None` unless `item` is a plain refresh of a contact. `sender` is as for `store_proof`.
    pub(super) fn new(
        time: MonotonicTime,
        (sender, has_ambiguous_version): (GrantIndex, bool),
        set: &ProofSet,
        item: &ProofItem,
    ) -> Option<Self> {
        let tag = item.proof.tag;
        (set.pose.is_none() && item.proof == create_refresh(tag)).then_some(Self {
            time,
            sender,
            sequence: set.sequence,
            time_ms: set.stamp.time_ms,
            nonce: set.stamp.nonce,
            grant_version_byte: set.stamp.grant_version_byte,
            has_ambiguous_version,
            tag,
        })
    }
}

#[derive(Debug, Default)]
#[repr(align(64))]
pub(super) struct ArrivalLog(Mutex<LogState>);

#[derive(Debug, Default)]
struct LogState {
    /// The recipient's session.
    slot: u32,
    /// Until when the recipient has a route and a primary gateway. Without one, a refresh is pushed.
    open_until: MonotonicTime,
    /// The [`get_peer_bit`] of each peer whose next proof the recipient awaits.
    awaited_peers: u64,
    arrivals: Vec<Arrival>,
}

impl ArrivalLog {
    /// Appends `arrival` if it can wait, and then returns the recipient's slot.
    pub(super) fn try_append(&self, arrival: Arrival) -> Option<u32> {
        let mut log = self.0.lock();
        let can_wait = arrival.time < log.open_until
            && log.awaited_peers & get_peer_bit(arrival.sender) == 0
            && log.arrivals.len() < ARRIVAL_COUNT_MAX;
        can_wait.then(|| {
            log.arrivals.push(arrival);
            log.slot
        })
    }

    pub(super) fn prefetch_next_entry(&self) {
        let log = self.0.lock();
        branches::prefetch_write_data::<_, 0>(log.arrivals.as_ptr_range().end);
    }

    pub(super) fn prefetch_arrivals(&self) {
        prefetch_value(&self.0.lock().arrivals[..]);
    }

    /// Moves the proofs to the mailbox of `session`.
    pub(super) fn apply_arrivals(&self, session: &mut Session) {
        self.0.lock().apply_arrivals(session);
    }

    /// Does [`Self::apply_arrivals`] if the log accepts no more.
    pub(super) fn apply_if_full(&self, session: &mut Session) {
        let mut log = self.0.lock();
        if log.arrivals.len() == ARRIVAL_COUNT_MAX {
            log.apply_arrivals(session);
        }
    }

    /// Does [`Self::apply_arrivals`], and then accepts the refreshes that `session` would not push. Only
    /// a sync whose `origin` is direct can make it await more peers.
    pub(super) fn reopen(&self, now: MonotonicTime, session: &mut Session, origin: Origin) {
        let mut log = self.0.lock();
        log.apply_arrivals(session);
        if origin == Origin::Direct || log.awaited_peers != 0 {
            let links = session.mailbox.links.iter_links();
            let awaited =
                links.filter(|(_, link)| now < link.awaited_until || link.is_pose_expected);
            log.awaited_peers = awaited.fold(0, |bits, (peer, _)| bits | get_peer_bit(peer));
        }
        let expiry = session.mailbox.get_primary_expiry();
        log.open_until = expiry
            .filter(|&expiry| session.has_route(expiry))
            .unwrap_or_default();
        log.slot = session.slot;
        log.arrivals.reserve_exact(ARRIVAL_COUNT_MAX);
    }

    /// Accepts no further proofs, because the recipient has lost its grant.
    pub(super) fn close(&self) {
        self.0.lock().open_until = MonotonicTime::ZERO;
    }
}

impl LogState {
    fn apply_arrivals(&mut self, session: &mut Session) {
        // Otherwise the proofs are for an earlier holder of the grant index.
        if self.slot == session.slot {
            for arrival in &self.arrivals {
                let proof = StoredProof {
                    arrival_time: arrival.time,
                    sequence: arrival.sequence,
                    stamp: ProofStamp {
                        time_ms: arrival.time_ms,
                        nonce: arrival.nonce,
                        grant_version_byte: arrival.grant_version_byte,
                    },
                    pose: None,
                    proof: create_refresh(arrival.tag),
                };
                // While the log is open, the origin of a refresh has no effect.
                session.mailbox.store_proof(
                    arrival.time,
                    (arrival.sender, arrival.has_ambiguous_version),
                    proof,
                    Origin::Forwarded,
                );
            }
        }
        self.arrivals.clear();
    }
}

fn create_refresh(tag: [u8; 8]) -> KeyProof {
    KeyProof {
        kind: ProofKind::Refresh,
        has_contact: true,
        echo: None,
        tag,
    }
}

fn get_peer_bit(peer: GrantIndex) -> u64 {
    1 << (peer.0 % u64::BITS)
}
