//! The datagrams that robots send to each other.

use alloc::boxed::Box;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::radio::Membership;
use qlease_core::{MonotonicTime, SiteVersion};

use super::key::PUBLIC_KEY_BYTES;

/// An ML-KEM-512 encapsulation key (FIPS 203).
pub type PublicKey = [u8; PUBLIC_KEY_BYTES];

/// HMAC-SHA-256 under a pair key, truncated to 96 bits. A guess can only be tested by sending it.
pub type Tag = [u8; 12];

/// An ML-KEM-512 ciphertext (FIPS 203).
pub type Ciphertext = [u8; 768];

/// 80 random bits. A recorded answer is useful only if the verifier draws the same nonce again for
/// the same pair key, and an attacker cannot make it draw faster than once a second.
pub type Nonce = [u8; 10];

/// Returns whether `datagram` is addressed to the peer protocol rather than to the renewal protocol.
pub fn is_peer_datagram(datagram: &[u8]) -> bool {
    datagram
        .get(1)
        .is_some_and(|message_type| *message_type >= 0x80)
}

/// A datagram between two robots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerMessage {
    /// The tag covers all preceding bytes of the datagram, then the nonce that is answered, if any.
    Session(SessionMessage, Tag),
    /// The receiver of the challenge with this nonce lacks the pair key.
    UnknownKey(Nonce),
    /// The initiator's part of one key exchange step.
    ExchangeRequest(ExchangeMessage),
    /// The responder's part of the same step.
    ExchangeReply(ExchangeMessage),
}

/// A challenge, an answer to one, or both, under a pair key.
#[derive(Clone, Default, Debug, PartialEq, Eq)]
pub struct SessionMessage {
    /// The start of the sender's key hash, which selects the pair key at the receiver.
    pub key_id: u32,
    /// The low byte of the sender's grant version, by which a receiver notices an admission.
    pub grant_version_byte: u8,
    /// Present in an answer: the timestamp of the challenge. The nonce is not repeated.
    pub echo: Option<Timestamp>,
    /// Asks the receiver to prove possession of its key (R9).
    pub challenge: Option<Challenge>,
    /// The sender's grant and proof. The grant's key hash is not transmitted.
    pub membership: Option<Membership>,
    /// Whether the robot ID of `membership` is not transmitted either.
    pub omits_robot_id: bool,
}

/// A request for a key proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// The value that the answer's tag must cover.
    pub nonce: Nonce,
    /// When this transmission was sent.
    pub timestamp: Timestamp,
    /// Present if the sender needs the receiver's grant and proof.
    pub proof_request: Option<ProofRequest>,
}

/// Asks for a proof at a site version from `oldest` to `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofRequest {
    /// The start of the requester's header window, or later if it knows of a change to the grant.
    pub oldest: SiteVersion,
    /// The requester's certified version.
    pub newest: SiteVersion,
    /// Bit `n` is set if a proof may end at a child of node `n` of the grant tree. The root is node 1,
    /// and the children of `n` are `2n` and `2n + 1`.
    pub known_subtrees: u128,
}

impl ProofRequest {
    /// Returns whether `other` differs only in how far the proof may be shortened.
    pub(super) fn is_equivalent(self, other: Self) -> bool {
        (self.oldest, self.newest) == (other.oldest, other.newest)
            && (self.known_subtrees == 0) == (other.known_subtrees == 0)
    }

    /// A requester that knows no subtree, or whose last attempt failed, gets the robot ID too.
    pub(super) fn permits_omitted_robot_id(self) -> bool {
        self.known_subtrees != 0
    }
}

/// Wrapping milliseconds on the sender's clock. Retransmissions share a nonce, so only its echo
/// gives an unambiguous round-trip sample. It never affects a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timestamp(u16);

impl Timestamp {
    /// Creates the timestamp of `now`.
    pub fn new(now: MonotonicTime) -> Self {
        Self((now.as_micros() / 1000) as u16)
    }

    /// Returns the end of the latest millisecond up to `now` that has this timestamp.
    pub(super) fn compute_latest_time(self, now: MonotonicTime) -> MonotonicTime {
        let age = Duration::from_millis(Self::new(now).0.wrapping_sub(self.0).into());
        MonotonicTime(now.as_micros() / 1000 * 1000 + 999) - age
    }
}

/// One of the four datagrams of a key exchange.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExchangeMessage {
    /// Chosen at random by the initiator.
    pub exchange_id: u64,
    /// A reply repeats the timestamp of its request.
    pub timestamp: Timestamp,
    /// The content of the step.
    pub payload: ExchangePayload,
}

/// The two steps of a key exchange.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ExchangePayload {
    /// The sender's long-term public key.
    PublicKey(Box<PublicKey>),
    /// An encapsulation to the receiver's public key.
    Ciphertext(Box<Ciphertext>),
}
