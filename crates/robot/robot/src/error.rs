//! Reasons for which a robot discards a datagram.

use qlease_core::codec::DecodeError;
use qlease_core::{RobotId, SiteVersion, VerifyError};

/// Why a datagram was discarded. The robot recovers by itself, so a caller only logs or counts it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum DatagramError {
    #[error("cannot decode datagram: {0}")]
    Decode(#[from] DecodeError),
    #[error("tag of a session datagram verifies under no gateway's key")]
    UnknownSession,
    #[error("gateway sent an invalid object: {0}")]
    Object(#[from] ObjectError),
}

/// Why a lease update, time certificate or epoch change is rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ObjectError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error("update has {count} {field}, expected at most {count_max}")]
    TooManyEntries {
        field: &'static str,
        count: usize,
        count_max: usize,
    },
    #[error("update has no site header")]
    MissingHeader,
    #[error("site version is {actual}, expected at least {minimum}")]
    OlderVersion {
        actual: SiteVersion,
        minimum: SiteVersion,
    },
    #[error("certificate expires no later than the one that the robot holds")]
    NotNewer,
    #[error("grant belongs to robot {0}")]
    WrongRobot(RobotId),
    #[error("grant has the hash of another key")]
    KeyMismatch,
}
