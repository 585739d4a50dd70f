//! P4: assembles the longest-lived certificate for every header from the signature pool and the
//! faulty replicas' keys, and looks for a wrong lease among them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::removal::Removal;
use super::{CheckParameters, get_group, group_records};
use crate::history::{HeaderKey, truncate_hash};
use crate::{AcceptedHeader, GrantSpan, PooledAttestation, Promise, SignaturePool, ViolationLog};

pub(super) struct Assembly<'a> {
    parameters: CheckParameters,
    certificates: BTreeMap<HeaderKey, Certificate>,
    grants_by_robot: BTreeMap<u32, Vec<&'a GrantSpan>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Certificate {
    expiry_us: u64,
    /// When the last of its signatures from correct replicas was emitted.
    complete_at_us: u64,
}

impl<'a> Assembly<'a> {
    pub(super) fn new(pool: &'a SignaturePool, parameters: CheckParameters) -> Self {
        let faulty_replicas: BTreeSet<u8> = pool.faulty_replicas.iter().copied().collect();
        let groups = group_records(&pool.attestations, |attestation| {
            let header_key = (
                attestation.site,
                attestation.site_version,
                truncate_hash(&attestation.header_hash),
            );
            (header_key, attestation.epoch)
        });
        let mut certificates = BTreeMap::new();
        for ((header_key, _), attestations) in groups {
            if let Some(certificate) =
                assemble_certificate(attestations, &faulty_replicas, parameters.quorum_size)
            {
                let latest = certificates.entry(header_key).or_insert(certificate);
                *latest = certificate.max(*latest);
            }
        }
        Self {
            parameters,
            certificates,
            grants_by_robot: group_records(&pool.grants, |grant| grant.robot),
        }
    }

    pub(super) fn count_certificates(&self) -> u64 {
        self.certificates.len() as u64
    }

    /// Checks that no site version has two certified headers, and no certificate is postdated.
    pub(super) fn check_certificates(&self, log: &mut ViolationLog) {
        let max_lifetime_us =
            self.parameters.lease_duration_us + self.parameters.replica_clock_error_us;
        let mut previous_version = None;
        for (&(site, version, _), certificate) in &self.certificates {
            if previous_version.replace((site, version)) == Some((site, version)) {
                let description =
                    format!("two headers can be certified for site version {version}");
                log.add_violation(Promise::P4, site, certificate.complete_at_us, description);
            }
            let lifetime_us = self
                .get_true_expiry(certificate)
                .saturating_sub(certificate.complete_at_us);
            if lifetime_us > max_lifetime_us {
                let description = format!(
                    "a certificate for site version {version} expires {lifetime_us} us after it was signed; the limit is {max_lifetime_us} us"
                );
                log.add_violation(Promise::P4, site, certificate.complete_at_us, description);
            }
        }
    }

    /// P2: a quorum really attested every header and expiry that a robot accepted.
    pub(super) fn check_accepted_headers(
        &self,
        headers: &[AcceptedHeader],
        log: &mut ViolationLog,
    ) {
        for header in headers {
            let attested_expiry_us = self
                .certificates
                .get(&header.get_key())
                .map(|certificate| certificate.expiry_us);
            if attested_expiry_us < Some(header.latest_expiry_us) {
                let description = format!(
                    "a robot accepted expiry {} for site version {}; the latest expiry with a quorum is {attested_expiry_us:?}",
                    header.latest_expiry_us, header.site_version
                );
                log.add_violation(
                    Promise::P2,
                    header.site,
                    header.latest_expiry_us,
                    description,
                );
            }
        }
    }

    /// Checks the longest-lived lease for a grant that `removal` invalidated, and returns its expiry.
    pub(super) fn check_removal(
        &self,
        removal: &Removal<'_>,
        log: &mut ViolationLog,
    ) -> Option<u64> {
        let (expiry_us, site) = get_group(&self.grants_by_robot, &removal.decision.robot)
            .iter()
            .filter(|grant| is_grant_invalidated(grant, removal))
            .filter_map(|grant| Some((self.find_latest_expiry(grant)?, grant.site)))
            .max()?;
        // A lease is wrong if it is issued after the acknowledgement, or outlives the bound.
        let limit_us = self
            .parameters
            .revocation_bound_us
            .min(self.parameters.lease_duration_us);
        let valid_for_us = expiry_us.saturating_sub(removal.acknowledged_at_us);
        if valid_for_us > limit_us {
            let description = format!(
                "a lease can be assembled that expires {} ms after the acknowledgement of {}",
                valid_for_us / 1000,
                removal.describe_entry()
            );
            log.add_violation(Promise::P4, site, removal.acknowledged_at_us, description);
        }
        Some(expiry_us)
    }

    fn find_latest_expiry(&self, grant: &GrantSpan) -> Option<u64> {
        let end_version = grant
            .removal_site_version
            .unwrap_or(u64::MAX)
            .max(grant.first_site_version);
        let versions = (grant.site, grant.first_site_version, 0)..(grant.site, end_version, 0);
        self.certificates
            .range(versions)
            .map(|(_, certificate)| self.get_true_expiry(certificate))
            .max()
    }

    fn get_true_expiry(&self, certificate: &Certificate) -> u64 {
        (self.parameters).to_true_expiry(certificate.expiry_us, certificate.complete_at_us)
    }
}

/// A grant with a removed zone is legitimate only if it is newer and some entry restored the zone.
fn is_grant_invalidated(grant: &GrantSpan, removal: &Removal<'_>) -> bool {
    let end_us = grant
        .zones
        .iter()
        .filter_map(|zone| removal.find_end_time(grant.site, *zone))
        .max();
    end_us.is_some_and(|end_us| grant.grant_version <= removal.version || end_us == u64::MAX)
}

/// Adds the latest attestations of correct replicas to `faulty_replicas` until they form a quorum.
fn assemble_certificate(
    mut attestations: Vec<&PooledAttestation>,
    faulty_replicas: &BTreeSet<u8>,
    quorum_size: usize,
) -> Option<Certificate> {
    attestations.sort_by_key(|attestation| Reverse(attestation.expiry_us));
    let mut signers = faulty_replicas.clone();
    let mut complete_at_us = 0;
    for attestation in attestations {
        if signers.insert(attestation.replica) {
            complete_at_us = attestation.emitted_at_us.max(complete_at_us);
        }
        if signers.len() >= quorum_size {
            return Some(Certificate {
                expiry_us: attestation.expiry_us,
                complete_at_us,
            });
        }
    }
    None
}
