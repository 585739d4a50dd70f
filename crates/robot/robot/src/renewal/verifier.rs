//! Verification of lease updates against the certificate that the robot holds (R4, R10).

use alloc::sync::Arc;
use alloc::vec::Vec;

use qlease_core::radio::{
    AttestationTag, HEADER_COUNT_MAX, LeaseQuery, Membership, MulticastAttestation, SiteChange,
    decode_lease_object,
};
use qlease_core::{
    Attestation, Certificate, CertificateEntry, Digest, EpochChange, Lease, RobotId, SiteHeader,
    SiteId, SiteVersion, TrustBundle, VerifiedAttestation, VerifiedCertificate, WallTime,
};

use super::multicast::MulticastInbox;
use crate::transfer::{ChainLinks, Object};
use crate::view::CertifiedChange;
use crate::{ObjectError, RobotConfig};

/// The newest verified lease, which may have expired.
#[derive(Debug)]
pub(super) struct HeldLease {
    pub(super) certificate: VerifiedCertificate,
    pub(super) membership: Membership,
    header: SiteHeader,
}

#[derive(Clone, Debug)]
struct HeldAttestation {
    signed: Attestation,
    verified: VerifiedAttestation,
    tag: AttestationTag,
}

impl HeldAttestation {
    fn new(signed: Attestation, verified: VerifiedAttestation) -> Self {
        let tag = AttestationTag::compute(verified.get_statement());
        Self {
            signed,
            verified,
            tag,
        }
    }

    /// Returns whether this is an attestation of `header_hash` by `replica`.
    fn is_for(&self, replica: qlease_core::ReplicaId, header_hash: Digest) -> bool {
        (
            self.signed.replica,
            self.verified.get_statement().header_hash,
        ) == (replica, header_hash)
    }
}

/// Holds the robot's trust bundle and lease. A rejected input changes neither.
#[derive(Debug)]
pub(super) struct LeaseVerifier {
    robot_id: RobotId,
    site: SiteId,
    /// The key hash that the grant must have, or `None` to fetch a lease on a robot's behalf.
    key_hash: Option<Digest>,
    bundle: Arc<TrustBundle>,
    lease: Option<HeldLease>,
    /// At most one for each replica, all of the lease's header in the epoch of `bundle`.
    attestations: Vec<HeldAttestation>,
    multicast_inbox: MulticastInbox,
    /// Verified attestations of one header from `multicast_inbox`, at most one for each replica. In a
    /// query and its update, each replaces the one in `attestations` of the same replica and header.
    prefetched: Vec<HeldAttestation>,
}

impl LeaseVerifier {
    pub(super) fn new(config: &RobotConfig, key_hash: Option<Digest>) -> Self {
        Self {
            robot_id: config.robot_id.clone(),
            site: config.site,
            key_hash,
            bundle: Arc::clone(&config.trust_bundle),
            lease: None,
            attestations: Vec::new(),
            multicast_inbox: MulticastInbox::default(),
            prefetched: Vec::new(),
        }
    }

    pub(super) fn handle_multicast(&mut self, datagram: &[u8]) {
        let message = MulticastAttestation::decode(datagram);
        if let Some(message) = message.filter(|message| message.site == self.site) {
            self.multicast_inbox.insert_attestation(message);
        }
    }

    /// Prepares the next query. It must not be called during a transfer, whose query lists the result.
    pub(super) fn verify_multicast_attestations(&mut self) {
        self.prefetched.clear();
        let quorum_size = self.bundle.get_quorum_size();
        let Some((header_hash, received)) = self.multicast_inbox.take_attestations(quorum_size)
        else {
            return;
        };
        for signed in received.into_iter().take(2 * quorum_size) {
            let is_same = |held: &HeldAttestation| held.is_for(signed.replica, header_hash);
            let is_as_new =
                |held: &HeldAttestation| is_same(held) && held.signed.expiry >= signed.expiry;
            if !self.prefetched.iter().any(is_same)
                && !self.attestations.iter().any(is_as_new)
                && let Ok(verified) = signed.verify(&self.bundle, header_hash)
            {
                self.prefetched.push(HeldAttestation::new(signed, verified));
            }
        }
    }

    /// Iterates over the attestations that an update may omit.
    fn iter_attestations(&self) -> impl Iterator<Item = &HeldAttestation> {
        let is_retained = |held: &&HeldAttestation| {
            let statement = held.verified.get_statement();
            let mut prefetched = self.prefetched.iter();
            !prefetched.any(|newer| newer.is_for(statement.replica, statement.header_hash))
        };
        self.attestations
            .iter()
            .filter(is_retained)
            .chain(&self.prefetched)
    }

    fn list_attestations(&self, header_hash: Digest) -> Vec<HeldAttestation> {
        let is_match =
            |held: &&HeldAttestation| held.verified.get_statement().header_hash == header_hash;
        self.iter_attestations().filter(is_match).cloned().collect()
    }

    pub(super) fn get_bundle(&self) -> &Arc<TrustBundle> {
        &self.bundle
    }

    /// Describes what the robot holds, so that a gateway sends only the rest.
    pub(super) fn create_query(&self) -> LeaseQuery {
        let expiry = self.get_expiry();
        let is_reusable =
            |held: &&HeldAttestation| held.signed.chain.is_some() || held.signed.expiry > expiry;
        LeaseQuery {
            robot: self.robot_id.clone(),
            site_version: self.lease.as_ref().map(|lease| lease.header.version),
            expiry,
            attestations: self
                .iter_attestations()
                .filter(is_reusable)
                .map(|held| held.tag)
                .collect(),
        }
    }

    /// Returns the bitmap of the replicas that attest the lease until its expiry.
    pub(super) fn get_signers(&self) -> u16 {
        self.iter_signers()
            .map(|held| 1 << held.signed.replica.0)
            .sum()
    }

    pub(super) fn get_site_policy(&self) -> Option<&qlease_core::SitePolicy> {
        Some(&self.lease.as_ref()?.header.policy)
    }

    /// Assembles the self-contained lease, unless the robot has none in its newest epoch.
    pub(super) fn export_lease(&self) -> Option<Lease> {
        let lease = self
            .lease
            .as_ref()
            .filter(|_| !self.attestations.is_empty())?;
        let entries = self
            .iter_signers()
            .take(self.bundle.get_quorum_size())
            .map(|held| CertificateEntry {
                attestation: held.signed.clone(),
                extension: held.verified.get_extension(),
            });
        Some(Lease {
            cluster: self.bundle.cluster,
            grant: lease.membership.grant.clone(),
            proof: lease.membership.proof.clone(),
            certificate: Certificate {
                epoch: self.bundle.epoch,
                header: lease.header.clone(),
                entries: entries.collect(),
            },
        })
    }

    /// Moves to the next epoch. Attestations of the closed one are never extended again (R11).
    pub(super) fn apply_epoch_change(&mut self, change: EpochChange) -> Result<(), ObjectError> {
        change.verify(&self.bundle)?;
        self.bundle = Arc::new(change.next_bundle);
        self.attestations.clear();
        self.prefetched.clear();
        Ok(())
    }

    /// Replaces the lease with one that has a newer version, or the same version and a later expiry.
    /// Returns it with the new headers, if any. The caller compares the expiry with its clock.
    pub(super) fn apply_update(
        &mut self,
        object: Object,
    ) -> Result<(&HeldLease, Option<CertifiedChange>), ObjectError> {
        let (update, contact_grants) = decode_lease_object(&object.bytes)?;
        drop(object.bytes);
        let held_version = self.lease.as_ref().map(|lease| lease.header.version);
        let site_change = update
            .site_change
            .filter(|change| Some(change.site_version) != held_version);
        let Some(site_change) = site_change else {
            return Ok((self.extend_lease(update.attestations, &object.links)?, None));
        };
        let (header, change) = self.link_headers(site_change, contact_grants)?;
        self.check_own_grant(&header, &change.membership)?;
        let header_hash = header.compute_hash();
        let mut attestations = self.list_attestations(header_hash);
        let certificate = certify_header(
            &self.bundle,
            header_hash,
            &mut attestations,
            update.attestations,
            &object.links,
        )?;
        self.attestations = attestations;
        self.prefetched.clear();
        let lease = HeldLease {
            certificate,
            membership: change.membership.clone(),
            header,
        };
        Ok((self.lease.insert(lease), Some(change)))
    }

    fn extend_lease(
        &mut self,
        additions: Vec<Attestation>,
        links: &ChainLinks,
    ) -> Result<&HeldLease, ObjectError> {
        let lease = self.lease.as_ref().ok_or(ObjectError::MissingHeader)?;
        let header_hash = lease.certificate.get_header_hash();
        let mut attestations = self.list_attestations(header_hash);
        let lease = self.lease.as_mut().ok_or(ObjectError::MissingHeader)?;
        let certificate = certify_header(
            &self.bundle,
            header_hash,
            &mut attestations,
            additions,
            links,
        )?;
        // R4: a replayed certificate never gets a second deadline.
        if certificate.get_expiry() <= lease.certificate.get_expiry() {
            return Err(ObjectError::NotNewer);
        }
        self.attestations = attestations;
        self.prefetched.clear();
        lease.certificate = certificate;
        Ok(lease)
    }

    /// Rebuilds the hash chain of `change` and returns its last header. A certificate of that header
    /// then authenticates all of them (R10).
    fn link_headers(
        &self,
        change: SiteChange,
        contact_grants: Vec<Membership>,
    ) -> Result<(SiteHeader, CertifiedChange), ObjectError> {
        let version = change.site_version;
        if let Some(lease) = self
            .lease
            .as_ref()
            .filter(|lease| version < lease.header.version)
        {
            return Err(ObjectError::OlderVersion {
                actual: version,
                minimum: lease.header.version,
            });
        }
        let held = self.lease.as_ref();
        let held = held.map(|lease| (lease.certificate.get_header_hash(), &lease.membership));
        let (previous_hash, membership) = change
            .resolve_own_grant(held)
            .ok_or(ObjectError::MissingHeader)?;
        let mut headers = change.headers;
        let version_count = usize::try_from(version.next().0).unwrap_or(usize::MAX);
        check_entry_count(
            "headers",
            headers.len(),
            HEADER_COUNT_MAX.min(version_count),
        )?;
        let (first, successors) = headers.split_first().ok_or(ObjectError::MissingHeader)?;
        // R4: the site comes from the robot's configuration, so no other site's certificate verifies.
        let mut header = SiteHeader {
            site: self.site,
            version: SiteVersion(version.0 - successors.len() as u64),
            grant_root: first.grant_root,
            policy: first.new_policy.unwrap_or_default(),
            removals: first.removals.clone(),
            previous_hash,
        };
        let held_hash = held.map(|(hash, _)| hash);
        let mut first_new_index = (Some(previous_hash) == held_hash).then_some(0);
        for (index, entry) in (1..).zip(successors) {
            header = header.create_successor(entry.grant_root, entry.removals.clone());
            header.policy = entry.new_policy.unwrap_or(header.policy);
            if Some(header.previous_hash) == held_hash {
                first_new_index = Some(index);
            }
        }
        headers.drain(..first_new_index.unwrap_or(0));
        Ok((
            header,
            CertifiedChange {
                has_gap: first_new_index.is_none(),
                headers,
                membership,
                contact_grants,
            },
        ))
    }

    fn check_own_grant(
        &self,
        header: &SiteHeader,
        membership: &Membership,
    ) -> Result<(), ObjectError> {
        let grant = &membership.grant;
        header.verify_grant(grant, &membership.proof)?;
        if grant.robot != self.robot_id {
            return Err(ObjectError::WrongRobot(grant.robot.clone()));
        }
        if self
            .key_hash
            .is_some_and(|key_hash| key_hash != grant.key_hash)
        {
            return Err(ObjectError::KeyMismatch);
        }
        Ok(())
    }

    fn get_expiry(&self) -> WallTime {
        self.lease
            .as_ref()
            .map_or(WallTime::ZERO, |lease| lease.certificate.get_expiry())
    }

    fn iter_signers(&self) -> impl Iterator<Item = &HeldAttestation> {
        let expiry = self.get_expiry();
        self.attestations
            .iter()
            .filter(move |held| held.verified.get_expiry() >= expiry)
    }
}

/// Verifies `additions` and `links` into `attestations`, and combines them into a certificate.
fn certify_header(
    bundle: &TrustBundle,
    header_hash: Digest,
    attestations: &mut Vec<HeldAttestation>,
    additions: Vec<Attestation>,
    links: &ChainLinks,
) -> Result<VerifiedCertificate, ObjectError> {
    check_entry_count("attestations", additions.len(), bundle.replicas.len())?;
    check_entry_count("chain values", links.len(), bundle.replicas.len())?;
    attestations.retain(|held| {
        additions
            .iter()
            .all(|signed| signed.replica != held.signed.replica)
    });
    let find_value = |signer| {
        let mut links = links.iter();
        links.find_map(|&(replica, value)| (replica == signer).then_some(value))
    };
    for held in attestations.iter_mut() {
        if let Some(extension) = find_value(held.signed.replica) {
            held.verified.apply_extension(extension)?;
        }
    }
    attestations.reserve_exact(additions.len());
    for mut signed in additions {
        let value = find_value(signed.replica);
        let verified = signed.verify_with_chain_value(bundle, header_hash, value)?;
        attestations.push(HeldAttestation::new(signed, verified));
    }
    let verified = attestations.iter().map(|held| &held.verified);
    Ok(VerifiedCertificate::from_attestations(
        bundle,
        header_hash,
        verified,
    )?)
}

fn check_entry_count(
    field: &'static str,
    count: usize,
    count_max: usize,
) -> Result<(), ObjectError> {
    if count > count_max {
        return Err(ObjectError::TooManyEntries {
            field,
            count,
            count_max,
        });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use qlease_core::{Epoch, Signature, SignatureSuite, fixtures};
    use qlease_fixtures::TestCluster;

    use super::*;

    #[test]
    fn query_lists_only_multicast_attestations_that_verify() {
        let cluster = TestCluster::with_suite(1, 7, Epoch(0), SignatureSuite::CLUSTER_DEFAULT);
        let Lease {
            grant, certificate, ..
        } = cluster.create_lease(WallTime(1));
        let (site, header_hash) = (certificate.header.site, certificate.header.compute_hash());
        let config = RobotConfig {
            robot_id: grant.robot,
            site,
            trust_bundle: Arc::new(cluster.bundle),
            gateways: Vec::new(),
            settings: Default::default(),
        };
        let mut verifier = LeaseVerifier::new(&config, None);
        let send_attestation = |verifier: &mut LeaseVerifier, attestation| {
            let message = MulticastAttestation {
                site,
                header_hash,
                attestation,
            };
            verifier.handle_multicast(&message.encode().unwrap());
        };
        let forge_attestation = |byte: u8| Attestation {
            signature: Signature::from_bytes(&[byte; 666]),
            ..certificate.entries[usize::from(byte % 5)]
                .attestation
                .clone()
        };
        for (byte, entry) in (0..).zip(&certificate.entries[..4]) {
            send_attestation(&mut verifier, entry.attestation.clone());
            send_attestation(&mut verifier, forge_attestation(byte + 1));
        }
        verifier.verify_multicast_attestations();
        assert_eq!(verifier.create_query().attestations.len(), 4);

        fixtures::take_verification_count();
        (0..=u8::MAX).for_each(|byte| send_attestation(&mut verifier, forge_attestation(byte)));
        verifier.verify_multicast_attestations();
        assert_eq!(verifier.create_query().attestations, []);
        assert_eq!(fixtures::take_verification_count(), 10);
    }
}
