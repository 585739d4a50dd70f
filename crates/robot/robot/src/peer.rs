//! Trust between robots: key exchange, proof of key possession (R9) and cached grants (R10).
//!
//! The application opens a *contact* for each robot that it senses, and then checks it as often as
//! it likes. A check reads local state only. In the background the robot obtains three things for
//! each contact, and caches the first two beyond the contact's end:
//!
//! 1. the peer's grant, verified under the robot's own site certificate;
//! 2. a pair key, bound to the hashes of both robots' public keys;
//! 3. a key proof: a MAC under the pair key over a time in the last 3 s.
//!
//! All three come through the gateways, which are untrusted. `docs/protocol/peers.md` describes them.

mod application;
mod approach;
mod cache;
mod context;
mod error;
mod grant;
mod grant_table;
mod introduction;
mod key;
mod neighbour;
mod notice;
mod proof;
mod receive;
mod send;
mod table;
#[cfg(test)]
mod tests;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cell::OnceCell;
use core::fmt;
use core::time::Duration;

use qlease_core::pose::PoseClock;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{Admission, GrantIndex, MonotonicTime, RobotId, SiteVersion, WallTime};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use self::application::IssuedNonces;
pub use self::application::{CHALLENGE_TIMEOUT, MessageAuthenticator};
use self::approach::ApproachTimes;
use self::cache::{KeyState, PeerCache};
pub(crate) use self::context::PeerContext;
pub use self::error::{ContactError, MessageError, PeerError};
use self::grant_table::TableFollower;
pub use self::key::{PUBLIC_KEY_BYTES, PairKeyRecord, RobotKey};
pub use self::neighbour::Proximity;
use self::neighbour::{AnswerKey, Contact, KemKeys, Mailbox, Neighbour, RequestState};
use self::notice::NoticeSource;
pub use self::proof::KEY_PROOF_LIFETIME;
use self::proof::ProofOwner;
use self::send::ExtraSync;
pub(crate) use self::send::{OutboundProofs, ProofScope};
use self::table::NeighbourTable;
use crate::config::RobotConfig;
pub use crate::config::{CACHED_PEER_COUNT_MAX, CONTACT_COUNT_MAX};
use crate::mapping::GatewayMapping;
use crate::verdict::CertificateDeadline;
pub use crate::verdict::{
    DistrustReason, PeerEvent, PeerEventKind, PeerHandle, PeerLease, Verdict,
};

/// Counters of the peer protocol since the robot started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatistics {
    /// Pair keys that a key exchange produced. A change means that there are keys to persist.
    pub key_exchange_count: u64,
    /// Peer grants whose proof was verified.
    pub verified_grant_count: u64,
    /// Those of them that came from the robot's grant table.
    pub table_grant_count: u64,
    /// Requests that were sent because an answer or a refresh was overdue.
    pub retransmission_count: u64,
    /// Delivered items that were dropped with a [`PeerError`](super::PeerError).
    pub dropped_datagram_count: u64,
}

pub(crate) struct PeerSet {
    neighbours: NeighbourTable,
    cache: PeerCache,
    /// Absent on a device that keeps no table.
    grant_table: Option<TableFollower>,
    identity: Identity,
    own_grant: OwnGrant,
    /// By gateway index.
    extra_syncs: Vec<ExtraSync>,
    /// The invalid tags of each gateway, by its index.
    tag_failures: Vec<TokenBucket>,
    /// By gateway index.
    notice_sources: Vec<NoticeSource>,
    /// When a header last had removals, or a second gateway confirmed a notice.
    removal_seen_at: Option<MonotonicTime>,
    /// When the robot last verified a lease.
    renewed_at: MonotonicTime,
    /// When [`Self::review_disputes`] is next due.
    pub(crate) dispute_timeout: MonotonicTime,
    /// Whether only a backup gateway has reported a pending revocation. The primary's notice was probably lost.
    pub(crate) needs_notice_poll: bool,
    approach_times: ApproachTimes,
    pub(crate) pose_clock: PoseClock,
    nonces: IssuedNonces,
    last_message_sequence: u64,
    /// Whether the last gateway has just reported the robot's own removal.
    pub(crate) needs_renewal: bool,
    rng: ChaCha20Rng,
    statistics: PeerStatistics,
}

impl fmt::Debug for PeerSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PeerSet({:?})", self.statistics)
    }
}

/// Who the robot is.
struct Identity {
    robot_id: RobotId,
    owner: ProofOwner,
    key: RobotKey,
    encapsulation_seed: Zeroizing<[u8; 32]>,
    /// Expanded at the first key exchange.
    kem_keys: OnceCell<Box<KemKeys>>,
}

impl Identity {
    fn get_kem_keys(&self) -> &KemKeys {
        self.kem_keys
            .get_or_init(|| Box::new(KemKeys::new(&self.key, &self.encapsulation_seed)))
    }
}

/// The version of the robot's grant, and the first site version in which the robot saw it.
#[derive(Default)]
struct OwnGrant {
    version: u64,
    held_since: SiteVersion,
}

impl PeerSet {
    pub(crate) fn new(
        now: MonotonicTime,
        config: &RobotConfig,
        key: RobotKey,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let gateways = || config.gateways.iter();
        Self {
            neighbours: NeighbourTable::default(),
            cache: PeerCache::new(rng.next_u64(), config.settings.get_cached_peer_count_max()),
            grant_table: None,
            identity: Identity {
                robot_id: config.robot_id.clone(),
                owner: ProofOwner {
                    cluster: config.trust_bundle.cluster,
                    key_hash: key.get_key_hash(),
                },
                key,
                encapsulation_seed: Zeroizing::new(rng.random()),
                kem_keys: OnceCell::new(),
            },
            own_grant: OwnGrant::default(),
            extra_syncs: gateways().map(|_| ExtraSync::default()).collect(),
            tag_failures: gateways().map(|_| TokenBucket::default()).collect(),
            approach_times: ApproachTimes::default(),
            pose_clock: PoseClock::new(&seed, now),
            notice_sources: gateways().map(|_| NoticeSource::default()).collect(),
            removal_seen_at: None,
            renewed_at: MonotonicTime::ZERO,
            dispute_timeout: MonotonicTime::MAX,
            needs_notice_poll: false,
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
        mapping.remap_items(&mut self.extra_syncs, |_| ExtraSync::default());
        mapping.remap_items(&mut self.tag_failures, |_| TokenBucket::default());
        mapping.remap_items(&mut self.notice_sources, |_| NoticeSource::default());
        for neighbour in self.neighbours.iter_mut() {
            mapping.remap_items(&mut neighbour.mailboxes, |_| Mailbox::default());
            neighbour.request = RequestState::READY;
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
                .filter(|peer| peer.needs_proofs())
            {
                if let Some(gateway) = neighbour.select_gateway(context, None) {
                    let due_answer = &mut neighbour.mailboxes[gateway].due_answer;
                    due_answer.get_or_insert(AnswerKey::Paired);
                }
            }
        }
        self.renewed_at = context.now;
        self.review_notices(context.now, membership.site_version, issue_time);
        self.schedule_all(context);
    }

    /// Discards the state that has expired.
    pub(crate) fn discard_expired(&mut self, now: MonotonicTime) {
        self.neighbours.discard_expired(now, &mut self.cache);
    }

    /// Iterates over the indexes of the contacts' verified grants.
    pub(crate) fn iter_contact_grants(&self) -> impl Iterator<Item = GrantIndex> {
        let neighbours = self
            .neighbours
            .iter()
            .filter(|neighbour| neighbour.needs_proofs());
        neighbours.filter_map(|neighbour| neighbour.get_grant(&self.cache).get_index())
    }

    pub(crate) fn iter_reported_robots(&self) -> impl Iterator<Item = &RobotId> {
        self.neighbours
            .iter_contacts()
            .filter(|(_, contact)| contact.proximity == Proximity::Near && contact.is_reported)
            .map(|(neighbour, _)| &neighbour.robot_id)
    }

    pub(crate) fn open_contact(
        &mut self,
        context: &mut PeerContext<'_>,
        robot_id: &RobotId,
        proximity: Proximity,
    ) -> Result<PeerHandle, ContactError> {
        if *robot_id == self.identity.robot_id {
            return Err(ContactError::OwnRobotId(robot_id.clone()));
        }
        let now = context.now;
        let needed_at = match proximity {
            Proximity::Near => now,
            Proximity::Approaching => {
                now + self
                    .approach_times
                    .compute_wait(context.traffic.get_outage_margin())
            }
        };
        if let Some(neighbour) = self.neighbours.find_neighbour_mut(robot_id)
            && let Some(mut contact) = neighbour.contact
        {
            let has_arrived =
                (contact.proximity, proximity) == (Proximity::Approaching, Proximity::Near);
            if has_arrived {
                if let Some(time) = contact.announced_at {
                    self.approach_times
                        .record_approach(now.saturating_duration_since(time));
                }
                contact.proximity = proximity;
            }
            if core::mem::take(&mut contact.is_paused) || has_arrived {
                neighbour.begin_need(needed_at);
                neighbour.contact = Some(contact);
                neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
            }
            return Ok(contact.handle);
        }
        self.free_contact_slot(proximity)?;
        self.load_grant(context, robot_id);
        let (cache, gateway_count) = (&mut self.cache, self.extra_syncs.len());
        let (neighbour, handle) = self
            .neighbours
            .find_or_insert(robot_id, || Neighbour::new(robot_id, cache, gateway_count));
        neighbour.begin_need(needed_at);
        neighbour.contact = Some(Contact {
            handle,
            proximity,
            announced_at: (neighbour.proof_sent_at + KEY_PROOF_LIFETIME <= now).then_some(now),
            is_reported: true,
            is_paused: false,
        });
        neighbour.schedule_syncs(context, cache, &mut self.extra_syncs);
        Ok(handle)
    }

    /// Ends a contact, and returns the peer's ID if contact reports list it.
    pub(crate) fn end_contact(&mut self, handle: PeerHandle) -> Option<&RobotId> {
        let neighbour = self.neighbours.get_mut(handle)?;
        let contact = neighbour
            .contact
            .take_if(|contact| contact.handle == handle)?;
        if !contact.is_paused {
            neighbour.record_contact_end();
        }
        (contact.proximity == Proximity::Near && contact.is_reported).then_some(&neighbour.robot_id)
    }

    pub(crate) fn pause_contact(&mut self, handle: PeerHandle) {
        if let Some(neighbour) = self.neighbours.get_mut(handle)
            && let Some(contact) = &mut neighbour.contact
            && !core::mem::replace(&mut contact.is_paused, true)
        {
            neighbour.record_contact_end();
        }
    }

    /// Sets whether reports list a contact, and returns the peer's ID if that changes for a near one.
    pub(crate) fn set_contact_reported(
        &mut self,
        handle: PeerHandle,
        is_reported: bool,
    ) -> Option<&RobotId> {
        let neighbour = self.neighbours.get_mut(handle)?;
        let contact = neighbour.contact.as_mut()?;
        let has_changed = core::mem::replace(&mut contact.is_reported, is_reported) != is_reported;
        (has_changed && contact.proximity == Proximity::Near).then_some(&neighbour.robot_id)
    }

    pub(crate) fn find_contact(&self, robot_id: &RobotId) -> Option<PeerHandle> {
        Some(self.neighbours.find_neighbour(robot_id)?.contact?.handle)
    }

    /// Returns what the robot knows of a peer under a certificate with that deadline.
    #[inline]
    pub(crate) fn get_peer_lease(
        &self,
        now: MonotonicTime,
        certificate: CertificateDeadline,
        handle: PeerHandle,
    ) -> Result<PeerLease<'_>, DistrustReason> {
        let neighbour = self
            .neighbours
            .get(handle)
            .ok_or(DistrustReason::NoContact)?;
        if now >= certificate.valid_until {
            return Err(DistrustReason::NoCertificate);
        }
        let Admission { zones, terms } = neighbour.get_zones(&self.cache, now)?;
        let grant_deadline = certificate.limit_to(terms.get_end());
        if now >= grant_deadline {
            return Err(DistrustReason::GrantEnded);
        }
        Ok(PeerLease {
            terms,
            valid_until: grant_deadline.min(neighbour.proof_deadline),
            zones,
            certificate,
            checked_at: now,
        })
    }

    pub(crate) fn enable_challenges(&mut self) {
        self.nonces.supports_challenges = true;
    }

    pub(crate) fn get_statistics(&self) -> PeerStatistics {
        self.statistics
    }

    pub(crate) fn export_pair_keys(&self) -> impl Iterator<Item = PairKeyRecord> {
        self.cache.iter().filter_map(|entry| {
            let key = entry.key.get_pair_key()?;
            Some(PairKeyRecord {
                owner_key_hash: self.identity.key.get_key_hash(),
                robot_id: entry.get_robot_id().clone(),
                key_hash: key.peer_key_hash,
                secret: *key.secret,
            })
        })
    }

    pub(crate) fn import_pair_key(&mut self, record: &PairKeyRecord) {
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
