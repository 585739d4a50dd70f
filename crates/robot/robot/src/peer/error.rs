//! Errors of the peer protocol.

use qlease_core::RobotId;

use crate::config::CONTACT_COUNT_MAX;
use crate::verdict::DistrustReason;

/// Why a contact could not begin.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ContactError {
    /// [`CONTACT_COUNT_MAX`] contacts exist.
    #[error("the limit of {CONTACT_COUNT_MAX} contacts is reached")]
    TooManyContacts,
    /// The peer's ID is the robot's own.
    #[error("peer ID {0} is the ID of this robot")]
    OwnRobotId(RobotId),
}

/// Why an application message could not be authenticated or verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// The sender is not trusted, or the receiver is not a contact whose key a grant has named.
    #[error(transparent)]
    Untrusted(#[from] DistrustReason),
    /// The robot holds no fresh key proof of the receiver, which carries its nonce.
    #[error("the peer has not sent a nonce yet")]
    NoPeerNonce,
    /// The message was altered, is from or for another robot, or is older than 3 s.
    #[error("the authenticator does not match the message")]
    InvalidAuthenticator,
    /// The message, or a later one from the same sender, has been verified before.
    #[error("the message is a duplicate or is older than a verified message")]
    Replayed,
}

/// Why a delivered item was dropped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    /// No key for that peer verifies the tag.
    #[error("no pair key verifies the tag")]
    InvalidTag,
    /// The public key is malformed or is the robot's own.
    #[error("invalid ML-KEM public key")]
    InvalidPublicKey,
    /// The key proof has expired, or is no newer than one from the same gateway.
    #[error("the key proof is not fresh")]
    StaleProof,
    /// The peer or the gateway has exceeded its rate of requests.
    #[error("the source exceeded its request rate")]
    RateLimited,
}
