//! Everything that the gateway can serve. The subscriber writes it and responders read it.

mod changes;
mod deletions;
mod documents;
mod epochs;
mod offer;
mod site;
mod stall_end;
mod table;
mod tree;

use std::collections::VecDeque;
use std::time::Duration;

use indexmap::IndexSet;
use qlease_core::feed::SiteUpdate;
use qlease_core::radio::{LeaseQuery, Membership, ObjectId};
use qlease_core::{
    ClockReading, Digest, Epoch, Grant, GrantIndex, MerkleTree, MonotonicTime, ReplicaId,
    SignedTime, SiteId, SiteVersion, TimeCertificate, TimeNonce, Timing, TrustBundle, WallTime,
};

pub(crate) use self::documents::Document;
use self::documents::Documents;
use self::epochs::EpochHistory;
pub(crate) use self::offer::{Candidate, Offer, RELATIVE_OBJECT_FLAG, SignerSet};
pub(crate) use self::site::{GrantChanges, Site, SiteTransition};
pub(crate) use self::stall_end::StallEnd;
pub(crate) use self::tree::{Boundary, PartialTree};

/// How long a superseded offer or a time batch stays available for retransmissions.
const RETENTION_DURATION: Duration = Duration::from_millis(1500);

/// The most expiry that is given up for an offer that a robot has received by multicast. An access point
/// holds multicast for its next beacon, so in an incident robots seldom have the newest version. It exceeds
/// the renewal budget, because the downloads of a lower limit would lengthen the queue that causes such a lag.
const MULTICAST_LAG_MAX: Duration = Duration::from_millis(500);

/// The most retained offers. Without chains, seven replicas cause 210 in the retention duration.
const OFFER_COUNT_MAX: usize = 2048;

/// The most Merkle leaves in the trees of superseded versions, at about 64 bytes each.
const RETAINED_LEAF_COUNT_MAX: u64 = 1 << 20;

/// The estimate of the replicas' clock falls by at most this fraction of the time, which covers drift.
const CLOCK_DRIFT_DIVISOR: i64 = 2000;
/// A sample that differs by more replaces that estimate.
const CLOCK_STEP_MIN_US: u64 = 1_000_000;

/// A change to the catalog.
#[derive(Debug)]
pub(crate) enum Publication {
    /// An update that a correct replica has committed, before its certificate.
    Committed(SiteUpdate),
    /// Grants whose revocations wait for a block at a correct replica, each with that replica's version.
    PendingRevocations(Vec<(GrantIndex, SiteVersion)>),
    /// A newer certified version, or more grants of the current one. Its attestations follow.
    Site(SiteTransition),
    /// The attestations of the current version: at least a quorum, in replica order.
    Attestations {
        candidates: Vec<Candidate>,
        quorum_size: usize,
    },
    Document(Document),
    /// A batch of nonces that a quorum signed.
    Time(SignedBatch),
    /// A change from before the gateway's first bundle. It is verified unless it has a `source`.
    PastEpochChange {
        closed_epoch: Epoch,
        source: Option<ReplicaId>,
        encoded: Vec<u8>,
    },
    /// The verified change that closes the current epoch.
    EpochChange {
        next_bundle: TrustBundle,
        encoded: Vec<u8>,
    },
}

/// Nonces and a quorum of clock readings over their Merkle root (R7).
#[derive(Debug)]
pub(crate) struct SignedBatch {
    pub(crate) nonces: IndexSet<TimeNonce>,
    pub(crate) tree: MerkleTree,
    pub(crate) times: Vec<SignedTime>,
}

/// Why a gateway cannot serve leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    /// No version is certified in the current epoch.
    #[error("no quorum of replicas has attested the site with the keys of the trust bundle")]
    NoCertificate,
    /// The newest certificate is older than the lease duration.
    #[error("the newest certificate arrived {0:?} ago and has expired")]
    Expired(Duration),
}

#[derive(Debug)]
pub(crate) struct Catalog {
    pub(crate) site: Site,
    pub(crate) epochs: EpochHistory,
    pub(crate) documents: Documents,
    pub(crate) timing: Timing,
    /// The total number of published time batches.
    pub(crate) time_batch_count: u64,
    /// When this process first had a certificate.
    pub(crate) first_certificate_time: Option<MonotonicTime>,
    /// The end of the last stall, which may span an epoch change.
    pub(crate) stall_end: Option<StallEnd>,
    current_offer: Option<Offer>,
    /// Oldest first, each with the time at which it was superseded.
    superseded_offers: VecDeque<(MonotonicTime, Offer)>,
    /// The offers of the last closed epoch. They only prove grants, and are never served (R11).
    closed_offers: VecDeque<(MonotonicTime, Offer)>,
    next_generation: u16,
    /// The replicas' clock less the monotonic one in microseconds, and when that was last updated.
    clock_offset: (i64, MonotonicTime),
    /// Oldest first, each with its publication time.
    time_batches: VecDeque<(MonotonicTime, SignedBatch)>,
}

impl Catalog {
    pub(crate) fn new(site: SiteId, bundle: &TrustBundle, seed: [u8; 32]) -> Self {
        Self {
            site: Site::new(site),
            epochs: EpochHistory::new(bundle.clone()),
            documents: Documents::default(),
            timing: bundle.timing,
            time_batch_count: 0,
            first_certificate_time: None,
            stall_end: None,
            current_offer: None,
            superseded_offers: VecDeque::new(),
            closed_offers: VecDeque::new(),
            // A random start keeps object IDs from before a restart from naming new offers.
            next_generation: u16::from_le_bytes(
                Digest::compute("qlease/offer-generation", &seed).get_prefix(),
            ),
            clock_offset: (0, MonotonicTime::ZERO),
            time_batches: VecDeque::new(),
        }
    }

    pub(crate) fn apply_publication(&mut self, now: MonotonicTime, publication: Publication) {
        match publication {
            Publication::Committed(update) => self.site.record_committed_update(now, update),
            Publication::PendingRevocations(grants) => {
                self.site.record_pending_revocations(now, grants)
            }
            Publication::Site(transition) => {
                self.site.apply_transition(now, transition);
                let superseded = self.superseded_offers.iter_mut().map(|(_, offer)| offer);
                let offers = self.current_offer.iter_mut().chain(superseded.rev());
                for offer in offers.take_while(|offer| offer.version == self.site.get_version()) {
                    offer.tree = self.site.tree.clone();
                }
            }
            Publication::Attestations {
                candidates,
                quorum_size,
            } => {
                self.first_certificate_time.get_or_insert(now);
                let closed = self.closed_offers.back().map(|(_, offer)| offer);
                let previous = self.current_offer.as_ref().or(closed);
                let stall_end = previous.and_then(|offer| StallEnd::from_stalled_offer(now, offer));
                self.update_offers(now, candidates, quorum_size);
                if let Some(offer) = &self.current_offer {
                    self.stall_end = (stall_end.filter(|_| offer.refresh_time == now))
                        .or(self.stall_end)
                        .map(|end| end.review_offer(now, offer));
                }
                self.update_clock_offset(now);
            }
            Publication::Document(document) => self.documents.insert_document(document),
            Publication::Time(batch) => {
                self.time_batches.push_back((now, batch));
                self.time_batch_count += 1;
            }
            Publication::PastEpochChange {
                closed_epoch,
                source,
                encoded,
            } => match source {
                Some(replica) => self.epochs.insert_copy(closed_epoch, replica, encoded),
                None => self.epochs.insert_verified_change(closed_epoch, encoded),
            },
            Publication::EpochChange {
                next_bundle,
                encoded,
            } => {
                self.epochs.close_current_epoch(next_bundle, encoded);
                self.closed_offers = std::mem::take(&mut self.superseded_offers);
                self.closed_offers
                    .extend(self.current_offer.take().map(|offer| (now, offer)));
                self.time_batches.clear();
                self.documents.insert_document(Document::EpochPreview(None));
            }
        }
        self.site
            .discard_uncertified_updates(now - self.timing.get_lease_duration());
        self.evict_old_objects(now);
    }

    /// Returns the freshest offer. An expired one is withheld, because sending it to every robot
    /// that retries during an outage would saturate the radio.
    pub(crate) fn get_current_offer(&self, now: MonotonicTime) -> Result<&Offer, NotReady> {
        let offer = self.current_offer.as_ref().ok_or(NotReady::NoCertificate)?;
        let age = now.saturating_duration_since(offer.refresh_time);
        if age >= self.timing.get_lease_duration() {
            return Err(NotReady::Expired(age));
        }
        Ok(offer)
    }

    /// Returns the issue time of the newest certificate on the replicas' clocks, and its arrival time.
    pub(crate) fn get_last_refresh(&self) -> Option<ClockReading> {
        self.current_offer.as_ref().map(|offer| ClockReading {
            monotonic: offer.refresh_time,
            wall: offer.expiry - self.timing.get_lease_duration(),
        })
    }

    /// Returns the freshest offer, which may have expired.
    pub(crate) fn get_newest_offer(&self) -> Option<&Offer> {
        self.current_offer.as_ref()
    }

    /// Finds a fresh offer after the version of `query` whose attestations the robot has from multicast.
    pub(crate) fn find_multicast_offer(
        &self,
        now: MonotonicTime,
        query: &LeaseQuery,
    ) -> Option<&Offer> {
        let expiry_min = self.current_offer.as_ref()?.expiry - MULTICAST_LAG_MAX;
        self.iter_offers(now - MULTICAST_LAG_MAX)
            .take_while(|offer| Some(offer.version) > query.site_version)
            .find(|offer| offer.expiry >= expiry_min && offer.is_mostly_held(&query.attestations))
    }

    /// Finds the offer and signers that `object_id` names.
    pub(crate) fn find_offer(
        &self,
        now: MonotonicTime,
        object_id: ObjectId,
    ) -> Option<(&Offer, SignerSet)> {
        self.iter_offers(now - RETENTION_DURATION)
            .find_map(|offer| Some((offer, offer.parse_object_id(object_id)?)))
    }

    pub(crate) fn find_offer_of_version(&self, version: SiteVersion) -> Option<&Offer> {
        self.iter_offers(MonotonicTime::ZERO)
            .find(|offer| offer.version == version)
    }

    /// Converts `time` to the replicas' clock, on which the gateways of a site nearly agree.
    pub(crate) fn convert_to_site_time(&self, time: MonotonicTime) -> WallTime {
        WallTime(time.0.wrapping_add_signed(self.clock_offset.0))
    }

    /// Like [`Self::prove_grant`], for a robot whose lease may be from the last closed epoch.
    pub(crate) fn prove_peer_grant(
        &self,
        version: SiteVersion,
        grant: &Grant,
    ) -> Option<Membership> {
        let closed_offers = self.closed_offers.iter().map(|(_, offer)| offer);
        let mut offers = self.iter_offers(MonotonicTime::ZERO).chain(closed_offers);
        self.prove_grant(offers.find(|offer| offer.version == version)?, grant)
    }

    /// Proves the current `grant` under the version of `offer`, unless it has changed since.
    pub(crate) fn prove_grant(&self, offer: &Offer, grant: &Grant) -> Option<Membership> {
        let proof = offer.tree.create_proof(grant.index);
        if offer.version != self.site.get_version() {
            let header = self.site.headers(offer.version..=offer.version).next()?;
            header.verify_grant(grant, &proof).ok()?;
        }
        Some(Membership {
            site_version: offer.version,
            grant: grant.clone(),
            proof,
        })
    }

    /// Iterates over the retained offers that were current at `start` or later, newest first.
    fn iter_offers(&self, start: MonotonicTime) -> impl Iterator<Item = &Offer> {
        let superseded = self.superseded_offers.iter().rev();
        let superseded =
            superseded.map_while(move |(time, offer)| (*time >= start).then_some(offer));
        self.current_offer.iter().chain(superseded)
    }

    pub(crate) fn is_nonce_signed(&self, nonce: TimeNonce) -> bool {
        self.time_batches
            .iter()
            .any(|(_, batch)| batch.nonces.contains(&nonce))
    }

    /// Creates the certificate for `nonce` from the oldest retained batch that contains it.
    pub(crate) fn find_time_certificate(
        &self,
        nonce: TimeNonce,
    ) -> Option<(ObjectId, TimeCertificate)> {
        self.time_batches.iter().find_map(|(_, batch)| {
            let nonce_index = batch.nonces.get_index_of(&nonce)? as u32;
            let certificate = TimeCertificate {
                nonce_index,
                proof: batch.tree.create_proof(nonce_index),
                times: batch.times.clone(),
            };
            Some((
                ObjectId::from_le_bytes(batch.tree.get_root().get_prefix()),
                certificate,
            ))
        })
    }

    fn update_offers(
        &mut self,
        now: MonotonicTime,
        candidates: Vec<Candidate>,
        quorum_size: usize,
    ) {
        if let Some(offer) = self
            .current_offer
            .as_mut()
            .filter(|offer| offer.has_same_attestations(&candidates))
        {
            offer.apply_extensions(now, &candidates);
            let superseded = self.superseded_offers.iter_mut().rev();
            for (_, older) in superseded.take_while(|(_, older)| older.version == offer.version) {
                older.apply_extensions(now, &candidates);
            }
            return;
        }
        let previous = self.current_offer.take();
        let mut offer = Offer::new(
            now,
            self.next_generation,
            &self.site,
            candidates,
            quorum_size,
        );
        self.next_generation = self.next_generation.wrapping_add(1);
        if let Some(previous) = previous {
            offer.inherit_freshness(&previous);
            self.superseded_offers.push_back((now, previous));
        }
        self.current_offer = Some(offer);
    }

    /// Follows the certificate that arrived with the least recent delay.
    fn update_clock_offset(&mut self, now: MonotonicTime) {
        if let Some(refresh) = self.get_last_refresh() {
            let sample_us = refresh
                .wall
                .0
                .wrapping_sub(refresh.monotonic.0)
                .cast_signed();
            let (offset_us, updated_at) = self.clock_offset;
            let decay_us =
                now.saturating_duration_since(updated_at).as_micros() as i64 / CLOCK_DRIFT_DIVISOR;
            let has_stepped = offset_us.abs_diff(sample_us) > CLOCK_STEP_MIN_US;
            let offset_us = if has_stepped {
                sample_us
            } else {
                sample_us.max(offset_us - decay_us)
            };
            self.clock_offset = (offset_us, now);
        }
    }

    fn evict_old_objects(&mut self, now: MonotonicTime) {
        let is_old = |time: MonotonicTime| time + RETENTION_DURATION < now;
        while self
            .time_batches
            .pop_front_if(|(time, _)| is_old(*time))
            .is_some()
        {}
        let lease_duration = self.timing.get_lease_duration();
        self.closed_offers
            .retain(|(time, _)| now <= *time + lease_duration);
        while let Some((time, offer)) = self.superseded_offers.front() {
            let version_count = self.site.get_version().0 - offer.version.0;
            let leaf_count = version_count.saturating_mul(self.site.get_grant_count() as u64);
            // A robot can hold a version, and ask for grants under it, for one lease duration.
            if now <= *time + self.timing.get_lease_duration()
                && leaf_count <= RETAINED_LEAF_COUNT_MAX
                && self.superseded_offers.len() <= OFFER_COUNT_MAX
            {
                break;
            }
            self.superseded_offers.pop_front();
        }
    }
}
