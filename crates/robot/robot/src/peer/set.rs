//! All peer state of one robot, and its inputs from the application and from lease renewal.

use alloc::boxed::Box;
use core::cell::OnceCell;
use core::fmt;
use core::net::SocketAddr;

use qlease_core::{GrantIndex, MonotonicTime, RobotId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::cache::{EntryIndex, GrantChange, PeerCache};
use super::contact::{CONTACT_COUNT_MAX, Contact, ContactTable};
use super::exchange::{KemKeys, Responders};
use super::gateway_grants::GrantRequests;
use super::grant::GrantQuery;
use super::hint::HintedRemovals;
use super::reply_limit::UnknownSourceLimits;
use super::route::Router;
use super::state::ContactState;
use super::subtree::SubtreeCache;
use super::{ContactError, PairKeyRecord, PeerEvent, PeerEventKind, PeerHandle, RobotKey};
use crate::Event;
use crate::budget::AirtimeBudget;
use crate::event::Outbox;
use crate::view::{CertifiedChange, SiteView};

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
    pub(super) unknown_source_limits: UnknownSourceLimits,
    pub(super) router: Router,
    pub(super) grant_requests: GrantRequests,
    pub(super) contact_count: u32,
    /// `contact_count` without the contacts with approaching robots.
    pub(super) near_contact_count: u32,
    pub(super) last_message_sequence: u64,
    /// The low byte of the robot's own grant version.
    pub(super) grant_version_byte: u8,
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
    pub(crate) budget: &'a mut AirtimeBudget,
    /// A gateway's latest claim is that the robot has no grant.
    pub(crate) is_grant_denied: bool,
}

impl PeerContext<'_> {
    /// Returns whether challenges are useful. A robot needs a header to verify a grant, and a revoked
    /// robot gets no certificate under which it could trust anyone.
    pub(super) fn can_verify_peers(&self) -> bool {
        self.view.get_version().is_some()
            && !(self.is_grant_denied && self.view.get_valid_until() < self.now)
    }

    pub(super) fn push_event(&mut self, contact: &Contact, kind: PeerEventKind) {
        self.outbox.push_event(Event::Peer(PeerEvent {
            handle: contact.handle,
            kind,
        }));
    }
}

impl PeerSet {
    pub(crate) fn new(
        robot_id: RobotId,
        key: RobotKey,
        seed: [u8; 32],
        cached_peer_count_max: usize,
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let endpoint = Endpoint {
            cache: PeerCache::new(rng.next_u64(), cached_peer_count_max),
            unknown_source_limits: UnknownSourceLimits::new(rng.next_u64()),
            robot_id,
            own_key: OwnKey {
                key,
                expanded: OnceCell::new(),
            },
            subtrees: SubtreeCache::default(),
            responders: Responders::default(),
            rng,
            router: Router::default(),
            grant_requests: GrantRequests::default(),
            contact_count: 0,
            near_contact_count: 0,
            last_message_sequence: 0,
            grant_version_byte: 0,
            hinted_removals: HintedRemovals::default(),
            statistics: PeerStatistics::default(),
        };
        Self {
            contacts: ContactTable::default(),
            endpoint,
        }
    }

    pub(crate) fn set_cached_peer_count_max(&mut self, count_max: usize) {
        self.endpoint.cache.entry_count_max = count_max;
    }

    /// Drops the cached grants that do not carry over to the newly certified version (R10).
    pub(crate) fn handle_site_change(
        &mut self,
        context: &mut PeerContext<'_>,
        change: &CertifiedChange,
    ) {
        let change = if change.has_gap {
            GrantChange::HeaderGap
        } else {
            GrantChange::Removed {
                headers: &change.headers,
                version: change.membership.site_version,
            }
        };
        self.apply_grant_change(context, change);
    }

    /// Exchanges the proofs that a new site version or a new own proof has made useful, and starts
    /// the contacts that waited for a certificate.
    pub(crate) fn handle_renewal(&mut self, context: &mut PeerContext<'_>) {
        let endpoint = &mut self.endpoint;
        endpoint.subtrees.expire_changes(context.now);
        let own_membership = context.view.get_own_membership();
        endpoint.grant_version_byte = own_membership.map_or(0, |own| own.grant.version as u8);
        let has_ignored_proof = endpoint
            .hinted_removals
            .clear_decided_hints(context.view.get_version());
        for contact in self.contacts.iter_mut() {
            endpoint.send_deferred_proof(context, contact);
            endpoint.request_missing_grant(context, contact);
            if has_ignored_proof {
                contact.session.grant_query = GrantQuery::None;
            }
            if contact.send_at == MonotonicTime::MAX {
                contact.schedule_opening(context);
            } else if matches!(contact.state, ContactState::Idle)
                && context.now < contact.key_proof_deadline
            {
                contact.send_at = endpoint.compute_challenge_time(context, contact);
            }
        }
        self.handle_timeout(context);
    }

    /// Iterates over the robot ID of each contact, with the index of its verified grant.
    pub(crate) fn iter_contact_grants(
        &self,
    ) -> impl Iterator<Item = (&RobotId, Option<GrantIndex>)> {
        let cache = &self.endpoint.cache;
        self.contacts
            .iter()
            .map(|contact| (&contact.robot_id, contact.get_grant(cache).get_index()))
    }

    /// Returns whether a contact holds the grant at `index`.
    pub(crate) fn is_in_contact_with(&self, index: GrantIndex) -> bool {
        self.iter_contact_grants()
            .any(|(_, held)| held == Some(index))
    }

    pub(super) fn begin_contact(
        &mut self,
        context: &mut PeerContext<'_>,
        robot_id: &RobotId,
        address: SocketAddr,
        is_approaching: bool,
    ) -> Result<PeerHandle, ContactError> {
        if *robot_id == self.endpoint.robot_id {
            return Err(ContactError::OwnRobotId(robot_id.clone()));
        }
        let existing = self.contacts.find_by_robot_id(robot_id);
        if existing.is_none() && !is_approaching {
            self.free_contact_slot();
        }
        let endpoint = &mut self.endpoint;
        let contact = match existing.and_then(|handle| self.contacts.get_mut(handle)) {
            Some(contact) => contact,
            None => self
                .contacts
                .insert(robot_id, address, endpoint.robot_id < *robot_id)?,
        };
        endpoint.contact_count += u32::from(existing.is_none());
        let has_new_address = existing.is_none() || contact.session.address != address;
        let has_arrived = contact.is_approaching && !is_approaching;
        endpoint.near_contact_count += u32::from(has_arrived);
        contact.is_approaching &= is_approaching;
        if has_new_address {
            let entry = endpoint.cache.find_by_robot_id(robot_id);
            contact.session.address = address;
            contact.adopt_key(&mut endpoint.cache, entry);
        }
        let handle = contact.handle;
        if has_new_address || has_arrived {
            contact.schedule_opening(context);
            contact.send_at += endpoint.compute_opening_allowance(context, contact);
            self.handle_timeout(context);
        }
        Ok(handle)
    }

    pub(super) fn end_contact(&mut self, handle: PeerHandle) {
        if let Some(mut contact) = self.contacts.remove(handle) {
            contact.adopt_key(&mut self.endpoint.cache, None);
            self.endpoint.contact_count -= 1;
            self.endpoint.near_contact_count -= u32::from(!contact.is_approaching);
        }
    }

    pub(super) fn import_pair_key(&mut self, record: &PairKeyRecord) {
        let cache = &mut self.endpoint.cache;
        let own_key_hash = self.endpoint.own_key.key.get_key_hash();
        if record.owner_key_hash == own_key_hash
            && record.key_hash != own_key_hash
            && let Some(entry) = cache.import_key(record.to_pair_key(), &record.robot_id)
        {
            self.relink_contact(entry);
        }
    }

    /// Links the contact with the robot ID of `entry` to that entry.
    pub(super) fn relink_contact(&mut self, entry: EntryIndex) {
        let cache = &mut self.endpoint.cache;
        if let Some(robot_id) = cache[entry].get_robot_id()
            && let Some(handle) = self.contacts.find_by_robot_id(robot_id)
            && let Some(contact) = self.contacts.get_mut(handle)
            && contact.get_entry() != Some(entry)
        {
            contact.adopt_key(cache, Some(entry));
            contact.send_at = MonotonicTime::ZERO;
        }
    }

    /// Ends one contact with an approaching robot if the table is full.
    fn free_contact_slot(&mut self) {
        if self.endpoint.contact_count as usize == CONTACT_COUNT_MAX {
            let approaching = self.contacts.iter().find(|contact| contact.is_approaching);
            if let Some(handle) = approaching.map(|contact| contact.handle) {
                self.end_contact(handle);
            }
        }
    }
}
