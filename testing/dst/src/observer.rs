//! Pools everything that correct replicas attest, for the checker's wrong-lease assembly (P4).

use std::collections::BTreeMap;

use qlease_checker::{GrantSpan, PooledAttestation, SignaturePool};
use qlease_core::feed::datagram::ChainTag;
use qlease_core::feed::{FeedMessage, SiteUpdate};
use qlease_core::{
    Attestation, Digest, Epoch, Grant, ReplicaId, SiteHeader, SiteVersion, WallTime,
};

use crate::Node;
use crate::node::{to_robot_index, to_site_index};

/// Exceeds the versions that a replica signs within one overlap.
const RECENT_ATTESTATION_COUNT: usize = 256;

/// With its header hash and epoch.
type SentAttestation = (Digest, Epoch, Attestation);

#[derive(Default)]
pub(crate) struct Observer {
    headers: BTreeMap<Digest, SiteHeader>,
    changed_grants: BTreeMap<(u8, SiteVersion), Vec<Grant>>,
    /// The last attestations on the feed of a replica and site, newest first.
    recent_attestations: BTreeMap<(Node, u8), Vec<SentAttestation>>,
    /// The latest expiry, and when it was emitted.
    expiries: BTreeMap<(Digest, Epoch, ReplicaId), (WallTime, WallTime)>,
}

impl Observer {
    /// Records a message on the feed of a replica and a site. `epoch` is that replica's epoch.
    pub(crate) fn record_message(
        &mut self,
        now: WallTime,
        feed: (Node, u8),
        epoch: Epoch,
        message: FeedMessage,
    ) {
        match message {
            FeedMessage::Update(update) => self.record_update(update),
            FeedMessage::Delta(delta) => {
                let headers = delta.headers.into_iter();
                (self.headers).extend(headers.map(|header| (header.compute_hash(), header)));
            }
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                let recent = self.recent_attestations.entry(feed).or_default();
                recent.insert(0, (header_hash, epoch, attestation));
                recent.truncate(RECENT_ATTESTATION_COUNT);
                self.record_expiry(now, feed, None, 0);
            }
            FeedMessage::Extension(extension) => {
                self.record_expiry(now, feed, None, extension.index)
            }
            FeedMessage::OverlapExtension(chain, extension) => {
                self.record_expiry(now, feed, Some(chain), extension.index)
            }
            _ => {}
        }
    }

    pub(crate) fn record_update(&mut self, update: SiteUpdate) {
        let SiteUpdate { header, changes } = update;
        let grants = changes.into_iter().filter_map(|(_, grant)| grant);
        self.changed_grants.insert(
            (to_site_index(header.site), header.version),
            grants.collect(),
        );
        self.headers.insert(header.compute_hash(), header);
    }

    pub(crate) fn create_pool(&self, faulty_replicas: Vec<u8>) -> SignaturePool {
        let attestations =
            self.expiries
                .iter()
                .filter_map(|((hash, epoch, replica), (expiry, emitted_at))| {
                    let header = self.headers.get(hash)?;
                    Some(PooledAttestation {
                        site: to_site_index(header.site).into(),
                        site_version: header.version.0,
                        header_hash: hash.0,
                        epoch: epoch.0.into(),
                        replica: replica.0,
                        expiry_us: expiry.0,
                        emitted_at_us: emitted_at.0,
                    })
                });
        let grants = self
            .changed_grants
            .iter()
            .flat_map(|((site, version), grants)| {
                grants
                    .iter()
                    .map(|grant| self.create_span(*site, *version, grant))
            });
        SignaturePool {
            faulty_replicas,
            attestations: attestations.collect(),
            grants: grants.collect(),
        }
    }

    fn record_expiry(
        &mut self,
        now: WallTime,
        feed: (Node, u8),
        chain: Option<ChainTag>,
        chain_index: u16,
    ) {
        let (header_hash, epoch, attestation) = self.recent_attestations[&feed]
            .iter()
            .find(|(.., attestation)| {
                chain.is_none() || chain == ChainTag::from_attestation(attestation)
            })
            .expect("an attestation precedes its extension");
        let extension = attestation
            .chain
            .map(|chain| chain.compute_extension_duration(chain_index));
        let expiry = attestation.expiry + extension.unwrap_or_default();
        let latest = self
            .expiries
            .entry((*header_hash, *epoch, attestation.replica))
            .or_default();
        if expiry > latest.0 {
            *latest = (expiry, now);
        }
    }

    fn create_span(&self, site: u8, version: SiteVersion, grant: &Grant) -> GrantSpan {
        let removals = self.headers.values().filter(|header| {
            header.version > version
                && header.removals.contains(grant.index)
                && to_site_index(header.site) == site
        });
        GrantSpan {
            robot: to_robot_index(&grant.robot).into(),
            grant_version: grant.version,
            site: site.into(),
            zones: grant.zones.iter().map(|zone| zone.0).collect(),
            first_site_version: version.0,
            removal_site_version: removals.map(|header| header.version.0).min(),
        }
    }
}
