//! What a robot knows about its site: the lease deadline, a window of certified headers (R10) and
//! its own grant.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::radio::{HEADER_COUNT_MAX, HeaderEntry, Membership};
use qlease_core::{MonotonicTime, SiteVersion, Timing, WallTime};

use crate::verdict::CertificateDeadline;

/// Headers kept regardless of age, because a gateway may know only an old version of an idle robot.
const WINDOW_LENGTH_MIN: usize = 16;
/// A peer's proof can be one whole update older than this robot's version.
const WINDOW_LENGTH_MAX: usize = HEADER_COUNT_MAX;
/// The most grant indexes in the window's removal sets (40 kB): all robots of the largest site.
const WINDOW_REMOVAL_COUNT_MAX: usize = 10_000;

/// Why a peer's proof does not hold under this robot's certificate (R10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum MembershipError {
    #[error("robot has no certified header")]
    NoLease,
    #[error("proof is for a version after the certified one")]
    VersionTooNew,
    #[error("proof is for a version before the header window")]
    VersionTooOld,
    #[error("proof does not lead to the grant root")]
    InvalidProof,
    #[error("grant was removed after the proof was made")]
    Removed,
}

/// Headers that are hash-linked to a verified certificate, and the robot's proof under the last.
#[derive(Debug)]
pub(crate) struct CertifiedChange {
    /// Whether `headers` do not continue from the previously certified header.
    pub(crate) has_gap: bool,
    /// The new headers, oldest first.
    pub(crate) headers: Vec<HeaderEntry>,
    pub(crate) membership: Membership,
    /// The gateway's unverified replacements for the grants of contacts that `headers` remove.
    pub(crate) contact_grants: Vec<Membership>,
}

/// The state against which peers are checked.
#[derive(Debug)]
pub(crate) struct SiteView {
    certificate: CertificateDeadline,
    /// How long a superseded header is kept, so that a proof under it can still be checked.
    retention: Duration,
    /// Consecutive headers with their arrival times. The last has the version of `membership`.
    headers: VecDeque<(MonotonicTime, HeaderEntry)>,
    membership: Option<Membership>,
}

impl SiteView {
    pub(crate) fn new(timing: &Timing) -> Self {
        Self {
            certificate: CertificateDeadline::default(),
            retention: 2 * (timing.get_lease_duration() + timing.get_drift_allowance()),
            headers: VecDeque::new(),
            membership: None,
        }
    }

    /// Returns the deadline of the robot's certificate, or zero before the first.
    #[inline]
    pub(crate) fn get_valid_until(&self) -> MonotonicTime {
        self.certificate.valid_until
    }

    #[inline]
    pub(crate) fn get_certificate_deadline(&self) -> CertificateDeadline {
        self.certificate
    }

    /// Returns the deadline of the robot's lease, which the end of its own grant can shorten (R15).
    #[inline]
    pub(crate) fn get_lease_deadline(&self) -> MonotonicTime {
        let membership = self.membership.as_ref();
        self.certificate
            .limit_to(membership.and_then(|own| own.grant.terms.get_end()))
    }

    /// Returns whether only the end of the robot's own grant leaves it without a lease at `now`.
    pub(crate) fn has_grant_ended(&self, now: MonotonicTime) -> bool {
        (self.get_lease_deadline()..self.get_valid_until()).contains(&now)
    }

    /// Records a certificate that ends at `expiry`, and on the robot's clock at `valid_until`.
    pub(crate) fn set_certificate(&mut self, expiry: WallTime, valid_until: MonotonicTime) {
        self.certificate = CertificateDeadline {
            expiry,
            valid_until,
        };
    }

    pub(crate) fn shorten_certificate(&mut self, valid_until: MonotonicTime) {
        self.certificate.valid_until = valid_until.min(self.certificate.valid_until);
    }

    /// Returns the newest certified version.
    pub(crate) fn get_version(&self) -> Option<SiteVersion> {
        self.get_own_membership()
            .map(|membership| membership.site_version)
    }

    /// Returns the robot's grant and proof in the newest certified version.
    pub(crate) fn get_own_membership(&self) -> Option<&Membership> {
        self.membership.as_ref()
    }

    /// Iterates over the window of certified headers, oldest first.
    pub(crate) fn iter_headers(
        &self,
    ) -> impl DoubleEndedIterator<Item = (SiteVersion, &HeaderEntry)> {
        let end = self.get_version().unwrap_or_default().0 + 1;
        let first = end - self.headers.len() as u64;
        let entries = self.headers.iter().enumerate();
        entries.map(move |(offset, (_, header))| (SiteVersion(first + offset as u64), header))
    }

    /// Checks that `membership` carries over to the newest certified version (R10).
    pub(crate) fn check_membership(&self, membership: &Membership) -> Result<(), MembershipError> {
        let version = self.get_version().ok_or(MembershipError::NoLease)?;
        let version_lag = version
            .0
            .checked_sub(membership.site_version.0)
            .ok_or(MembershipError::VersionTooNew)?;
        if version_lag >= self.headers.len() as u64 {
            return Err(MembershipError::VersionTooOld);
        }
        let header_index = self.headers.len() - 1 - version_lag as usize;
        let grant = &membership.grant;
        let root = membership
            .proof
            .compute_root(grant.index.0, grant.compute_leaf_hash());
        if root != Some(self.headers[header_index].1.grant_root) {
            return Err(MembershipError::InvalidProof);
        }
        let mut later_headers = self.headers.range(header_index + 1..);
        if later_headers.any(|(_, header)| header.removals.contains(grant.index)) {
            return Err(MembershipError::Removed);
        }
        Ok(())
    }

    /// Advances to the version of `change` and discards what is no longer needed.
    pub(crate) fn apply_change(&mut self, now: MonotonicTime, change: CertifiedChange) {
        if change.has_gap {
            self.headers.clear();
        }
        for header in change.headers {
            if self.headers.len() == WINDOW_LENGTH_MAX {
                self.headers.pop_front();
            }
            self.headers.push_back((now, header));
        }
        self.membership = Some(change.membership);
        while self.headers.len() > WINDOW_LENGTH_MIN && self.headers[1].0 < now - self.retention {
            self.headers.pop_front();
        }

        let mut removal_count: usize = self
            .headers
            .iter()
            .map(|(_, header)| header.removals.len())
            .sum();
        while removal_count > WINDOW_REMOVAL_COUNT_MAX && self.headers.len() > 1 {
            removal_count -= self.headers[0].1.removals.len();
            self.headers.pop_front();
        }
    }
}
