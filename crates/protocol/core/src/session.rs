//! The authenticated datagrams between a robot and a gateway, described in
//! `docs/protocol/sessions.md`. The [`sync`] module describes the exchange.
//!
//! A session tells a gateway which robot sent a datagram. It gives the robot no reason to trust the
//! gateway: every grant and key proof in a [`SessionReply`] is verified like one from a stranger.

mod admission;
pub(crate) mod compact;
mod delivery;
mod envelope;
mod forwarding;
mod handshake;
mod proof;
pub mod sync;
mod table;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::admission::{AccessPointId, QueueDelay, RadioAdvice, RadioReport, Shedding};
pub use self::delivery::{Delivery, DeliveryItem, Schedule};
pub use self::envelope::{
    Destination, EncodedItems, REQUEST_BODY_SIZE_MAX, RequestKind, SessionHeader, SessionId,
    SessionKey, SessionTag, decode_unverified_reply, decode_unverified_request,
    find_forwarded_bytes,
};
pub use self::forwarding::{Forwarding, ForwardingBuffer};
pub use self::handshake::{HandshakeReply, Hello, Welcome};
pub use self::proof::{DeliveredProof, KeyProof, PeerName, ProofItem, ProofKind, ProofStamp};
pub use self::sync::{
    ExchangeMessage, ForwardingTag, FramePacer, LeaseRequest, POSE_PERIOD_DEFAULT, ProofSet,
    REPLY_HOLD_MAX, RelayTimestamp, SYNC_PERIOD_MAX, Sync, SyncItem, SyncKind, TaggedProofSet,
    divide_renewal_interval,
};
pub use self::table::{TableCursor, TablePart, TableReply, TableRequest};
use crate::exposure::ContactReport;
use crate::radio::Request;

/// The most indexes in [`LeaseRequest::contact_grants`] that a gateway serves: a robot's limit of contacts.
pub const CONTACT_GRANT_COUNT_MAX: usize = 256;

const SYNC_TYPE: u8 = 0x06;
const CONTACTS_TYPE: u8 = 0x1c;
const DELIVERY_TYPE: u8 = 0x49;

/// What a robot sends in a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(clippy::large_enum_variant, reason = "most requests are syncs")]
pub enum SessionRequest {
    /// Asks for an object other than the lease. The reply consists of plain
    /// [`GatewayMessage`](crate::radio::GatewayMessage)s.
    Object(Request) = 0x00,
    /// The reply, if any, is a [`SessionReply::Delivery`].
    Sync(Sync) = SYNC_TYPE,
    /// Reports contacts. The reply is [`SessionReply::ContactsStored`].
    Contacts(ContactReport) = CONTACTS_TYPE,
}

/// What a gateway sends in a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SessionReply {
    /// The reply to a sync, or a push.
    Delivery(Delivery) = DELIVERY_TYPE,
    /// The gateway has a [`ContactReport`].
    ContactsStored {
        /// Which reports it has.
        acknowledgement: crate::exposure::ContactAcknowledgement,
        /// The version of its gateway directory, so that robots need not ask for that.
        directory_version: u64,
    } = 0x5c,
}
