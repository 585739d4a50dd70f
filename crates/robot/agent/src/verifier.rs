//! Offline lease verification for equipment that runs no agent, such as a lift or a charger.

use qlease_core::codec::DecodeError;
use qlease_core::{Lease, RobotId, SiteId, TrustBundle, VerifiedLease, VerifyError, ZoneId};

/// Why a lease does not admit its robot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum LeaseError {
    #[error("cannot decode lease: {0}")]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error("lease is for site {actual}, expected site {expected}")]
    WrongSite { actual: SiteId, expected: SiteId },
    #[error("robot {robot_id} is not admitted to zone {zone}")]
    ZoneNotAdmitted { robot_id: RobotId, zone: ZoneId },
}

/// Verifies self-contained leases for one site against the system clock.
#[derive(Clone, Debug)]
pub struct LeaseVerifier {
    trust_bundle: TrustBundle,
    site: SiteId,
}

impl LeaseVerifier {
    /// Creates a verifier for the site called `site_name`. It accepts only the epoch of
    /// `trust_bundle`, so it needs the new bundle after each replica change (R11).
    pub fn new(trust_bundle: TrustBundle, site_name: &str) -> Self {
        Self {
            trust_bundle,
            site: SiteId::from_name(site_name),
        }
    }

    /// Verifies that `encoded_lease` admits its robot to `zone` now (R4), provided that the wall
    /// clock is within the drift allowance.
    ///
    /// A lease is public. The caller must compare `grant.robot` with the identity of the presenter.
    pub fn verify_lease(
        &self,
        encoded_lease: &[u8],
        zone: ZoneId,
    ) -> Result<VerifiedLease, LeaseError> {
        let lease = Lease::decode(encoded_lease)?
            .verify(&self.trust_bundle, qlease_clock::read_clocks())?;
        if lease.site != self.site {
            return Err(LeaseError::WrongSite {
                actual: lease.site,
                expected: self.site,
            });
        }
        if !lease.grant.zones.contains(zone) {
            return Err(LeaseError::ZoneNotAdmitted {
                robot_id: lease.grant.robot,
                zone,
            });
        }
        Ok(lease)
    }
}
