//! All peer state of one robot, and its inputs from the application and from lease renewal.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cell::OnceCell;
use core::fmt;
use core::time::Duration;

use qlease_core::{ClusterId, GrantIndex, MonotonicTime, RobotId, SiteVersion, WallTime};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::application::IssuedNonces;
use super::cache::{KeyState, PeerCache};
use super::exchange::KemKeys;
use super::neighbour::{AnswerKey, Contact, Mailbox, Neighbour, Proximity};
use super::notice::NoticeSource;
use super::request::RequestState;
use super::send::BatchTimer;
use super::table::{CONTACT_COUNT_MAX, NeighbourTable};
use super::{ContactError, PairKeyRecord, PeerEvent, PeerEventKind, PeerHandle, RobotKey};
use crate::event::Outbox;
use crate::renewal::TimeBounds;
use crate::traffic::TrafficControl;
use crate::traffic::policy::{REFRESH_AGE, REPAIR_MARGIN};
use crate::transfer::GatewayMapping;
use crate::view::SiteView;
use crate::{Event, RobotConfig};

/// Counters of the peer protocol since the robot started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatistics {
    /// Pair keys that a key exchange produced. A change means that there are keys to persist.
    pub key_exchange_count: u64,
    /// Peer grants whose proof was verified.
    pub verified_grant_count: u64,
    /// Requests that were sent because an answer or a refresh was overdue.
    pub retransmission_count: u64,
    /// Delivered items that were dropped with a [`PeerError`](super::PeerError).
    pub dropped_datagram_count: u64,
}

pub(crate) struct PeerSet {
    pub(super) neighbours: NeighbourTable,
    pub(super) cache: PeerCache,
    pub(super) identity: Identity,
    pub(super) own_grant: OwnGrant,
    /// By gateway index.
    pub(super) timers: Vec<BatchTimer>,
    /// By gateway index.
    pub(super) notice_sources: Vec<NoticeSource>,
    pub(super) nonces: IssuedNonces,
    pub(super) last_message_sequence: u64,
    /// Whether the last gateway has just reported the robot's own removal.
    pub(crate) needs_renewal: bool,
    pub(super) rng: ChaCha20Rng,
    pub(super) statistics: PeerStatistics,
}

impl fmt::Debug for PeerSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PeerSet({:?})", self.statistics)
    }
}

/// Who the robot is.
pub(super) struct Identity {
    pub(super) robot_id: RobotId,
    pub(super) cluster: ClusterId,
    pub(super) key: RobotKey,
    encapsulation_seed: Zeroizing<[u8; 32]>,
    /// Expanded at the first key exchange.
    kem_keys: OnceCell<Box<KemKeys>>,
}

impl Identity {
    pub(super) fn get_kem_keys(&self) -> &KemKeys {
        self.kem_keys
            .get_or_init(|| Box::new(KemKeys::new(&self.key, &self.encapsulation_seed)))
    }
}

/// The version of the robot's grant, and the first site version in which the robot saw it.
#[derive(Default)]
pub(super) struct OwnGrant {
    pub(super) version: u64,
    pub(super) held_since: SiteVersion,
}

/// The parts of the robot that the peer protocol reads and writes during one call.
pub(crate) struct PeerContext<'a> {
    pub(crate) now: MonotonicTime,
    /// Without them the robot sends and accepts no proof (R9).
    pub(crate) time_bounds: Option<TimeBounds>,
    /// False before the first lease, and once a revoked robot's lease has ended.
    pub(crate) has_grant: bool,
    pub(crate) view: &'a mut SiteView,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) traffic: &'a mut TrafficControl,
}

impl PeerContext<'_> {
    /// Reports a change of `neighbour`, if it is a contact.
    pub(super) fn push_event(&mut self, neighbour: &Neighbour, kind: PeerEventKind) {
        if let Some(Contact { handle, .. }) = neighbour.contact {
            self.outbox
                .push_event(Event::Peer(PeerEvent { handle, kind }));
        }
    }
}

impl PeerSet {
    pub(crate) fn new(config: &RobotConfig, key: RobotKey, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let gateways = || config.gateways.iter();
        Self {
            neighbours: NeighbourTable::default(),
            cache: PeerCache::new(rng.next_u64(), config.settings.get_cached_peer_count_max()),
            identity: Identity {
                robot_id: config.robot_id.clone(),
                cluster: config.trust_bundle.cluster,
                key,
                encapsulation_seed: Zeroizing::new(rng.random()),
                kem_keys: OnceCell::new(),
            },
            own_grant: OwnGrant::default(),
            timers: gateways().map(|_| BatchTimer::default()).collect(),
            notice_sources: gateways().map(|_| NoticeSource::default()).collect(),
            nonces: IssuedNonces::default(),
            last_message_sequence: 0,
            needs_renewal: false,
            rng,
            statistics: PeerStatistics::default(),
        }
    }

    pub(crate) fn set_cached_peer_count_max(&mut self, count_max: usize) {
        self.cache.entry_count_max = count_max;
    }

    /// Follows a change of the gateways' indexes. Proofs from a removed gateway last until they expire.
    pub(crate) fn remap_gateways(&mut self, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.timers, |_| BatchTimer::default());
        mapping.remap_items(&mut self.notice_sources, |_| NoticeSource::default());
        for neighbour in self.neighbours.iter_mut() {
            mapping.remap_items(&mut neighbour.mailboxes, |_| Mailbox::default());
            neighbour.request = RequestState::READY;
            if let Some(proof) = &mut neighbour.newest_proof {
                proof.refresh_gateway = None;
            }
        }
    }

    /// Makes the outstanding proof requests due, because no session remains to deliver their answers.
    pub(crate) fn expire_requests(&mut self) {
        for neighbour in self.neighbours.iter_mut() {
            neighbour.expire_request(&self.cache);
        }
    }

    /// Advances the deadline of every key proof by `loss`, which the monotonic clock has lost (R9).
    pub(crate) fn shorten_proofs(&mut self, loss: Duration) {
        for neighbour in self.neighbours.iter_mut() {
            neighbour.shorten_proofs(loss);
        }
    }

    /// Handles a new lease, whose certificate has `issue_time`.
    pub(crate) fn handle_renewal(&mut self, context: &PeerContext<'_>, issue_time: WallTime) {
        let Some(membership) = context.view.get_own_membership() else {
            return;
        };
        let is_first = self.own_grant.held_since == SiteVersion::default();
        if is_first || membership.grant.version != self.own_grant.version {
            self.own_grant = OwnGrant {
                version: membership.grant.version,
                held_since: membership.site_version,
            };
            // The version byte of a proof tells each contact to fetch the new grant.
            for neighbour in self
                .neighbours
                .iter_mut()
                .filter(|peer| peer.contact.is_some())
            {
                if let Some(gateway) = neighbour.select_gateway(context, None) {
                    let due_answer = &mut neighbour.mailboxes[gateway].due_answer;
                    due_answer.get_or_insert(AnswerKey::Paired);
                }
            }
        }
        self.review_notices(context.now, membership.site_version, issue_time);
        self.schedule_all(context);
    }

    /// Discards the state that has expired.
    pub(crate) fn discard_expired(&mut self, now: MonotonicTime) {
        self.neighbours.discard_expired(now, &mut self.cache);
    }

    /// Iterates over the indexes of the contacts' verified grants. Near contacts come first, because
    /// a gateway of version 0.3.0 replaces only about the first 70 in a renewal.
    pub(crate) fn iter_contact_grants(&self) -> impl Iterator<Item = GrantIndex> {
        let contacts = [Proximity::Near, Proximity::Approaching]
            .into_iter()
            .flat_map(|proximity| {
                let contacts = self.neighbours.iter_contacts();
                contacts.filter(move |(_, contact)| contact.proximity == proximity)
            });
        contacts.filter_map(|(neighbour, _)| neighbour.get_grant(&self.cache).get_index())
    }

    pub(crate) fn iter_near_robots(&self) -> impl Iterator<Item = &RobotId> {
        self.neighbours
            .iter_contacts()
            .filter(|(_, contact)| contact.proximity == Proximity::Near)
            .map(|(neighbour, _)| &neighbour.robot_id)
    }

    pub(crate) fn iter_reported_robots(&self) -> impl Iterator<Item = &RobotId> {
        self.neighbours
            .iter_contacts()
            .filter(|(_, contact)| contact.proximity == Proximity::Near && contact.is_reported)
            .map(|(neighbour, _)| &neighbour.robot_id)
    }

    pub(super) fn open_contact(
        &mut self,
        context: &PeerContext<'_>,
        robot_id: &RobotId,
        proximity: Proximity,
    ) -> Result<PeerHandle, ContactError> {
        if *robot_id == self.identity.robot_id {
            return Err(ContactError::OwnRobotId(robot_id.clone()));
        }
        let existing = self.neighbours.find_neighbour_mut(robot_id);
        if let Some(contact) = existing.and_then(|neighbour| neighbour.contact.as_mut()) {
            if proximity == Proximity::Near {
                contact.proximity = proximity;
            }
            return Ok(contact.handle);
        }
        self.free_contact_slot(proximity)?;
        let (cache, gateway_count) = (&mut self.cache, self.timers.len());
        let (neighbour, handle) = self
            .neighbours
            .find_or_insert(robot_id, || Neighbour::new(robot_id, cache, gateway_count));
        neighbour.contact = Some(Contact {
            handle,
            proximity,
            is_early: proximity == Proximity::Approaching,
            is_reported: true,
        });
        neighbour.unverified_source = None;
        if let RequestState::Pending { .. } = neighbour.request {
            neighbour.request = RequestState::READY;
        }
        // An earlier answer said that no refreshes follow, which the next batch corrects.
        neighbour.proof_sent_at = neighbour
            .proof_sent_at
            .min(context.now - REFRESH_AGE.minimum);
        // After a proof this old, the peer has probably ended its own contact.
        if let Some(proof) = &mut neighbour.newest_proof
            && proof.deadline < context.now + 3 * REPAIR_MARGIN
        {
            proof.refresh_gateway = None;
        }
        neighbour.schedule_batches(context, cache, &mut self.timers);
        Ok(handle)
    }

    pub(super) fn import_pair_key(&mut self, record: &PairKeyRecord) {
        let own_key_hash = self.identity.key.get_key_hash();
        if record.owner_key_hash != own_key_hash || record.key_hash == own_key_hash {
            return;
        }
        let (cache, key) = (&mut self.cache, KeyState::Paired(record.to_pair_key()));
        match cache.find_entry(&record.robot_id) {
            None => _ = cache.insert_entry(&record.robot_id, key),
            Some(entry) => {
                if matches!(cache[entry].key, KeyState::Unpaired(hash) if hash == record.key_hash) {
                    cache[entry].key = key;
                }
            }
        }
        if let Some(neighbour) = self.neighbours.find_neighbour_mut(&record.robot_id) {
            neighbour.entry = cache.pin_entry(&record.robot_id);
        }
    }

    /// Makes room for a contact. In a full table, a near robot displaces an approaching one.
    fn free_contact_slot(&mut self, proximity: Proximity) -> Result<(), ContactError> {
        if self.neighbours.iter_contacts().count() < CONTACT_COUNT_MAX {
            return Ok(());
        }
        let is_displaced = |contact: &mut Contact| {
            (contact.proximity, proximity) == (Proximity::Approaching, Proximity::Near)
        };
        let mut neighbours = self.neighbours.iter_mut();
        neighbours
            .find_map(|neighbour| neighbour.contact.take_if(is_displaced))
            .map(drop)
            .ok_or(ContactError::TooManyContacts)
    }
}
