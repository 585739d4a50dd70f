//! Offline lease verification for equipment that runs no agent, such as a lift or a charger.

use qlease_core::codec::DecodeError;
use qlease_core::{Lease, RobotId, SiteId, TrustBundle, VerifiedLease, VerifyError, ZoneId};
use qlease_robot::holder::{self, Door, HolderError, MESSAGE_SIZE, PUBLIC_KEY_SIZE};

use crate::store::generate_seed;

/// Why a lease does not admit its robot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum LeaseError {
    #[error("cannot decode lease: {0}")]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error(transparent)]
    Holder(#[from] HolderError),
    #[error("challenge was already answered")]
    AlreadyAnswered,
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
    /// A lease is public. The caller must compare `grant.robot` with the identity of the presenter, or
    /// use [`Self::challenge_holder`].
    pub fn verify_lease(
        &self,
        encoded_lease: &[u8],
        zone: ZoneId,
    ) -> Result<VerifiedLease, LeaseError> {
        let lease = Lease::decode(encoded_lease)?
            .verify(&self.trust_bundle, qlease_clock::read_clocks())?;
        self.check_admission(lease, zone)
    }

    /// Challenges whoever presents `public_key`. The result depends on no wall clock.
    pub fn challenge_holder(
        &self,
        public_key: &[u8; PUBLIC_KEY_SIZE],
    ) -> Result<HolderChallenge, LeaseError> {
        let challenge = holder::HolderChallenge::new(
            public_key,
            generate_seed(),
            qlease_clock::read_monotonic_time(),
        )?;
        Ok(HolderChallenge {
            message: *challenge.get_message(),
            challenge: Some(challenge),
            verifier: self.clone(),
        })
    }

    fn check_admission(
        &self,
        lease: VerifiedLease,
        zone: ZoneId,
    ) -> Result<VerifiedLease, LeaseError> {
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

/// A request for entry in progress, on equipment without a network.
pub struct HolderChallenge {
    verifier: LeaseVerifier,
    message: [u8; MESSAGE_SIZE],
    /// Absent after the first response.
    challenge: Option<holder::HolderChallenge>,
}

impl HolderChallenge {
    /// Returns the bytes to send to the requester.
    pub fn get_message(&self) -> &[u8; MESSAGE_SIZE] {
        &self.message
    }

    /// Verifies that `response` comes from a robot that is admitted to `zone` now and is at `door`.
    /// Without a door, a relayed challenge passes. A challenge accepts one attempt.
    pub fn verify_response(
        &mut self,
        response: &[u8],
        zone: ZoneId,
        door: Option<&Door>,
    ) -> Result<VerifiedLease, LeaseError> {
        let challenge = self.challenge.take().ok_or(LeaseError::AlreadyAnswered)?;
        let now = qlease_clock::read_monotonic_time();
        let lease = challenge.verify_response(&self.verifier.trust_bundle, now, response, door)?;
        self.verifier.check_admission(lease, zone)
    }
}
