//! The proofs that need no push, in a short log for each recipient's grant index.
//!
//! Storing a proof in a mailbox reads about ten cache lines of its recipient, one after the other. So
//! senders only append most proofs here, which takes two cache lines that can be prefetched. The
//! recipient's sync then stores them while its mailbox is in the cache (`journal/gateway-throughput.md`).
//!
//! A gateway that is only the robot's backup rarely needs its mailbox. There, new proofs overwrite those
//! of the previous period, and a [`SendLog`] defers the records of the robot's own proofs.
//!
//! Both logs must be applied before the mailbox's links are read. An [`ArrivalLog`] must be reopened after
//! any change that makes a proof urgent. Its lock comes after that of the session.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_core::session::{KeyProof, PeerName, ProofItem, ProofKind, ProofSet, ProofStamp};
use qlease_core::{GrantIndex, MonotonicTime};

use super::links::{KEY_PROOF_LIFETIME, StoredProof};
use super::mailbox::{Mailbox, Origin};
use super::session::Session;
use crate::catalog::Site;
use crate::prefetch::prefetch_value;

/// The proofs of one period from 32 peers. The next one makes its sender apply the log.
const ARRIVAL_COUNT_MAX: usize = 32;
/// By this age, a peer has sent a newer proof unless its contact has ended.
const SUPERSEDED_AGE: Duration = Duration::from_millis(1100);
/// The proofs for 32 peers within their lifetime, and one more set.
const SEND_COUNT_MAX: usize = 4 * ARRIVAL_COUNT_MAX;

/// The kinds that can wait, indexed by the lowest bits of [`Arrival::flags`].
const KINDS: [ProofKind; 3] = [ProofKind::Request, ProofKind::Answer, ProofKind::Refresh];
const KIND_MASK: u8 = 0x03;
const HAS_CONTACT_FLAG: u8 = 0x04;
const AMBIGUOUS_VERSION_FLAG: u8 = 0x08;

/// A [`StoredProof`] without a pose and a clock echo, in half a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub(super) struct Arrival {
    time: MonotonicTime,
    sender: GrantIndex,
    sequence: u32,
    time_ms: u16,
    nonce: [u8; 4],
    grant_version_byte: u8,
    flags: u8,
    tag: [u8; 8],
}

impl Arrival {
    /// Returns `None` if `proof` of `set` can never wait. The sender is as for [`Mailbox::store_proof`].
    pub(super) fn new(
        time: MonotonicTime,
        (sender, has_ambiguous_version): (GrantIndex, bool),
        set: &ProofSet,
        proof: &KeyProof,
    ) -> Option<Self> {
        let kind_index = KINDS.iter().position(|&kind| kind == proof.kind)? as u8;
        (set.pose.is_none() && proof.echo.is_none()).then_some(Self {
            time,
            sender,
            sequence: set.sequence,
            time_ms: set.stamp.time_ms,
            nonce: set.stamp.nonce,
            grant_version_byte: set.stamp.grant_version_byte,
            flags: kind_index
                | (HAS_CONTACT_FLAG * u8::from(proof.has_contact))
                | (AMBIGUOUS_VERSION_FLAG * u8::from(has_ambiguous_version)),
            tag: proof.tag,
        })
    }

    fn get_kind(&self) -> ProofKind {
        KINDS[usize::from(self.flags & KIND_MASK)]
    }

    fn store_proof(&self, mailbox: &mut Mailbox) {
        let proof = StoredProof {
            arrival_time: self.time,
            sequence: self.sequence,
            stamp: ProofStamp {
                time_ms: self.time_ms,
                nonce: self.nonce,
                grant_version_byte: self.grant_version_byte,
            },
            pose: None,
            proof: KeyProof {
                kind: self.get_kind(),
                has_contact: self.flags & HAS_CONTACT_FLAG != 0,
                echo: None,
                tag: self.tag,
            },
        };
        let sender = (self.sender, self.flags & AMBIGUOUS_VERSION_FLAG != 0);
        // While the log is open, the origin of these kinds has no effect.
        mailbox.store_proof(self.time, sender, proof, Origin::Forwarded);
    }
}

#[derive(Debug, Default)]
#[repr(align(64))]
pub(super) struct ArrivalLog(Mutex<LogState>);

#[derive(Debug, Default)]
struct LogState {
    /// The recipient's session.
    slot: u32,
    /// Whether another gateway is the recipient's primary, which pushes its requests.
    is_backup: bool,
    /// Until when the recipient has a route and a primary gateway. Without one, every proof is pushed.
    open_until: MonotonicTime,
    /// The [`get_peer_bit`] of each peer whose next proof the recipient awaits.
    awaited_peers: u64,
    arrivals: VecDeque<Arrival>,
}

impl ArrivalLog {
    /// Appends `arrival` if it can wait, and then returns the recipient's slot.
    pub(super) fn try_append(&self, arrival: Arrival) -> Option<u32> {
        let mut log = self.0.lock();
        if arrival.time >= log.open_until
            || log.awaited_peers & get_peer_bit(arrival.sender) != 0
            || arrival.get_kind() == ProofKind::Request && !log.is_backup
        {
            return None;
        }
        if log.arrivals.len() == ARRIVAL_COUNT_MAX {
            let is_backup = log.is_backup;
            log.arrivals
                .pop_front_if(|oldest| is_backup && oldest.time + SUPERSEDED_AGE <= arrival.time)?;
        }
        log.arrivals.push_back(arrival);
        Some(log.slot)
    }

    pub(super) fn prefetch_next_entry(&self) {
        let log = self.0.lock();
        let entries = log.arrivals.as_slices().0.as_ptr_range();
        let is_full = log.arrivals.len() == ARRIVAL_COUNT_MAX;
        branches::prefetch_write_data::<_, 0>(if is_full { entries.start } else { entries.end });
    }

    pub(super) fn prefetch_arrivals(&self) {
        prefetch_value(self.0.lock().arrivals.as_slices().0);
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

    /// Accepts the proofs that `session` would not push. Only a sync whose `origin` is direct can make
    /// it await more peers.
    pub(super) fn reopen(&self, now: MonotonicTime, session: &mut Session, origin: Origin) {
        let mut log = self.0.lock();
        if origin == Origin::Direct || log.awaited_peers != 0 || log.slot != session.slot {
            log.apply_arrivals(session);
            let links = session.mailbox.links.iter_links();
            let awaited =
                links.filter(|(_, link)| now < link.awaited_until || link.is_pose_expected);
            log.awaited_peers = awaited.fold(0, |bits, (peer, _)| bits | get_peer_bit(peer));
        }
        let expiry = session.mailbox.get_primary_expiry();
        log.open_until = expiry
            .filter(|&expiry| session.has_route(expiry))
            .unwrap_or_default();
        log.is_backup = session.mailbox.has_other_primary(now) == Some(true);
        log.slot = session.slot;
        let free_count = ARRIVAL_COUNT_MAX - log.arrivals.len();
        log.arrivals.reserve_exact(free_count);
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
            self.arrivals
                .iter()
                .for_each(|arrival| arrival.store_proof(&mut session.mailbox));
        }
        self.arrivals.clear();
    }
}

fn get_peer_bit(peer: GrantIndex) -> u64 {
    1 << (peer.0 % u64::BITS)
}

/// The time, and the recipient's grant index and slot, of each forwarded proof of one robot. Oldest first.
#[derive(Debug, Default)]
pub(super) struct SendLog(VecDeque<(MonotonicTime, GrantIndex, u32)>);

impl SendLog {
    /// Returns whether the log has replaced the call of [`Mailbox::record_sent_proof`] for `item`.
    pub(super) fn try_append(&mut self, now: MonotonicTime, item: &ProofItem, slot: u32) -> bool {
        let (PeerName::Index(peer), false) = (&item.peer, item.needs_grant) else {
            return false;
        };
        self.0
            .pop_front_if(|(time, ..)| *time + KEY_PROOF_LIFETIME <= now);
        let has_space = self.0.len() < SEND_COUNT_MAX;
        if has_space {
            self.0.push_back((now, *peer, slot));
        }
        has_space
    }

    pub(super) fn apply_sends(&mut self, site: &Site, mailbox: &mut Mailbox) {
        for (time, peer, slot) in std::mem::take(&mut self.0) {
            if mailbox
                .links
                .find_link(peer)
                .is_none_or(|link| link.proof_sent_at <= time)
            {
                mailbox.record_recipient((time, site), (peer, Some(slot)), false);
            }
        }
    }
}
