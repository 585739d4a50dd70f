//! All peer state of one robot, and its inputs from the application and from lease renewal.

use alloc::boxed::Box;
use core::cell::OnceCell;
use core::fmt;
use core::net::SocketAddr;

use qlease_core::{GrantIndex, MonotonicTime, RobotId, SiteVersion};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::cache::{EntryIndex, GrantState, PeerCache};
use super::contact::{Contact, ContactTable};
use super::exchange::{KemKeys, Responders};
use super::hint::HintedRemovals;
use super::pacing::{RateLimit, RetransmissionTimer};
use super::send::Versions;
use super::subtree::SubtreeCache;
use super::{ContactError, PairKeyRecord, PeerEvent, PeerEventKind, PeerHandle, RobotKey};
use crate::Event;
use crate::event::Outbox;
use crate::view::{CertifiedChange, SiteView};

/// Key exchange replies and proofs a second, in all, for sources that are not contacts: enough for
/// ten robots that sense this one before it senses them.
const UNKNOWN_SOURCE_REPLY_RATE: u32 = 40;

/// Counters of the peer protocol since the robot started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatistics {
    /// Pair keys that a key exchange produced. A change means that there are keys to persist.
    pub key_exchange_count: u64,
    /// Peer grants whose proof was verified.
    pub verified_grant_count: u64,
    /// Requests sent again after a timeout.
    pub retransmission_count: u64,
    /// Datagrams dropped with a [`PeerError`](super::PeerError).
    pub dropped_datagram_count: u64,
}

pub(crate) struct PeerSet {
    pub(super) contacts: ContactTable,
    pub(super) endpoint: Endpoint,
}

impl fmt::Debug for PeerSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PeerSet({:?})", self.endpoint.statistics)
    }
}

/// The state that all contacts share.
pub(super) struct Endpoint {
    pub(super) cache: PeerCache,
    pub(super) subtrees: SubtreeCache,
    pub(super) robot_id: RobotId,
    pub(super) own_key: OwnKey,
    pub(super) responders: Responders,
    pub(super) rng: ChaCha20Rng,
    pub(super) timer: RetransmissionTimer,
    pub(super) unknown_source_limit: RateLimit<UNKNOWN_SOURCE_REPLY_RATE>,
    pub(super) last_exchange_started_at: MonotonicTime,
    pub(super) last_message_sequence: u64,
    pub(super) versions: Versions,
    pub(super) hinted_removals: HintedRemovals,
    pub(super) statistics: PeerStatistics,
}

/// The robot's key, expanded on the first key exchange.
pub(super) struct OwnKey {
    pub(super) key: RobotKey,
    expanded: OnceCell<Box<KemKeys>>,
}

impl OwnKey {
    pub(super) fn get_expanded(&self) -> &KemKeys {
        self.expanded
            .get_or_init(|| Box::new(KemKeys::new(&self.key)))
    }
}

/// The parts of the robot that the peer protocol reads and writes during one call.
pub(crate) struct PeerContext<'a> {
    pub(crate) now: MonotonicTime,
    pub(crate) view: &'a SiteView,
    pub(crate) outbox: &'a mut Outbox,
}

impl PeerContext<'_> {
    pub(super) fn push_event(&mut self, contact: &Contact, kind: PeerEventKind) {
        self.outbox.push_event(Event::Peer(PeerEvent {
            handle: contact.handle,
            kind,
        }));
    }
}

impl PeerSet {
    pub(crate) fn new(robot_id: RobotId, key: RobotKey, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let endpoint = Endpoint {
            cache: PeerCache::new(rng.next_u64()),
            robot_id,
            own_key: OwnKey {
                key,
                expanded: OnceCell::new(),
            },
            subtrees: SubtreeCache::default(),
            responders: Responders::default(),
            rng,
            timer: RetransmissionTimer::default(),
            unknown_source_limit: RateLimit::default(),
            last_exchange_started_at: MonotonicTime::ZERO,
            last_message_sequence: 0,
            versions: Versions::default(),
            hinted_removals: HintedRemovals::default(),
            statistics: PeerStatistics::default(),
        };
        Self {
            contacts: ContactTable::default(),
            endpoint,
        }
    }

    /// Drops the cached grants that do not carry over to the newly certified version (R10).
    pub(crate) fn handle_site_change(
        &mut self,
        context: &mut PeerContext<'_>,
        change: &CertifiedChange,
    ) {
        if change.has_gap {
            self.report_removals(context, |_| true);
            self.endpoint.cache.discard_grants();
            self.refresh_grants();
            self.endpoint.subtrees.discard_nodes();
            return;
        }
        let versions = (0..=change.membership.site_version.0)
            .rev()
            .map(SiteVersion);
        for (header, version) in change.headers.iter().rev().zip(versions) {
            if !header.removals.is_empty() {
                self.report_removals(context, |index| header.removals.contains(index));
                self.endpoint.cache.remove_grants(&header.removals, version);
                self.refresh_grants();
                self.endpoint.subtrees.remove_nodes(&header.removals);
            }
        }
    }

    /// Returns whether a contact holds the grant at `index`.
    pub(crate) fn is_in_contact_with(&self, index: GrantIndex) -> bool {
        self.contacts
            .iter()
            .any(|contact| self.get_grant_index(contact) == Some(index))
    }

    pub(super) fn begin_contact(
        &mut self,
        context: &mut PeerContext<'_>,
        robot_id: &RobotId,
        address: SocketAddr,
    ) -> Result<PeerHandle, ContactError> {
        let endpoint = &mut self.endpoint;
        if *robot_id == endpoint.robot_id {
            return Err(ContactError::OwnRobotId(robot_id.clone()));
        }
        let existing = self.contacts.find_by_robot_id(robot_id);
        let contact = match existing.and_then(|handle| self.contacts.get_mut(handle)) {
            Some(contact) if contact.session.address == address => return Ok(contact.handle),
            Some(contact) => contact,
            None => self
                .contacts
                .insert(robot_id, address, endpoint.robot_id < *robot_id)?,
        };
        let entry = endpoint.cache.find_by_robot_id(robot_id);
        contact.session.address = address;
        contact.adopt_key(&mut endpoint.cache, entry);
        contact.send_at = context.now + endpoint.compute_opening_delay(contact);
        let handle = contact.handle;
        self.handle_timeout(context);
        Ok(handle)
    }

    pub(super) fn end_contact(&mut self, handle: PeerHandle) {
        if let Some(mut contact) = self.contacts.remove(handle) {
            contact.link_entry(&mut self.endpoint.cache, None);
        }
    }

    pub(super) fn import_pair_key(&mut self, record: &PairKeyRecord) {
        let cache = &mut self.endpoint.cache;
        let own_key_hash = self.endpoint.own_key.key.get_key_hash();
        if record.owner_key_hash != own_key_hash
            || record.key_hash == own_key_hash
            || cache.find_by_robot_id(&record.robot_id).is_some()
        {
            return;
        }
        let entry = cache.insert_key(record.to_pair_key());
        cache.assign_robot_id(entry, &record.robot_id);
        self.relink_contacts(entry);
    }

    /// Restores the links between contacts and entries after the robot ID or grant of `entry` changed.
    pub(super) fn relink_contacts(&mut self, entry: EntryIndex) {
        let cache = &mut self.endpoint.cache;
        for contact in self.contacts.iter_linked_mut(entry) {
            contact.refresh_grant(cache);
        }
        if let Some(robot_id) = cache[entry].get_robot_id()
            && let Some(handle) = self.contacts.find_by_robot_id(robot_id)
            && let Some(contact) = self.contacts.get_mut(handle)
            && contact.get_entry() != Some(entry)
        {
            contact.adopt_key(cache, Some(entry));
            contact.send_at = MonotonicTime::ZERO;
        }
    }

    pub(super) fn refresh_grants(&mut self) {
        for contact in self.contacts.iter_mut() {
            contact.refresh_grant(&self.endpoint.cache);
        }
    }

    fn report_removals(
        &self,
        context: &mut PeerContext<'_>,
        is_removed: impl Fn(GrantIndex) -> bool,
    ) {
        for contact in self.contacts.iter() {
            if self.get_grant_index(contact).is_some_and(&is_removed) {
                context.push_event(contact, PeerEventKind::GrantRemoved);
            }
        }
    }

    fn get_grant_index(&self, contact: &Contact) -> Option<GrantIndex> {
        match self.endpoint.cache[contact.get_entry()?].grant {
            GrantState::Verified { index, .. } => Some(index),
            GrantState::Unknown | GrantState::Removed => None,
        }
    }
}
