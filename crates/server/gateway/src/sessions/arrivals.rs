//! The proofs that need no push, in a short log for each recipient's grant index.
//!
//! Storing a proof in a mailbox reads about ten cache lines of its recipient, one after the other. So
//! senders only append most proofs here, which takes two cache lines that can be loaded in advance. The
//! recipient's sync then stores them while its mailbox is in the cache (`journal/gateway-throughput.md`).
//!
//! A gateway that is only the robot's backup rarely needs its mailbox. There, new proofs overwrite those
//! of the previous period, and a [`SendLog`](super::send_log::SendLog) defers the records of the robot's own proofs.
//!
//! Both logs must be applied before the mailbox's links are read. An [`ArrivalLog`] must be reopened after
//! any change that makes a proof urgent. Its lock comes after that of the session.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use qlease_core::session::{KeyProof, ProofKind, ProofSet, ProofStamp};
use qlease_core::{GrantIndex, MonotonicTime};

use super::links::StoredProof;
use super::mailbox::{Mailbox, Origin};
use super::session::Session;

/// The proofs of one period from 32 peers. The next one makes its sender apply the log.
const ARRIVAL_COUNT_MAX: usize = 32;
/// By this age, a peer has sent a newer proof unless its contact has ended.
const SUPERSEDED_AGE: Duration = Duration::from_millis(1100);

/// The kinds that can wait, indexed by the lowest bits of [`Arrival::flags`].
const KINDS: [ProofKind; 3] = [ProofKind::Request, ProofKind::Answer, ProofKind::Refresh];
const KIND_MASK: u8 = 0x03;
const HAS_CONTACT_FLAG: u8 = 0x04;
const AMBIGUOUS_VERSION_FLAG: u8 = 0x08;

/// A [`StoredProof`] without a pose and a clock echo.
#[derive(Clone, Copy, Debug)]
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
    #[inline]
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

    /// Returns false if `proof` of `set` is likely to need its recipient's session.
    pub(super) fn can_wait(set: &ProofSet, proof: &KeyProof) -> bool {
        set.pose.is_none() && proof.echo.is_none() && proof.kind == ProofKind::Refresh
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

/// An [`Arrival`] in half a cache line. It is accessed under its log's lock, except by [`load_entry`].
#[derive(Debug, Default)]
#[repr(align(32))]
struct Entry([AtomicU64; 4]);

impl Entry {
    #[inline]
    fn write_arrival(&self, arrival: Arrival) {
        let [a, b, c, d] = arrival.nonce;
        let [e, f] = arrival.time_ms.to_le_bytes();
        let words = [
            arrival.time.0,
            u64::from(arrival.sender.0) | u64::from(arrival.sequence) << u32::BITS,
            u64::from_le_bytes([a, b, c, d, e, f, arrival.grant_version_byte, arrival.flags]),
            u64::from_le_bytes(arrival.tag),
        ];
        (self.0.iter().zip(words)).for_each(|(word, value)| word.store(value, Relaxed));
    }

    #[inline]
    fn read_arrival(&self) -> Arrival {
        let [time, numbers, stamp, tag] = self.0.each_ref().map(|word| word.load(Relaxed));
        let [a, b, c, d, e, f, grant_version_byte, flags] = stamp.to_le_bytes();
        Arrival {
            time: MonotonicTime(time),
            sender: GrantIndex(numbers as u32),
            sequence: (numbers >> u32::BITS) as u32,
            time_ms: u16::from_le_bytes([e, f]),
            nonce: [a, b, c, d],
            grant_version_byte,
            flags,
            tag: tag.to_le_bytes(),
        }
    }
}

/// Loads `entry` into the CPU cache. A prefetch instruction would often be dropped.
fn load_entry(entry: &Entry) {
    std::hint::black_box(entry.0[0].load(Relaxed));
}

#[derive(Debug, Default)]
#[repr(align(64))]
pub(super) struct ArrivalLog {
    state: Mutex<LogState>,
    /// The number of appends since the log was last empty. It changes only under the lock.
    append_count: AtomicU32,
    /// A ring, which exists once the log has been opened.
    entries: OnceLock<Box<[Entry; ARRIVAL_COUNT_MAX]>>,
}

const _: () = assert!(size_of::<ArrivalLog>() == 64);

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
}

impl ArrivalLog {
    /// Appends `arrival` if it can wait, and then returns the recipient's slot.
    #[inline]
    pub(super) fn try_append(&self, arrival: Arrival) -> Option<u32> {
        let state = self.state.lock();
        if arrival.time >= state.open_until
            || state.awaited_peers & get_peer_bit(arrival.sender) != 0
            || arrival.get_kind() == ProofKind::Request && !state.is_backup
        {
            return None;
        }
        let count = self.get_append_count();
        let entry = &self.entries.get()?[count % ARRIVAL_COUNT_MAX];
        if count >= ARRIVAL_COUNT_MAX
            && !(state.is_backup && entry.read_arrival().time + SUPERSEDED_AGE <= arrival.time)
        {
            return None;
        }
        entry.write_arrival(arrival);
        // A full ring keeps its position, and the count stays small.
        let count = if count + 1 == 2 * ARRIVAL_COUNT_MAX {
            ARRIVAL_COUNT_MAX
        } else {
            count + 1
        };
        self.append_count.store(count as u32, Relaxed);
        Some(state.slot)
    }

    /// Loads what [`Self::try_append`] needs into the CPU cache. It takes no lock, so the misses of many logs overlap.
    #[inline]
    pub(super) fn load_next_entry(&self) {
        if let Some(entries) = self.entries.get() {
            load_entry(&entries[self.get_append_count() % ARRIVAL_COUNT_MAX]);
        }
    }

    /// Loads what [`Self::apply_arrivals`] needs into the CPU cache.
    pub(super) fn load_arrivals(&self) {
        if let Some(entries) = self.entries.get() {
            entries
                .iter()
                .take(self.get_append_count() + 1)
                .step_by(2)
                .for_each(load_entry);
        }
    }

    /// Moves the proofs to the mailbox of `session`.
    pub(super) fn apply_arrivals(&self, session: &mut Session) {
        self.move_arrivals(&self.state.lock(), session);
    }

    /// Does [`Self::apply_arrivals`] if the log accepts no more.
    pub(super) fn apply_if_full(&self, session: &mut Session) {
        if self.get_append_count() >= ARRIVAL_COUNT_MAX {
            self.apply_arrivals(session);
        }
    }

    /// Accepts the proofs that `session` would not push. Only a sync whose `origin` is direct can make
    /// it await more peers.
    pub(super) fn reopen(&self, now: MonotonicTime, session: &mut Session, origin: Origin) {
        self.entries.get_or_init(Box::default);
        let mut state = self.state.lock();
        if origin == Origin::Direct || state.awaited_peers != 0 || state.slot != session.slot {
            self.move_arrivals(&state, session);
            let links = session.mailbox.links.iter_links();
            let awaited =
                links.filter(|(_, link)| now < link.awaited_until || link.is_pose_expected);
            state.awaited_peers = awaited.fold(0, |bits, (peer, _)| bits | get_peer_bit(peer));
        }
        let expiry = session.mailbox.get_primary_expiry();
        state.open_until = expiry
            .filter(|&expiry| session.has_route(expiry))
            .unwrap_or_default();
        state.is_backup = session.mailbox.has_other_primary(now) == Some(true);
        state.slot = session.slot;
    }

    /// Accepts no further proofs, because the recipient has lost its grant.
    pub(super) fn close(&self) {
        self.state.lock().open_until = MonotonicTime::ZERO;
    }

    fn get_append_count(&self) -> usize {
        self.append_count.load(Relaxed) as usize
    }

    fn move_arrivals(&self, state: &MutexGuard<LogState>, session: &mut Session) {
        let count = self.get_append_count();
        // Otherwise the proofs are for an earlier holder of the grant index.
        if state.slot == session.slot
            && let Some(entries) = self.entries.get()
        {
            for number in count.saturating_sub(ARRIVAL_COUNT_MAX)..count {
                let arrival = entries[number % ARRIVAL_COUNT_MAX].read_arrival();
                arrival.store_proof(&mut session.mailbox);
            }
        }
        self.append_count.store(0, Relaxed);
    }
}

fn get_peer_bit(peer: GrantIndex) -> u64 {
    1 << (peer.0 % u64::BITS)
}
