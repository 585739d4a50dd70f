//! What a robot knows about its site: the lease deadline, a window of certified headers (R10) and
//! its own recent proofs.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::radio::{HEADER_COUNT_MAX, HeaderEntry, Membership};
use qlease_core::{MonotonicTime, RemovalSet, SiteVersion, Timing};

/// Headers kept regardless of age, so that a peer that cannot renew stays verifiable in a quiet site.
const WINDOW_LENGTH_MIN: usize = 16;
/// A peer's proof can be one whole update older than this robot's version.
const WINDOW_LENGTH_MAX: usize = HEADER_COUNT_MAX;
/// The most grant indexes in the window's removal sets (40 kB): all robots of the largest site.
const WINDOW_REMOVAL_COUNT_MAX: usize = 10_000;
/// The most own proofs. Scheduled and hinted renewals yield about seven in the retention time.
const MEMBERSHIP_COUNT_MAX: usize = 16;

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
    valid_until: MonotonicTime,
    /// How long a superseded header or proof is kept: a verifier's version can be one lease old, and
    /// the newest proof that is not after it one lease older.
    retention: Duration,
    /// Consecutive headers with their arrival times. The last has the version of the last membership.
    headers: VecDeque<(MonotonicTime, HeaderEntry)>,
    memberships: VecDeque<(MonotonicTime, Membership)>,
}

impl SiteView {
    pub(crate) fn new(timing: &Timing) -> Self {
        Self {
            valid_until: MonotonicTime::ZERO,
            retention: 2 * (timing.get_lease_duration() + timing.get_drift_allowance()),
            headers: VecDeque::new(),
            memberships: VecDeque::new(),
        }
    }

    /// Returns the deadline of the robot's lease, or zero before the first.
    #[inline]
    pub(crate) fn get_valid_until(&self) -> MonotonicTime {
        self.valid_until
    }

    pub(crate) fn set_valid_until(&mut self, valid_until: MonotonicTime) {
        self.valid_until = valid_until;
    }

    /// Returns the newest certified version.
    pub(crate) fn get_version(&self) -> Option<SiteVersion> {
        self.get_own_membership()
            .map(|membership| membership.site_version)
    }

    /// Returns the oldest version at which a proof can be checked.
    pub(crate) fn get_oldest_version(&self) -> Option<SiteVersion> {
        let version_lag = self.headers.len().checked_sub(1)? as u64;
        Some(SiteVersion(
            self.get_version()?.0.saturating_sub(version_lag),
        ))
    }

    /// Returns the robot's grant and proof in the newest certified version.
    pub(crate) fn get_own_membership(&self) -> Option<&Membership> {
        self.memberships.back().map(|(_, membership)| membership)
    }

    /// Selects the robot's newest proof that is not after `verifier_version`.
    pub(crate) fn select_membership(&self, verifier_version: SiteVersion) -> Option<&Membership> {
        let mut memberships = self.memberships.iter().map(|(_, membership)| membership);
        memberships.rfind(|membership| membership.site_version <= verifier_version)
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

    /// Iterates over the removal sets after `version`, which must be in the window, newest first.
    pub(crate) fn iter_removals_after(
        &self,
        version: SiteVersion,
    ) -> impl Iterator<Item = &RemovalSet> {
        let version_lag = self
            .get_version()
            .map_or(0, |newest| newest.0.saturating_sub(version.0));
        self.headers
            .iter()
            .rev()
            .take(version_lag as usize)
            .map(|(_, header)| &header.removals)
    }

    /// Advances to the version of `change` and discards what is no longer needed.
    pub(crate) fn apply_change(&mut self, now: MonotonicTime, change: CertifiedChange) {
        if change.has_gap {
            self.headers.clear();
        }
        for header in change.headers {
            push_bounded(&mut self.headers, (now, header), WINDOW_LENGTH_MAX);
        }
        push_bounded(
            &mut self.memberships,
            (now, change.membership),
            MEMBERSHIP_COUNT_MAX,
        );
        discard_superseded(&mut self.headers, now - self.retention, WINDOW_LENGTH_MIN);
        discard_superseded(&mut self.memberships, now - self.retention, 1);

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

fn push_bounded<T>(entries: &mut VecDeque<T>, entry: T, length_max: usize) {
    if entries.len() == length_max {
        entries.pop_front();
    }
    entries.push_back(entry);
}

/// Discards the entries whose successor arrived before `cutoff`, down to `length_min` entries.
fn discard_superseded<T>(
    entries: &mut VecDeque<(MonotonicTime, T)>,
    cutoff: MonotonicTime,
    length_min: usize,
) {
    while entries.len() > length_min && entries[1].0 < cutoff {
        entries.pop_front();
    }
}
