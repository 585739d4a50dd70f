//! Traffic to gateways: reports it for the signature pool, and applies Byzantine behaviours.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::chain::{CHAIN_LENGTH_MAX, HashChain};
use qlease_core::feed::datagram::ChainTag;
use qlease_core::feed::delta::ZoneChange;
use qlease_core::feed::{FeedMessage, SiteUpdate, UPDATE_SIZE_MAX};
use qlease_core::{
    ChainCommitment, Digest, Epoch, Grant, GrantIndex, RemovalSet, SiteHeader, SiteId, SiteVersion,
    WallTime,
};
use rand::seq::IndexedRandom;

use crate::signer::{LARGE_TIME_ERROR, Signer, corrupt_signature, falsify_time};
use crate::{Behaviour, Behaviours};

/// What `sign_future_expiry` adds. The smallest value is within the replicas' clock tolerance, so
/// the attestation looks like the freshest correct one.
const EXPIRY_LEADS_MS: [u64; 3] = [40, 1_000, 3_600_000];

/// Exceeds the longest overlap.
const REPLACED_RETENTION: Duration = Duration::from_secs(60);

/// A forged chain gains 100 ms on true time at every tick.
const FORGED_STEPS_PER_TICK: u16 = 3;

/// What a history checker must learn of a feed message.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum FeedReport {
    /// A signature, or a chain preimage that extends one to `expiry`.
    Attestation {
        header_hash: Digest,
        epoch: Epoch,
        expiry: WallTime,
        emitted_at: WallTime,
    },
    /// Consecutive headers of a site, and grants that the last of them contains.
    SiteVersions {
        headers: Vec<SiteHeader>,
        grants: Vec<Grant>,
        /// Further grants of the last header, as changes of those that were reported before.
        zone_changes: Vec<ZoneChange>,
    },
}

/// What the replica's core has sent on one gateway connection.
pub struct Feed {
    /// The subscribed site.
    pub site: SiteId,
    /// The header that a lagging correct replica attests, if the driver knows one.
    pub lagging_hash: Option<Digest>,
    epoch: Epoch,
    attested: Option<AttestedHeader>,
    /// The attestations of replaced headers, which an overlap can extend.
    replaced: Vec<AttestedHeader>,
    /// The header that was attested before, or else the site's first.
    previous_hash: Digest,
    /// The chain that replaces the core's, and its last released index.
    forged_chain: Option<(HashChain, u16)>,
}

#[derive(Clone, Copy)]
struct AttestedHeader {
    hash: Digest,
    signed_expiry: WallTime,
    chain: Option<ChainCommitment>,
    tag: Option<ChainTag>,
    /// `signed_expiry` with the released preimages applied.
    expiry: WallTime,
}

impl Feed {
    /// Creates the state of a subscription to `site`. The core's first message names its epoch.
    pub fn new(site: SiteId) -> Self {
        Self {
            site,
            lagging_hash: None,
            epoch: Epoch::default(),
            attested: None,
            replaced: Vec::new(),
            forged_chain: None,
            previous_hash: SiteHeader::create_initial(site).compute_hash(),
        }
    }

    /// Follows the core's `message`, and returns what the checker must learn of it.
    pub fn observe_message(&mut self, now: WallTime, message: &FeedMessage) -> Option<FeedReport> {
        match message {
            FeedMessage::Update(SiteUpdate { header, changes }) => {
                let changes = BTreeMap::from_iter(changes.iter().cloned());
                Some(FeedReport::SiteVersions {
                    headers: vec![header.clone()],
                    grants: changes.into_values().flatten().collect(),
                    zone_changes: Vec::new(),
                })
            }
            FeedMessage::Delta(delta) => Some(FeedReport::SiteVersions {
                headers: delta.headers.clone(),
                grants: delta.grants.clone(),
                zone_changes: delta.zone_changes.clone(),
            }),
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                self.forged_chain = None;
                let expiry = attestation.expiry;
                let attested = AttestedHeader {
                    hash: *header_hash,
                    signed_expiry: expiry,
                    chain: attestation.chain,
                    tag: ChainTag::from_attestation(attestation),
                    expiry,
                };
                if let Some(previous) = self
                    .attested
                    .replace(attested)
                    .filter(|previous| previous.hash != *header_hash)
                {
                    self.previous_hash = previous.hash;
                    self.replaced
                        .retain(|replaced| replaced.expiry + REPLACED_RETENTION > expiry);
                    self.replaced.push(previous);
                }
                Some(self.create_attestation_report(now, attested))
            }
            FeedMessage::Extension(extension) | FeedMessage::OverlapExtension(_, extension) => {
                let attested = match message {
                    // The first one can precede the attestation of the next header.
                    FeedMessage::OverlapExtension(tag, _) => self
                        .replaced
                        .iter_mut()
                        .chain(&mut self.attested)
                        .find(|replaced| replaced.tag == Some(*tag))?,
                    _ => self.attested.as_mut()?,
                };
                attested.expiry = attested.signed_expiry
                    + attested.chain?.compute_extension_duration(extension.index);
                let attested = *attested;
                Some(self.create_attestation_report(now, attested))
            }
            FeedMessage::CurrentEpoch(epoch) => {
                self.epoch = *epoch;
                None
            }
            FeedMessage::Time { .. }
            | FeedMessage::NoDelta { .. }
            | FeedMessage::EpochChange(_)
            | FeedMessage::NextBundle { .. }
            | FeedMessage::Key(_)
            | FeedMessage::SealedClosing(..)
            | FeedMessage::PendingRevocations { .. }
            | FeedMessage::ReadersChanged(_)
            | FeedMessage::UnknownSite
            | FeedMessage::Refused(_) => None,
        }
    }

    /// Returns what a Byzantine replica sends in place of the observed `message`.
    pub fn rewrite_message(
        &mut self,
        mut message: FeedMessage,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Option<FeedMessage> {
        match &mut message {
            FeedMessage::Attestation { .. }
            | FeedMessage::Extension(_)
            | FeedMessage::OverlapExtension(..)
            | FeedMessage::Time { .. }
                if behaviours.should_withhold_signature() =>
            {
                return None;
            }
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } if behaviours.begin_action(Behaviour::ProlongLaggingState) => {
                *header_hash = self.lagging_hash.unwrap_or(*header_hash);
                *attestation =
                    signer.sign_attestation(*header_hash, attestation.expiry + LARGE_TIME_ERROR);
            }
            FeedMessage::Time { nonce_root, time }
                if behaviours.begin_action(Behaviour::UnderstateTime) =>
            {
                *time = signer.sign_time(*nonce_root, time.time - LARGE_TIME_ERROR);
            }
            FeedMessage::Extension(_) if behaviours.begin_action(Behaviour::SendFalseUpdates) => {
                message = self.create_false_update(UPDATE_SIZE_MAX);
            }
            FeedMessage::Extension(_) if behaviours.begin_action(Behaviour::SendHugeFrames) => {
                message = self.create_false_update(1_000_000);
            }
            FeedMessage::Update(_)
                if behaviours
                    .find_settings(Behaviour::SendFalseUpdates)
                    .is_some() =>
            {
                return None;
            }
            FeedMessage::Attestation { .. } | FeedMessage::Extension(_) => {
                message = self
                    .forge_chain_message(behaviours, signer)
                    .or_else(|| self.forge_attestation(behaviours, signer))
                    .unwrap_or(message);
            }
            FeedMessage::Time { nonce_root, time }
                if behaviours.begin_action(Behaviour::FalsifyTime) =>
            {
                *time = signer.sign_time(*nonce_root, falsify_time(time.time));
            }
            FeedMessage::Update(update) if behaviours.begin_action(Behaviour::FalseHistory) => {
                // Either a false header, or the true header with false content.
                update.changes.clear();
                if update.header.version.0.is_multiple_of(2) {
                    update.header.removals = RemovalSet::default();
                }
            }
            FeedMessage::Update(_) if behaviours.begin_action(Behaviour::SignStaleState) => {
                return None;
            }
            FeedMessage::PendingRevocations { indexes, .. }
                if behaviours.begin_action(Behaviour::FalseHistory) =>
            {
                indexes.iter_mut().for_each(|index| index.0 ^= 1);
            }
            FeedMessage::Update(update) if behaviours.begin_action(Behaviour::FalseHeight) => {
                update.header.version.0 = u64::MAX - update.header.version.0 % 2;
            }
            FeedMessage::Delta(delta) if behaviours.begin_action(Behaviour::FalseHistory) => {
                delta.grants.pop();
                delta.zone_changes.pop();
                delta.deletions = RemovalSet::default();
            }
            FeedMessage::Delta(_)
            | FeedMessage::EpochChange(_)
            | FeedMessage::NextBundle { .. }
            | FeedMessage::Key(_)
            | FeedMessage::SealedClosing(..)
            | FeedMessage::PendingRevocations { .. }
                if behaviours.begin_action(Behaviour::SignStaleState) =>
            {
                return None;
            }
            _ => {}
        }
        corrupt_message(&mut message, behaviours);
        Some(message)
    }

    fn create_attestation_report(&self, now: WallTime, attested: AttestedHeader) -> FeedReport {
        FeedReport::Attestation {
            header_hash: attested.hash,
            epoch: self.epoch,
            expiry: attested.expiry,
            emitted_at: now,
        }
    }

    /// Creates an update of almost `size` bytes. Its version rises, so that only its volume is suspicious.
    fn create_false_update(&self, size: usize) -> FeedMessage {
        let header = SiteHeader {
            version: SiteVersion(self.attested.map_or(0, |attested| attested.expiry.0)),
            ..SiteHeader::create_initial(self.site)
        };
        let changes = vec![(GrantIndex(0), None); size / 5 - 20];
        FeedMessage::Update(SiteUpdate { header, changes })
    }

    /// For half of the headers, `sign_future_expiry` signs one chain and releases it too fast.
    /// Gateways avoid a replica that signs at every step, but pass this attestation on to robots.
    fn forge_chain_message(
        &mut self,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Option<FeedMessage> {
        let attested = self.attested?;
        let step_ms = attested.chain?.step_ms;
        if attested.hash.0[0].is_multiple_of(2)
            || !behaviours.begin_action(Behaviour::SignFutureExpiry)
        {
            return None;
        }
        if let Some((chain, index)) = &mut self.forged_chain {
            *index = (*index + FORGED_STEPS_PER_TICK).min(CHAIN_LENGTH_MAX);
            return chain.get_extension(*index).map(FeedMessage::Extension);
        }
        let (attestation, chain) =
            signer.sign_chain(attested.hash, attested.expiry, step_ms, behaviours);
        self.forged_chain = Some((chain, 0));
        Some(FeedMessage::Attestation {
            header_hash: attested.hash,
            attestation,
        })
    }

    fn forge_attestation(
        &self,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Option<FeedMessage> {
        let attested = self.attested?;
        let (mut header_hash, mut expiry) = (attested.hash, attested.expiry);
        // A gateway suspends a feed at its first forgery, so random choices could omit either behaviour.
        let should_fork = match behaviours.find_settings(Behaviour::SignStaleState) {
            Some(_) => signer.take_fork_turn(),
            None => behaviours.sample_value(),
        };
        if should_fork && behaviours.begin_action(Behaviour::Equivocate) {
            header_hash = Digest::compute("qlease-chaos/forked-header", &header_hash);
        } else if behaviours.begin_action(Behaviour::SignStaleState) {
            header_hash = self.previous_hash;
        }
        if behaviours.begin_action(Behaviour::SignFutureExpiry) {
            expiry +=
                Duration::from_millis(*EXPIRY_LEADS_MS.choose(&mut *behaviours.borrow_rng())?);
        }
        ((header_hash, expiry) != (attested.hash, attested.expiry)).then(|| {
            FeedMessage::Attestation {
                header_hash,
                attestation: signer.sign_attestation(header_hash, expiry),
            }
        })
    }
}

fn corrupt_message(message: &mut FeedMessage, behaviours: &Behaviours<'_>) {
    let should_corrupt = || behaviours.begin_action(Behaviour::InvalidSignatures);
    match message {
        FeedMessage::Attestation { attestation, .. } if should_corrupt() => {
            corrupt_signature(&mut attestation.signature, behaviours.sample_value())
        }
        FeedMessage::NextBundle {
            closing: Some(closing),
            ..
        } if should_corrupt() => {
            corrupt_signature(&mut closing.signature, behaviours.sample_value())
        }
        FeedMessage::Time { time, .. } if should_corrupt() => {
            corrupt_signature(&mut time.signature, behaviours.sample_value())
        }
        FeedMessage::Extension(extension) | FeedMessage::OverlapExtension(_, extension)
            if should_corrupt() =>
        {
            extension.preimage = Digest(behaviours.sample_value())
        }
        _ => {}
    }
}
