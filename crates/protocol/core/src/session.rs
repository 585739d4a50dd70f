//! The authenticated datagrams between a robot and a gateway, specified in
//! `docs/protocol/sessions.md`.
//!
//! A session tells a gateway which robot sent a datagram. It gives the robot no reason to trust the
//! gateway: every grant and key proof in a [`SessionReply`] is verified like one from a stranger.

mod envelope;
mod handshake;
mod mailbox;

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::envelope::{
    REQUEST_BODY_SIZE_MAX, SessionHeader, SessionId, SessionKey, decode_unverified_reply,
    decode_unverified_request, is_session_datagram,
};
pub use self::handshake::{HandshakeReply, Hello, Welcome, is_handshake_datagram};
pub use self::mailbox::{
    BATCH_ITEMS_SIZE_MAX, Batch, BatchContent, BatchItem, Delivery, DeliveryItem, EncodedItems,
    ExchangeMessage, KeyProof, ProofKind, ProofStamp, RelayTimestamp,
};
use crate::GrantIndex;
use crate::codec::read_bounded_vec;
use crate::exposure::ContactReport;
use crate::radio::Request;
use crate::status::Report;

/// The most indexes in [`RenewalOptions::contact_grants`], with which the largest request fits a datagram.
pub const CONTACT_GRANT_COUNT_MAX: usize = 200;

const DELIVERY_TYPE: u8 = 0x49;

/// What a robot sends in a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SessionRequest {
    /// Asks for an object. The reply consists of plain [`GatewayMessage`](crate::radio::GatewayMessage)s.
    Object {
        /// The request.
        request: Request,
        /// Ignored unless the object is a lease update.
        options: RenewalOptions,
    } = 0x00,
    /// Keeps the robot's address known to the gateway, and its NAT mapping open.
    KeepAlive {
        /// Whether the gateway answers with [`SessionReply::Confirmation`].
        needs_confirmation: bool,
    } = 0x02,
    /// Asks the gateway to put each item into the mailbox of its peer.
    Batch(Batch) = 0x06,
    /// Sends a status report without a batch. It gets no reply.
    Report(Report) = 0x07,
    /// Reports contacts. The reply is [`SessionReply::ContactsStored`].
    Contacts(ContactReport) = 0x1c,
}

/// What a gateway sends in a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SessionReply {
    /// The gateway knows the session and the robot's address.
    Confirmation = 0x46,
    /// The content of the robot's mailbox.
    Delivery(Delivery) = DELIVERY_TYPE,
    /// The gateway has the [`ContactReport`] with this ID.
    ContactsStored(u32) = 0x5c,
}

/// What a renewal in a session asks for besides the lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RenewalOptions {
    /// The grants of the robot's contacts. Those that the update removes and replaces are appended
    /// to it; see [`decode_lease_object`](crate::radio::decode_lease_object).
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, CONTACT_GRANT_COUNT_MAX>")]
    pub contact_grants: Vec<GrantIndex>,
}
