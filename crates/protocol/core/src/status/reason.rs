//! Why a robot keeps to the conservative speed.

use core::fmt;

use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};

/// The reason in a status report. It is encoded as the one byte or name of the inner reason.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(untagged)]
pub enum SlowdownReason {
    /// The robot has no lease.
    #[error("{0}")]
    Renewal(ConservativeReason),
    /// The robot has a lease, but its application's checks limit the speed.
    #[error("{0}")]
    Surroundings(SurroundingsReason),
}

impl BorshSerialize for SlowdownReason {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Renewal(reason) => BorshSerialize::serialize(reason, writer),
            Self::Surroundings(reason) => BorshSerialize::serialize(reason, writer),
        }
    }
}

impl BorshDeserialize for SlowdownReason {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            code @ ..0x80 => borsh::from_slice(&[code]).map(Self::Renewal),
            code => borsh::from_slice(&[code]).map(Self::Surroundings),
        }
    }
}

/// Why the checks of a robot's surroundings have limited its speed for longer than a first contact takes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum SurroundingsReason {
    #[error("robot is not admitted to its current zone")]
    ZoneNotAdmitted = 0x80,
    #[error("robot has not verified the site's zone names")]
    ZoneNamesUnavailable = 0x81,
    #[error("application checks an unknown zone or malformed robot IDs")]
    InvalidCheck = 0x82,
    #[error("a neighbour is untrusted")]
    UntrustedNeighbour = 0x83,
    #[error("a neighbour is unidentified")]
    UnidentifiedNeighbour = 0x84,
}

/// Why a robot could not renew. It is for diagnosis only: most reasons repeat a gateway's
/// unauthenticated claim.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ConservativeReason {
    /// The robot is fetching its first quorum time and lease.
    Starting,
    /// No renewal has failed, but none finished in time, for example after a suspend.
    RenewalLate,
    /// No gateway answers.
    GatewayUnreachable,
    /// The gateway has no fresh certificate, so it does not reach a quorum of replicas.
    NoQuorum,
    /// The robot is revoked, retired, unknown or in another site.
    NoGrant,
    /// The gateway serves another site.
    UnknownSite,
    /// The grant is for another key than the robot's.
    KeyMismatch,
    /// The gateway's reply does not verify against the robot's trust bundle.
    InvalidReply,
    /// The lease was stale on arrival, or the robot's wall clock is ahead.
    ExpiredOnArrival,
    /// The robot's grant has reached its end time (R15).
    GrantEnded,
}

impl fmt::Display for ConservativeReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Starting => "waiting for the first quorum time and lease",
            Self::RenewalLate => "renewal did not finish before the lease expired",
            Self::GatewayUnreachable => "no gateway answers",
            Self::NoQuorum => "gateway has no fresh certificate from a quorum of replicas",
            Self::NoGrant => "robot has no grant in the site",
            Self::UnknownSite => "gateway does not serve the site",
            Self::KeyMismatch => "grant is for another key",
            Self::InvalidReply => "gateway reply does not verify against the trust bundle",
            Self::ExpiredOnArrival => "lease was stale on arrival, or the wall clock is ahead",
            Self::GrantEnded => "grant has reached its end time",
        })
    }
}
