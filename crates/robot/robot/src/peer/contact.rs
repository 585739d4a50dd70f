//! The peers that the application currently senses.

use alloc::boxed::Box;
use core::hash::BuildHasher;
use core::net::SocketAddr;
use core::time::Duration;

use foldhash::fast::FixedState;
use qlease_core::{MonotonicTime, RobotId, ZoneSet};
use smallvec::SmallVec;

use super::cache::{CACHED_PEER_COUNT_MAX, EntryIndex, GrantState, PeerCache};
use super::exchange::Initiator;
use super::message::{Nonce, ProofRequest};
use super::pacing::RateLimit;
use super::{ContactError, DistrustReason};

/// R9: how long after its creation an answered nonce proves possession of the key.
pub const KEY_PROOF_LIFETIME: Duration = Duration::from_secs(3);

/// Simultaneous contacts: 25 times the usual number of neighbours.
pub const CONTACT_COUNT_MAX: usize = 256;

const _: () = assert!(CONTACT_COUNT_MAX < CACHED_PEER_COUNT_MAX);

/// Contacts that are stored in the robot itself. With ten on average, 25 at once are rare.
const INLINE_CONTACT_COUNT: usize = 24;

/// Key exchange replies and proofs a second for one contact. A cold contact needs three.
const CONTACT_REPLY_RATE: u32 = 10;

/// Identifies one contact. A handle is never reused, so that of an ended contact stays untrusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerHandle(u64);

impl PeerHandle {
    #[inline]
    fn get_slot_index(self) -> usize {
        self.0 as usize % CONTACT_COUNT_MAX
    }
}

/// The fields that checks and searches read. Cache misses dominate the cost of both, so all other
/// fields are in [`PeerSession`] (`journal/robot-cost.md`).
pub(super) struct Contact {
    pub(super) handle: PeerHandle,
    /// The end of the key proof (R9). It refers to the key hash of `entry`.
    pub(super) key_proof_deadline: MonotonicTime,
    entry: Option<EntryIndex>,
    /// The result of [`Self::read_grant`]. Every change to the grant of a linked entry must be
    /// followed by [`Self::refresh_grant`].
    zones: Result<ZoneSet, DistrustReason>,
    /// The key ID of `entry` when it was linked.
    key_id: u32,
    robot_id_hash: u32,
    /// The robot with the smaller ID sends first, so that one three-message exchange serves both.
    pub(super) is_leader: bool,
    /// The peer reported that it lacks the pair key of `entry`.
    pub(super) is_key_rejected: bool,
    /// Transmissions since the last progress.
    pub(super) attempt_count: u8,
    pub(super) send_at: MonotonicTime,
    pub(super) session: Box<PeerSession>,
}

/// The fields of a contact that only its own datagrams need.
pub(super) struct PeerSession {
    pub(super) last_sent_at: MonotonicTime,
    pub(super) address: SocketAddr,
    pub(super) robot_id: RobotId,
    pub(super) exchange: Option<Initiator>,
    pub(super) pending_nonce: Option<IssuedNonce>,
    /// The last two, newest first: a message in transit may still be bound to the older one.
    pub(super) answered_nonces: [Option<IssuedNonce>; 2],
    /// The low byte of the grant version that the peer last announced.
    pub(super) announced_version_byte: Option<u8>,
    /// The peer has sent a challenge, so it has a contact with this robot too.
    pub(super) is_mutual: bool,
    /// The peer's latest answer had no proof, and none has arrived since.
    pub(super) is_proof_outstanding: bool,
    /// The proof request of the latest challenge.
    pub(super) last_proof_request: Option<ProofRequest>,
    /// A request of the peer that no own proof satisfied yet.
    pub(super) unanswered_request: Option<ProofRequest>,
    pub(super) reply_limit: RateLimit<CONTACT_REPLY_RATE>,
}

pub(super) struct IssuedNonce {
    pub(super) nonce: Nonce,
    pub(super) created_at: MonotonicTime,
    /// The highest sequence number of an application message verified since `created_at`.
    pub(super) highest_sequence: u64,
}

impl Contact {
    pub(super) fn get_entry(&self) -> Option<EntryIndex> {
        self.entry
    }

    /// Returns the peer's zones if it has a verified grant and a fresh key proof (R9).
    #[inline]
    pub(super) fn get_zones(
        &self,
        cache: &PeerCache,
        now: MonotonicTime,
    ) -> Result<&ZoneSet, DistrustReason> {
        debug_assert_eq!(self.zones.as_ref().ok(), self.read_grant(cache).ok());
        match &self.zones {
            Err(DistrustReason::GrantRemoved) => Err(DistrustReason::GrantRemoved),
            _ if now >= self.key_proof_deadline => Err(DistrustReason::NoKeyProof),
            zones => zones.as_ref().map_err(|reason| *reason),
        }
    }

    /// Copies the grant of the linked entry into the contact.
    pub(super) fn refresh_grant(&mut self, cache: &PeerCache) {
        self.zones = self.read_grant(cache).cloned();
    }

    /// Returns the zones of the linked entry, if it has a verified grant for this contact's robot ID.
    fn read_grant<'a>(&self, cache: &'a PeerCache) -> Result<&'a ZoneSet, DistrustReason> {
        let entry = &cache[self.entry.ok_or(DistrustReason::NoKeyProof)?];
        match &entry.grant {
            GrantState::Removed => Err(DistrustReason::GrantRemoved),
            GrantState::Unknown => Err(DistrustReason::NoGrant),
            GrantState::Verified { .. } if entry.get_robot_id() != Some(&self.session.robot_id) => {
                Err(DistrustReason::IdentityMismatch)
            }
            GrantState::Verified { zones, .. } => Ok(zones),
        }
    }

    /// Links the contact to `entry`. A key proof never carries over to another entry.
    pub(super) fn link_entry(&mut self, cache: &mut PeerCache, entry: Option<EntryIndex>) {
        if self.entry != entry {
            self.key_proof_deadline = MonotonicTime::ZERO;
            self.session.answered_nonces = [None, None];
        }
        if let Some(previous) = self.entry {
            cache[previous].link_count -= 1;
        }
        if let Some(index) = entry {
            cache[index].link_count += 1;
            self.key_id = cache[index].get_key().get_peer_key_id();
        }
        self.entry = entry;
        self.refresh_grant(cache);
    }

    /// Continues with the pair key of `entry`, and ends any key exchange.
    pub(super) fn adopt_key(&mut self, cache: &mut PeerCache, entry: Option<EntryIndex>) {
        self.link_entry(cache, entry);
        self.session.exchange = None;
        self.is_key_rejected = false;
        self.attempt_count = 0;
    }

    pub(super) fn needs_key(&self) -> bool {
        self.entry.is_none() || self.is_key_rejected
    }

    pub(super) fn iter_nonces(&self) -> impl Iterator<Item = &Nonce> {
        self.session
            .pending_nonce
            .iter()
            .chain(&self.session.answered_nonces[0])
            .map(|issued| &issued.nonce)
    }

    pub(super) fn iter_issued_nonces_mut(&mut self) -> impl Iterator<Item = &mut IssuedNonce> {
        self.session
            .answered_nonces
            .iter_mut()
            .flatten()
            .chain(&mut self.session.pending_nonce)
    }

    pub(super) fn is_nonce_pending(&self, nonce: &Nonce) -> bool {
        self.session
            .pending_nonce
            .as_ref()
            .is_some_and(|issued| issued.nonce == *nonce)
    }
}

/// The contacts by slot. Searches are linear, because a robot has about ten.
#[derive(Default)]
pub(super) struct ContactTable {
    slots: SmallVec<[Option<Contact>; INLINE_CONTACT_COUNT]>,
    insertion_count: u64,
}

impl ContactTable {
    #[inline]
    pub(super) fn get(&self, handle: PeerHandle) -> Option<&Contact> {
        self.slots
            .get(handle.get_slot_index())?
            .as_ref()
            .filter(|contact| contact.handle == handle)
    }

    pub(super) fn get_mut(&mut self, handle: PeerHandle) -> Option<&mut Contact> {
        self.slots
            .get_mut(handle.get_slot_index())?
            .as_mut()
            .filter(|contact| contact.handle == handle)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Contact> {
        self.slots.iter().flatten()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Contact> {
        self.slots.iter_mut().flatten()
    }

    pub(super) fn iter_linked_mut(
        &mut self,
        entry: EntryIndex,
    ) -> impl Iterator<Item = &mut Contact> {
        self.iter_mut()
            .filter(move |contact| contact.entry == Some(entry))
    }

    pub(super) fn find_by_robot_id(&self, robot_id: &RobotId) -> Option<PeerHandle> {
        let hash = hash_robot_id(robot_id);
        self.iter()
            .find(|contact| contact.robot_id_hash == hash && contact.session.robot_id == *robot_id)
            .map(|contact| contact.handle)
    }

    /// Finds a linked entry that probably has `key_id`, without reading the cache.
    pub(super) fn find_entry_by_key_id(&self, key_id: u32) -> Option<EntryIndex> {
        self.iter().find(|contact| contact.key_id == key_id)?.entry
    }

    pub(super) fn insert(
        &mut self,
        robot_id: &RobotId,
        address: SocketAddr,
        is_leader: bool,
    ) -> Result<&mut Contact, ContactError> {
        let slot_index = self
            .slots
            .iter()
            .position(Option::is_none)
            .unwrap_or(self.slots.len());
        if slot_index == CONTACT_COUNT_MAX {
            return Err(ContactError::TooManyContacts);
        }
        if slot_index == self.slots.len() {
            self.slots.push(None);
        }
        self.insertion_count += 1;
        Ok(self.slots[slot_index].insert(Contact {
            handle: PeerHandle(self.insertion_count * CONTACT_COUNT_MAX as u64 + slot_index as u64),
            key_proof_deadline: MonotonicTime::ZERO,
            entry: None,
            zones: Err(DistrustReason::NoKeyProof),
            key_id: 0,
            robot_id_hash: hash_robot_id(robot_id),
            is_leader,
            is_key_rejected: false,
            attempt_count: 0,
            send_at: MonotonicTime::ZERO,
            session: Box::new(PeerSession {
                last_sent_at: MonotonicTime::ZERO,
                address,
                robot_id: robot_id.clone(),
                exchange: None,
                pending_nonce: None,
                answered_nonces: [None, None],
                announced_version_byte: None,
                is_mutual: false,
                is_proof_outstanding: false,
                last_proof_request: None,
                unanswered_request: None,
                reply_limit: RateLimit::default(),
            }),
        }))
    }

    pub(super) fn remove(&mut self, handle: PeerHandle) -> Option<Contact> {
        self.slots
            .get_mut(handle.get_slot_index())?
            .take_if(|contact| contact.handle == handle)
    }
}

fn hash_robot_id(robot_id: &RobotId) -> u32 {
    FixedState::default().hash_one(robot_id) as u32
}
