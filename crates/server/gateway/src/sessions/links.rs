//! What a gateway holds about each of one robot's peers. The proofs in the links are the robot's inbox.
//!
//! A sender has one link, which its newer proof overwrites. So no sender can displace or delay the
//! proof of another, and the senders' rate limits bound the links.

use std::time::Duration;

use qlease_core::pose::StampedPose;
use qlease_core::session::{KeyProof, ProofStamp};
use qlease_core::{GrantIndex, MonotonicTime};
use smallvec::SmallVec;

use crate::prefetch::prefetch_value;

/// How long a key proof gives trust (R9). After that, its recipient needs no notice.
pub(super) const KEY_PROOF_LIFETIME: Duration = Duration::from_secs(3);

/// Grant indexes share a bit of [`KnownGrants`] modulo this, which bounds it to 2 kB.
const KNOWN_GRANT_BIT_COUNT: u32 = 1 << 14;

/// With 30 links, a fifth of them share a hint.
const HINT_COUNT: usize = 128;

/// A peer's proof, with the fields of its sync.
#[derive(Clone, Copy, Debug)]
pub(super) struct StoredProof {
    pub(super) arrival_time: MonotonicTime,
    pub(super) sequence: u32,
    pub(super) stamp: ProofStamp,
    pub(super) pose: Option<StampedPose>,
    pub(super) proof: KeyProof,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ProofState {
    /// It waits for the next scheduled sync.
    #[default]
    Stored,
    /// It leaves with the next delivery of any kind.
    Urgent,
    Delivered,
    /// It left with the reply to the last scheduled sync, which a retry repeats.
    InLastReply,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum GrantState {
    #[default]
    Idle,
    /// The peer's grant leaves with the next delivery.
    Due,
    /// It left with the reply to the last scheduled sync.
    InLastReply,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Link {
    pub(super) proof: Option<StoredProof>,
    pub(super) proof_state: ProofState,
    pub(super) grant_state: GrantState,
    /// Whether the robot's last item for the peer showed that it lacks the peer's grant.
    pub(super) needs_id: bool,
    /// Whether a reply has had the nonce and the version byte of `proof`, so that the next can omit them.
    pub(super) is_stamp_delivered: bool,
    /// Whether a held reply waits for the peer's pose.
    pub(super) is_pose_expected: bool,
    /// Whether the reply that is being written omits the stored proof.
    pub(super) is_deferred: bool,
    /// Whether the peer's grant has a version that its version byte does not identify.
    pub(super) has_ambiguous_version: bool,
    /// The peer's session, once the robot has sent it a proof.
    pub(super) peer_slot: Option<u32>,
    /// The low bits of the version of the last grant that the robot was sent.
    pub(super) sent_grant_version: u16,
    pub(super) grant_sent_at: MonotonicTime,
    /// When the robot last sent the peer a proof.
    pub(super) proof_sent_at: MonotonicTime,
    /// Until when a proof that this gateway delivered can give trust.
    pub(super) trusted_until: MonotonicTime,
    /// Until when the peer's next proof is pushed.
    pub(super) awaited_until: MonotonicTime,
}

impl Link {
    /// Returns the peer's proof if it arrived within `age_max`.
    pub(super) fn get_proof(&self, now: MonotonicTime, age_max: Duration) -> Option<&StoredProof> {
        let proof = self.proof.as_ref();
        proof.filter(|proof| now < proof.arrival_time + age_max)
    }

    pub(super) fn is_delivered(&self) -> bool {
        matches!(
            self.proof_state,
            ProofState::Delivered | ProofState::InLastReply
        )
    }

    fn is_unused(&self, now: MonotonicTime) -> bool {
        self.get_proof(now, KEY_PROOF_LIFETIME).is_none()
            && self.grant_state != GrantState::Due
            && !self.is_pose_expected
            && (self.proof_sent_at.max(self.grant_sent_at) + KEY_PROOF_LIFETIME)
                .max(self.trusted_until)
                .max(self.awaited_until)
                <= now
    }
}

/// The links by the index of the peer's grant.
#[derive(Debug)]
pub(super) struct Links {
    /// Apart from `links`, so that a search reads few cache lines.
    indexes: SmallVec<[GrantIndex; 40]>,
    /// The low byte of the position at which a peer with each [`hash_peer`] was last found. It saves most searches.
    position_hints: [u8; HINT_COUNT],
    links: Vec<Link>,
}

impl Default for Links {
    fn default() -> Self {
        Self {
            indexes: SmallVec::new(),
            position_hints: [0; HINT_COUNT],
            links: Vec::new(),
        }
    }
}

fn hash_peer(peer: GrantIndex) -> usize {
    (peer.0.wrapping_mul(0x9e37_79b9) >> (u32::BITS - HINT_COUNT.ilog2())) as usize
}

impl Links {
    pub(super) fn find_link(&mut self, peer: GrantIndex) -> Option<&mut Link> {
        let position = self.find_position(peer)?;
        Some(&mut self.links[position])
    }

    #[inline]
    pub(super) fn find_or_insert_link(
        &mut self,
        now: MonotonicTime,
        peer: GrantIndex,
    ) -> &mut Link {
        let position = self
            .find_position(peer)
            .unwrap_or_else(|| self.insert_link(now, peer));
        &mut self.links[position]
    }

    #[inline(never)]
    fn insert_link(&mut self, now: MonotonicTime, peer: GrantIndex) -> usize {
        if self.links.len() == self.links.capacity() {
            self.remove_unused_links(now);
            if self.links.capacity() < self.links.len() + 2 {
                self.links.reserve_exact(4 + self.links.len() / 8);
            }
        }
        let position = self.links.len();
        self.position_hints[hash_peer(peer)] = position as u8;
        self.indexes.push(peer);
        self.links.push(Link::default());
        position
    }

    #[inline]
    fn find_position(&mut self, peer: GrantIndex) -> Option<usize> {
        let hint = &mut self.position_hints[hash_peer(peer)];
        if self.indexes.get(usize::from(*hint)) == Some(&peer) {
            return Some(usize::from(*hint));
        }
        search_peer(&self.indexes, peer).inspect(|&position| *hint = position as u8)
    }

    pub(super) fn load_links(&self) {
        prefetch_value(&self.indexes[..]);
        // Prefetch instructions beyond the CPU's few miss buffers would be dropped, so this reads each cache line.
        let fields = self.links.iter().map(|link| {
            u8::from(link.proof.is_some()) ^ u8::from(link.needs_id) ^ link.trusted_until.0 as u8
        });
        std::hint::black_box(fields.fold(0, |left, right| left ^ right));
    }

    pub(super) fn iter_links(&mut self) -> impl Iterator<Item = (GrantIndex, &mut Link)> {
        self.indexes.iter().copied().zip(&mut self.links)
    }

    pub(super) fn remove_unused_links(&mut self, now: MonotonicTime) {
        for index in (0..self.links.len()).rev() {
            if self.links[index].is_unused(now) {
                self.indexes.swap_remove(index);
                self.links.swap_remove(index);
                if let Some(&moved) = self.indexes.get(index) {
                    self.position_hints[hash_peer(moved)] = index as u8;
                }
            }
        }
        if self.links.capacity() > 16 + 2 * self.links.len() {
            self.links.shrink_to_fit();
            self.indexes.shrink_to_fit();
        }
    }
}

/// A peer has one entry at most. Without an early exit the loop is vectorized, and mispredicts no branch.
#[inline(never)]
fn search_peer(indexes: &[GrantIndex], peer: GrantIndex) -> Option<usize> {
    let number = indexes
        .iter()
        .enumerate()
        .fold(0, |found, (position, &other)| {
            found | ((position as u32 + 1) & u32::from(other == peer).wrapping_neg())
        });
    (number as usize).checked_sub(1)
}

/// The grants that a robot's process probably holds. After a wrong guess, the robot asks.
#[derive(Debug, Default)]
pub(super) struct KnownGrants(Vec<u8>);

impl KnownGrants {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn contains(&self, index: GrantIndex) -> bool {
        let (byte_index, mask) = locate_bit(index);
        self.0.get(byte_index).is_some_and(|byte| byte & mask != 0)
    }

    pub(super) fn insert(&mut self, index: GrantIndex) {
        let (byte_index, mask) = locate_bit(index);
        if self.0.len() <= byte_index {
            self.0.resize((byte_index + 1).next_power_of_two(), 0);
        }
        self.0[byte_index] |= mask;
    }
}

fn locate_bit(index: GrantIndex) -> (usize, u8) {
    let bit_index = index.0 % KNOWN_GRANT_BIT_COUNT;
    (bit_index as usize / 8, 1 << (bit_index % 8))
}
