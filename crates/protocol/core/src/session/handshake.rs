//! The datagrams that open a session.
//!
//! The robot sends its ML-KEM public key. If its grant has that key's hash, the gateway encapsulates
//! a secret to it, from which both derive the [`SessionKey`](super::SessionKey).

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::envelope::{SessionTag, decode_typed};
use crate::codec::{self, DecodeError};
use crate::radio::{Cookie, DATAGRAM_SIZE_MAX};
use crate::{DatagramType, RobotId, Statement};

/// Asks for a [`HandshakeReply::Welcome`]. A robot without a grant gets only a cookie.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// Unpredictable, and repeated in the replies.
    pub request_id: u32,
    /// The sender.
    pub robot: RobotId,
    /// The sender's ML-KEM-512 encapsulation key.
    pub public_key: Box<[u8; 800]>,
}

impl Hello {
    /// Encodes a datagram.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(DatagramType::Hello, self))
    }

    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        decode_typed(DatagramType::Hello, datagram)
    }
}

/// A gateway's datagram about a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum HandshakeReply {
    /// Delivers the session's secret.
    Welcome {
        /// The authenticated fields.
        welcome: Welcome,
        /// The ML-KEM-512 encapsulation of the secret.
        ciphertext: Box<[u8; 768]>,
        /// The result of [`SessionKey::compute_welcome_tag`](super::SessionKey::compute_welcome_tag).
        tag: SessionTag,
    } = DatagramType::Welcome as u8,
    /// The gateway lacks the session of a datagram, for example because the robot's key was replaced.
    UnknownSession {
        /// The result of [`SessionId::to_request_id`](super::SessionId::to_request_id).
        request_id: u32,
    } = DatagramType::UnknownSession as u8,
}

impl HandshakeReply {
    /// Returns the ID of the request that this answers.
    pub fn get_request_id(&self) -> u32 {
        match self {
            Self::Welcome { welcome, .. } => welcome.request_id,
            Self::UnknownSession { request_id } => *request_id,
        }
    }

    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(datagram, DATAGRAM_SIZE_MAX)
    }
}

/// The parameters of a new session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// The request that this answers.
    pub request_id: u32,
    /// The sequence number after which a restarted robot continues.
    pub last_sequence: u64,
    /// The cookie for the robot's address.
    pub cookie: Cookie,
}

impl Statement for Welcome {
    const DOMAIN: &'static str = "qlease/session-welcome";
}
