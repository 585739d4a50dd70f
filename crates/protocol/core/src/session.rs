//! The authenticated datagrams between a robot and a gateway, specified in
//! `docs/protocol/sessions.md`.
//!
//! A session tells a gateway which robot sent a datagram. It gives the robot no reason to trust the
//! gateway: every grant and key proof in a [`SessionReply`] is verified like one from a stranger.

mod envelope;

use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize, io};

pub use self::envelope::{
    REQUEST_BODY_SIZE_MAX, SessionHeader, SessionId, SessionKey, decode_unverified_reply,
    decode_unverified_request, is_session_datagram,
};
use crate::codec::{create_data_error, read_bounded_vec};
use crate::exposure::ContactReport;
use crate::radio::{Membership, Request};
use crate::status::StatusQuery;
use crate::{GrantIndex, MonotonicTime, RobotId, SiteVersion};

/// The most indexes in [`RenewalOptions::contact_grants`], with which the largest request fits a datagram.
pub const CONTACT_GRANT_COUNT_MAX: usize = 200;
/// The most robots in a [`SessionRequest::GetGrants`].
pub const REQUESTED_GRANT_COUNT_MAX: usize = 16;
/// The largest [`RelayItem::payload`] in bytes. It is above the largest peer datagram.
pub const RELAY_PAYLOAD_SIZE_MAX: usize = 1024;
/// The most bytes of list elements in a message of relay items or grants.
pub const LIST_SIZE_MAX: usize = REQUEST_BODY_SIZE_MAX - size_of::<(u8, u32, RelayTimestamp)>();

/// What a robot sends in a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SessionRequest {
    /// Asks for an object. The reply consists of plain [`GatewayMessage`](crate::radio::GatewayMessage)s.
    Object {
        /// The request, which a gateway that does not know the session treats as a plain one.
        request: Request,
        /// Ignored unless the object is a lease update.
        options: RenewalOptions,
    } = 0x00,
    /// Keeps the robot's address known to the gateway, and its NAT mapping open.
    KeepAlive {
        /// Whether the gateway answers with [`SessionReply::Confirmation`].
        needs_confirmation: bool,
    } = 0x02,
    /// Sends a report or an address lookup. Any reply is a plain [`StatusReply`](crate::status::StatusReply).
    Status {
        /// The content.
        query: StatusQuery,
        /// Repeated in the reply.
        request_id: u32,
    } = 0x03,
    /// Asks for [`SessionReply::Grants`].
    GetGrants {
        /// The robot's certified version, under which the proofs must verify.
        site_version: SiteVersion,
        /// The contacts whose grants the robot lacks.
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, REQUESTED_GRANT_COUNT_MAX>")]
        robots: Vec<RobotId>,
    } = 0x04,
    /// Asks the gateway to forward each item to its peer. It has its send time.
    Relay(Vec<RelayItem>, RelayTimestamp) = 0x05,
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
    /// Some of the requested grants.
    Grants(Vec<Membership>) = 0x47,
    /// Items from peers. The first batch after a request echoes that request's timestamp, advanced
    /// by the time since its arrival, which gives the robot a round-trip sample.
    Relay(Vec<RelayItem>, Option<RelayTimestamp>) = 0x48,
    /// The gateway has the [`ContactReport`] with this ID.
    ContactsStored(u32) = 0x5c,
}

/// What a renewal in a session asks for besides the lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RenewalOptions {
    /// Whether the robot would ignore hints until its next renewal.
    pub declines_hints: bool,
    /// The grants of the robot's contacts. Those that the update removes and replaces are appended
    /// to it; see [`decode_lease_object`](crate::radio::decode_lease_object).
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, CONTACT_GRANT_COUNT_MAX>")]
    pub contact_grants: Vec<GrantIndex>,
}

/// A wrapping time on the robot's clock, in units of 100 microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayTimestamp(u16);

impl RelayTimestamp {
    const UNIT_US: u64 = 100;

    /// Creates the timestamp of `now`.
    pub fn new(now: MonotonicTime) -> Self {
        Self((now.as_micros() / Self::UNIT_US) as u16)
    }

    /// Returns the timestamp that is `duration` later.
    pub fn add_duration(self, duration: Duration) -> Self {
        Self(
            self.0
                .wrapping_add((duration.as_micros() as u64 / Self::UNIT_US) as u16),
        )
    }

    /// Computes the age at `now`, or `None` for a timestamp in the future.
    pub fn compute_age(self, now: MonotonicTime) -> Option<Duration> {
        let unit_count = Self::new(now).0.wrapping_sub(self.0).cast_signed();
        Some(Duration::from_micros(
            u64::try_from(unit_count).ok()? * Self::UNIT_US,
        ))
    }
}

/// A datagram of the peer protocol that a gateway forwards.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayItem {
    /// The recipient in a request, and the sender in a reply.
    pub peer: RobotId,
    /// How long each hop may delay the item to batch it with others.
    pub batching_delay_ms: u8,
    /// At most [`RELAY_PAYLOAD_SIZE_MAX`] bytes.
    #[borsh(serialize_with = "write_payload", deserialize_with = "read_payload")]
    pub payload: Vec<u8>,
}

impl RelayItem {
    /// Returns the encoded size in bytes.
    pub fn get_size(&self) -> usize {
        borsh::object_length(self).expect("the size of an item fits usize")
    }
}

fn write_payload<W: io::Write>(payload: &[u8], writer: &mut W) -> io::Result<()> {
    (payload.len() as u16).serialize(writer)?;
    writer.write_all(payload)
}

fn read_payload<R: io::Read>(reader: &mut R) -> io::Result<Vec<u8>> {
    let size = usize::from(u16::deserialize_reader(reader)?);
    if size > RELAY_PAYLOAD_SIZE_MAX {
        return Err(create_data_error(format_args!(
            "relay payload has {size} bytes, the limit is {RELAY_PAYLOAD_SIZE_MAX}"
        )));
    }
    let mut payload = vec![0; size];
    reader.read_exact(&mut payload)?;
    Ok(payload)
}
