//! The peers that the application currently senses.

use alloc::boxed::Box;
use core::hash::BuildHasher;
use core::net::SocketAddr;
use core::time::Duration;

use foldhash::fast::FixedState;
use qlease_core::{MonotonicTime, RobotId, SiteVersion, ZoneSet};
use smallvec::SmallVec;

use super::cache::{EntryIndex, GrantState, PeerCache};
use super::grant::GrantQuery;
use super::key::PairKey;
use super::message::ProofRequest;
use super::nonce::{IssuedNonces, PeerNonces};
use super::reply_limit::ReplyLimit;
use super::route::{ContactRouting, Route, Urgency};
use super::state::ContactState;
use super::{ContactError, DistrustReason};
use crate::TrafficClass;

/// R9: how long after its creation an answered nonce proves possession of the key.
pub const KEY_PROOF_LIFETIME: Duration = Duration::from_secs(3);

/// Simultaneous contacts: 25 times the usual number of neighbours.
pub const CONTACT_COUNT_MAX: usize = 256;

/// Contacts that are stored in the robot itself. With ten on average, 21 at once are rare.
const INLINE_CONTACT_COUNT: usize = 20;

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
    /// The key ID of `entry` when it was linked.
    key_id: u32,
    robot_id_hash: u32,
    pub(super) robot_id: RobotId,
    /// The robot with the smaller ID sends first, so that one three-message exchange serves both.
    pub(super) is_leader: bool,
    /// The peer is not near yet, so the contact uses only spare airtime.
    pub(super) is_approaching: bool,
    pub(super) state: ContactState,
    /// The timer of `state`.
    pub(super) send_at: MonotonicTime,
    pub(super) session: Box<PeerSession>,
}

/// The fields of a contact that only its own datagrams need.
pub(super) struct PeerSession {
    pub(super) address: SocketAddr,
    pub(super) nonces: IssuedNonces,
    pub(super) peer_nonces: PeerNonces,
    /// When the latest challenge was sent.
    pub(super) last_sent_at: MonotonicTime,
    /// The latest direct round trip, or zero.
    pub(super) round_trip: Duration,
    /// The class of the latest request, which the rest of its exchange shares.
    pub(super) request_class: TrafficClass,
    /// The low byte of the own grant version in the latest challenge.
    pub(super) sent_version_byte: u8,
    /// The low byte of the grant version that the peer last announced.
    pub(super) announced_version_byte: Option<u8>,
    pub(super) grant_query: GrantQuery,
    /// A request of the peer that no own proof satisfied yet.
    pub(super) deferred_peer_request: Option<ProofRequest>,
    pub(super) reply_limit: ReplyLimit,
    pub(super) route: ContactRouting,
    /// The site version under which a gateway was last asked for the peer's grant.
    pub(super) gateway_query_version: Option<SiteVersion>,
}

impl Contact {
    pub(super) fn get_entry(&self) -> Option<EntryIndex> {
        self.entry
    }

    /// Returns the grant of the linked entry. A contact holds no copy that could become stale.
    #[inline]
    pub(super) fn get_grant<'a>(&self, cache: &'a PeerCache) -> &'a GrantState {
        self.entry
            .map_or(&GrantState::Unknown, |entry| cache[entry].get_grant())
    }

    /// Returns the peer's zones if it has a verified grant for this contact's robot ID and a fresh
    /// key proof (R9).
    #[inline]
    pub(super) fn get_zones<'a>(
        &self,
        cache: &'a PeerCache,
        now: MonotonicTime,
    ) -> Result<&'a ZoneSet, DistrustReason> {
        let entry = &cache[self.entry.ok_or(DistrustReason::NoKeyProof)?];
        match entry.get_grant() {
            GrantState::Removed => Err(DistrustReason::GrantRemoved),
            _ if now >= self.key_proof_deadline => Err(DistrustReason::NoKeyProof),
            GrantState::Unknown => Err(DistrustReason::NoGrant),
            _ if entry.get_robot_id() != Some(&self.robot_id) => {
                Err(DistrustReason::IdentityMismatch)
            }
            GrantState::Verified { zones, .. } => Ok(zones),
        }
    }

    /// Returns the key that the robot's own exchange has derived, and no tag has confirmed yet.
    pub(super) fn get_pending_key(&self) -> Option<&PairKey> {
        self.state.get_initiator()?.get_pending_key()
    }

    /// Returns the urgency of a reply that completes the current exchange. The peer's timer is
    /// already running, so it has no time to spare.
    pub(super) fn get_reply_urgency(&self) -> Urgency {
        Urgency {
            class: self.session.request_class,
            deadline: MonotonicTime::ZERO,
        }
    }

    /// Continues with the pair key of `entry`, and ends any key exchange. A key proof never carries
    /// over to another entry.
    pub(super) fn adopt_key(&mut self, cache: &mut PeerCache, entry: Option<EntryIndex>) {
        if self.entry != entry {
            self.key_proof_deadline = MonotonicTime::ZERO;
        }
        if let Some(previous) = self.entry {
            cache[previous].link_count -= 1;
        }
        if let Some(index) = entry {
            cache[index].link_count += 1;
            self.key_id = cache[index].get_key().get_peer_key_id();
        }
        self.entry = entry;
        self.state.handle_key_change(entry.is_some());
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

    pub(super) fn iter_at_mut(&mut self, route: &Route) -> impl Iterator<Item = &mut Contact> {
        self.iter_mut().filter(move |contact| contact.is_at(route))
    }

    pub(super) fn find_by_robot_id(&self, robot_id: &RobotId) -> Option<PeerHandle> {
        let hash = hash_robot_id(robot_id);
        self.iter()
            .find(|contact| contact.robot_id_hash == hash && contact.robot_id == *robot_id)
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

            key_id: 0,
            robot_id_hash: hash_robot_id(robot_id),
            is_leader,
            robot_id: robot_id.clone(),
            is_approaching: true,
            state: ContactState::KeyMissing,
            send_at: MonotonicTime::ZERO,
            session: Box::new(PeerSession {
                address,
                nonces: IssuedNonces::default(),
                peer_nonces: PeerNonces::default(),
                last_sent_at: MonotonicTime::ZERO,
                round_trip: Duration::ZERO,
                request_class: TrafficClass::NewContact,
                sent_version_byte: 0,
                announced_version_byte: None,
                grant_query: GrantQuery::None,
                deferred_peer_request: None,
                reply_limit: ReplyLimit::default(),
                route: ContactRouting::default(),
                gateway_query_version: None,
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
