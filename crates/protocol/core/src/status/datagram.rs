//! The status datagrams between a robot and a gateway.
//!
//! The robot sends its ML-KEM public key once. If its grant has that key's hash, the gateway
//! encapsulates a [`ReportKey`] to it. Only the holder of the grant's key can then tag reports.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use zeroize::Zeroizing;

use super::RobotStatus;
use crate::codec::{self, DecodeError};
use crate::radio::{Cookie, DATAGRAM_SIZE_MAX};
use crate::{RobotId, Statement};

/// Returns whether the type byte of `datagram` is that of a [`StatusRequest`] or [`StatusReply`].
pub fn is_status_datagram(datagram: &[u8]) -> bool {
    matches!(datagram.get(1), Some(0x20..0x40 | 0x60..0x80))
}

/// A status datagram from a robot. Without a valid cookie, its only answer is a
/// [`CookieReply`](crate::radio::CookieReply).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusRequest {
    /// The content, which starts with the type byte.
    pub query: StatusQuery,
    /// Random for each transmission, and repeated in the reply.
    pub request_id: u32,
    /// The latest cookie from this gateway.
    pub cookie: Cookie,
}

impl StatusRequest {
    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(datagram, DATAGRAM_SIZE_MAX)
    }
}

/// The content of a [`StatusRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StatusQuery {
    /// Asks for a [`StatusReply::Welcome`].
    Hello {
        /// The sender.
        robot: RobotId,
        /// The sender's ML-KEM-512 encapsulation key.
        public_key: Box<[u8; 800]>,
    } = 0x20,
    /// Delivers a report. A valid one gets no reply.
    Report {
        /// The authenticated fields.
        report: Report,
        /// The result of [`ReportKey::compute_tag`] for `report`.
        tag: [u8; 16],
    } = 0x21,
    /// Asks for a [`StatusReply::Location`].
    Locate {
        /// The peer whose address is requested.
        robot: RobotId,
    } = 0x22,
    /// Delivers the report of a robot that enforces no speed limit. A valid one gets no reply.
    ObserveOnlyReport {
        /// The authenticated fields.
        report: ObserveOnlyReport,
        /// The result of [`ReportKey::compute_tag`] for `report`.
        tag: [u8; 16],
    } = 0x23,
}

/// A status datagram from a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StatusReply {
    /// Delivers the report key.
    Welcome {
        /// The authenticated fields.
        welcome: Welcome,
        /// The ML-KEM-512 encapsulation of the report key.
        ciphertext: Box<[u8; 768]>,
        /// The result of [`ReportKey::compute_tag`] for `welcome`.
        tag: [u8; 16],
    } = 0x60,
    /// The gateway cannot verify a report, usually because it restarted.
    UnknownKey {
        /// The request that this answers.
        request_id: u32,
    } = 0x61,
    /// Says where a robot may be reachable. It is never a source of trust.
    Location {
        /// The request that this answers.
        request_id: u32,
        /// The requested robot.
        robot: RobotId,
        /// At most two: the source of its latest report, then of the latest renewal in its name.
        addresses: Vec<SocketAddr>,
    } = 0x62,
}

impl StatusReply {
    /// Returns the ID of the request that this answers.
    pub fn get_request_id(&self) -> u32 {
        match self {
            Self::Welcome { welcome, .. } => welcome.request_id,
            Self::UnknownKey { request_id } | Self::Location { request_id, .. } => *request_id,
        }
    }

    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(datagram, DATAGRAM_SIZE_MAX)
    }
}

/// One status report.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The sender.
    pub robot: RobotId,
    /// Greater than in every earlier report under the same key, so that a replay is ignored.
    pub sequence: u64,
    /// The content.
    pub status: RobotStatus,
}

impl Statement for Report {
    const DOMAIN: &'static str = "qlease/status-report";
}

/// The report of an observe-only robot: the status that it would have if it enforced its limit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObserveOnlyReport(pub Report);

impl Statement for ObserveOnlyReport {
    const DOMAIN: &'static str = "qlease/status-observe-only-report";
}

/// The parameters that come with a report key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// The request that this answers.
    pub request_id: u32,
    /// The sequence number after which a restarted robot continues.
    pub last_sequence: u64,
}

impl Welcome {
    /// The sequence numbers of a gateway that accepts [session datagrams](crate::session) start here.
    /// Those of an older gateway start at its uptime in microseconds, which never reaches this value.
    pub const SESSION_SEQUENCE_MIN: u64 = 1 << 62;

    /// Returns whether the gateway accepts session datagrams.
    pub fn supports_sessions(&self) -> bool {
        self.last_sequence >= Self::SESSION_SEQUENCE_MIN
    }
}

impl Statement for Welcome {
    const DOMAIN: &'static str = "qlease/status-welcome";
}

/// The secret that one robot shares with one gateway process.
#[derive(Clone)]
pub struct ReportKey(Zeroizing<[u8; 32]>);

impl ReportKey {
    /// Wraps an ML-KEM shared secret.
    pub fn new(shared_secret: [u8; 32]) -> Self {
        Self(Zeroizing::new(shared_secret))
    }

    /// Computes HMAC-SHA-256 of `statement`, truncated to 128 bits.
    pub fn compute_tag(&self, statement: &impl Statement) -> [u8; 16] {
        let digest = self.create_mac(statement).finalize().into_bytes();
        core::array::from_fn(|index| digest[index])
    }

    /// Verifies `tag` in constant time.
    pub fn verify_tag(&self, statement: &impl Statement, tag: &[u8; 16]) -> bool {
        self.create_mac(statement)
            .verify_truncated_left(tag)
            .is_ok()
    }

    fn create_mac(&self, statement: &impl Statement) -> Hmac<Sha256> {
        Hmac::<Sha256>::new_from_slice(self.0.as_slice())
            .expect("HMAC accepts a key of any length")
            .chain_update(statement.to_signed_bytes())
    }
}

impl core::fmt::Debug for ReportKey {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter.write_str("ReportKey")
    }
}
