//! The result of a peer check, and the events that say when to repeat one.

use qlease_core::{GrantTerms, MonotonicTime, WallTime, ZoneId, ZoneSet};

/// Identifies one contact. A handle is never reused, so that of an ended contact stays untrusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerHandle(pub(crate) u64);

/// Whether a peer holds a lease for a zone (R4, R9, R10).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Verdict {
    /// The peer holds a lease for the zone and has proved possession of its key.
    Trusted {
        /// The verdict is void from this time on, even if the caller never checks again.
        valid_until: MonotonicTime,
    },
    /// The peer must be treated like an unidentified robot.
    Untrusted(DistrustReason),
}

impl Verdict {
    /// Returns whether the verdict is [`Verdict::Trusted`].
    pub fn is_trusted(self) -> bool {
        matches!(self, Self::Trusted { .. })
    }
}

/// What a robot knows of a trusted peer, for all zones at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerLease<'a> {
    /// The terms of the peer's grant.
    pub terms: &'a GrantTerms,
    /// The earliest of the certificate's deadline (R4), the key proof's (R9) and the grant's end (R15).
    pub valid_until: MonotonicTime,
    pub(crate) zones: &'a ZoneSet,
    pub(crate) certificate: CertificateDeadline,
    pub(crate) checked_at: MonotonicTime,
}

/// One instant on both clocks: the expiry of the robot's newest certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CertificateDeadline {
    pub(crate) expiry: WallTime,
    /// True time has not reached `expiry` before this (R4).
    pub(crate) valid_until: MonotonicTime,
}

impl CertificateDeadline {
    /// Returns the deadline of something that `end` or the certificate's expiry ends (R15).
    #[inline]
    pub(crate) fn limit_to(self, end: Option<WallTime>) -> MonotonicTime {
        end.map_or(self.valid_until, |end| {
            self.valid_until - self.expiry.saturating_duration_since(end)
        })
    }
}

impl PeerLease<'_> {
    /// Iterates over the zones in which the peer is trusted, each with its deadline.
    pub fn iter_zones(self) -> impl Iterator<Item = (ZoneId, MonotonicTime)> {
        self.zones
            .iter()
            .filter_map(move |zone| match self.check_zone(zone) {
                Verdict::Trusted { valid_until } => Some((zone, valid_until)),
                Verdict::Untrusted(_) => None,
            })
    }

    /// Returns the verdict for `zone`.
    #[inline]
    pub fn check_zone(self, zone: ZoneId) -> Verdict {
        let zone_deadline = self.certificate.limit_to(self.terms.get_zone_end(zone));
        if self.zones.contains(zone) && self.checked_at < zone_deadline {
            Verdict::Trusted {
                valid_until: self.valid_until.min(zone_deadline),
            }
        } else {
            Verdict::Untrusted(DistrustReason::ZoneNotAdmitted)
        }
    }
}

/// Why a peer is not trusted.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum DistrustReason {
    /// The contact was never begun or has ended.
    #[error("no contact with the peer")]
    NoContact,
    /// The checking robot has no unexpired certificate, so it cannot know of revocations.
    #[error("no unexpired site certificate")]
    NoCertificate,
    /// The peer has presented no grant that holds under the current certificate.
    #[error("the peer has presented no valid grant")]
    NoGrant,
    /// The peer's grant was in a removal set: it was revoked, moved, or lost a zone or its key. Or
    /// the gateways that delivered its key proofs report that.
    #[error("the peer's grant was removed")]
    GrantRemoved,
    /// Several neighbours in one check of the surroundings show the peer's ID.
    #[error("several neighbours show the peer's ID")]
    IdentityMismatch,
    /// The peer has made no key proof in the last 3 s.
    #[error("the peer has not proved possession of its key in the last 3 s")]
    NoKeyProof,
    /// The peer's grant does not include the zone, or that admission has ended.
    #[error("the peer is not admitted to the zone")]
    ZoneNotAdmitted,
    /// The peer's grant has reached its end time (R15).
    #[error("the peer's grant has ended")]
    GrantEnded,
}

/// A notice that the verdicts of one contact may have changed. Expiry produces no event:
/// every verdict carries its own deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerEvent {
    /// The contact to check again.
    pub handle: PeerHandle,
    /// What changed.
    pub kind: PeerEventKind,
}

/// The cause of a [`PeerEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEventKind {
    /// The peer now has both a verified grant and a fresh key proof, or has a new grant.
    Authenticated,
    /// An authenticated peer sent another key proof, which extends its verdicts.
    Renewed,
    /// The peer's grant was in a removal set, or was discarded after a header gap (R10). Or a gateway
    /// retracted its key proofs, which can end or shorten the verdicts.
    GrantRemoved,
}
