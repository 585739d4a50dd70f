//! The self-contained lease and its offline verification.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{self, DecodeError};
use crate::timing::REPLICA_CLOCK_ERROR;
use crate::{
    Certificate, ClockReading, ClusterId, Grant, MerkleProof, MonotonicTime, SiteId, SiteVersion,
    TrustBundle, VerifiedCertificate, VerifyError, WallTime,
};

/// The largest encoded lease in bytes: 16 ML-DSA-65 attestations and a full removal bitmap fit.
pub const LEASE_SIZE_MAX: usize = 256 * 1024;

/// An unverified lease.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    /// The issuing cluster.
    pub cluster: ClusterId,
    /// The robot's grant.
    pub grant: Grant,
    /// The proof of `grant` under the certificate's header.
    pub proof: MerkleProof,
    /// The attestations of that header.
    pub certificate: Certificate,
}

impl Lease {
    /// Decodes the content of a lease file.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(bytes, LEASE_SIZE_MAX)
    }

    /// Encodes the content of a lease file.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Verifies the signatures, the proof, the expiry (R4) and the ends (R15) at `now`, assuming that `now.wall` is
    /// within the drift allowance of true time. A lease from the clock's future is refused, so a clock
    /// that is too slow refuses every current lease instead of silently accepting old ones.
    ///
    /// The caller checks the site and zone. A lease is public data: it shows that the holder of the
    /// grant's key is admitted, not that its presenter holds that key (R9).
    pub fn verify(
        &self,
        bundle: &TrustBundle,
        now: ClockReading,
    ) -> Result<VerifiedLease, VerifyError> {
        let latest_now = now.wall + bundle.timing.get_drift_allowance();
        let lease = self.verify_at(bundle, latest_now, now.monotonic)?;
        let issue_time = lease.certificate.get_issue_time();
        if issue_time > latest_now + REPLICA_CLOCK_ERROR {
            return Err(VerifyError::IssuedInFuture {
                lead_ms: (issue_time.0 - now.wall.0) / 1000,
            });
        }
        Ok(lease)
    }

    /// Does [`Self::verify`] with `latest_now`, an upper bound on true time at the instant `now`.
    pub fn verify_at(
        &self,
        bundle: &TrustBundle,
        latest_now: WallTime,
        now: MonotonicTime,
    ) -> Result<VerifiedLease, VerifyError> {
        bundle.check_cluster(self.cluster)?;
        let header = &self.certificate.header;
        header.verify_grant(&self.grant, &self.proof)?;
        let certificate = self.certificate.verify(bundle)?;
        let mut expiry = certificate.get_expiry();
        let mut grant = self.grant.clone();
        if let Some(end) = grant.terms.get_end() {
            if latest_now >= end {
                return Err(VerifyError::GrantEnded { robot: grant.robot });
            }
            expiry = expiry.min(end);
        }
        for (end, zones) in self.grant.terms.get_zone_ends() {
            if latest_now >= *end {
                zones.iter().for_each(|zone| grant.zones.remove(zone));
            } else {
                expiry = expiry.min(*end);
            }
        }
        Ok(VerifiedLease {
            grant,
            site: header.site,
            site_version: header.version,
            certificate,
            valid_until: compute_deadline(expiry, latest_now, now)?,
        })
    }
}

/// A lease that passed [`Lease::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedLease {
    /// The proven grant, without the zones whose end has passed (R15).
    pub grant: Grant,
    /// The site of the grant.
    pub site: SiteId,
    /// The attested version of the site.
    pub site_version: SiteVersion,
    /// The certificate's issue time and expiry.
    pub certificate: VerifiedCertificate,
    /// The first instant at which the lease, or one of those zones, is no longer valid.
    pub valid_until: MonotonicTime,
}

/// Converts `expiry` to a monotonic deadline (R4). `latest_now` is an upper bound on true time at
/// the instant `monotonic_now`.
pub fn compute_deadline(
    expiry: WallTime,
    latest_now: WallTime,
    monotonic_now: MonotonicTime,
) -> Result<MonotonicTime, VerifyError> {
    if latest_now >= expiry {
        return Err(VerifyError::Expired {
            expired_ms: (latest_now.0 - expiry.0) / 1000,
        });
    }
    Ok(monotonic_now + expiry.saturating_duration_since(latest_now))
}
