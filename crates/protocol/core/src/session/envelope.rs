//! The header and the tag around a session message.

use alloc::vec::Vec;
use core::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use super::{DELIVERY_TYPE, EncodedItems, RelayTimestamp, SessionReply, SessionRequest, Welcome};
use crate::codec::{self, DecodeError};
use crate::radio::{Cookie, DATAGRAM_SIZE_MAX};
use crate::{Digest, Statement};

const REQUEST_TYPE: u8 = 0x01;
const REPLY_TYPE: u8 = 0x45;
/// HMAC-SHA-256 truncated to 96 bits. A guess can only be tested by sending it.
const TAG_SIZE: usize = 12;

pub(super) type SessionTag = [u8; TAG_SIZE];

/// The largest encoded [`SessionReply`] in bytes, without a format version.
pub(super) const REPLY_BODY_SIZE_MAX: usize = DATAGRAM_SIZE_MAX - 2 - TAG_SIZE;

/// The largest encoded [`SessionRequest`] in bytes, without a format version.
pub const REQUEST_BODY_SIZE_MAX: usize =
    DATAGRAM_SIZE_MAX - 2 - size_of::<SessionHeader>() - TAG_SIZE;

/// Returns whether the type byte of `datagram` is that of a session request or reply.
pub fn is_session_datagram(datagram: &[u8]) -> bool {
    matches!(datagram.get(1), Some(&(REQUEST_TYPE | REPLY_TYPE)))
}

/// Decodes a robot's datagram. The caller passes it to [`SessionKey::verify_datagram`].
pub fn decode_unverified_request(
    datagram: &[u8],
) -> Result<(SessionHeader, SessionRequest), DecodeError> {
    decode_body(REQUEST_TYPE, datagram)
}

/// Decodes a gateway's datagram. The caller passes it to [`SessionKey::verify_datagram`].
pub fn decode_unverified_reply(datagram: &[u8]) -> Result<SessionReply, DecodeError> {
    decode_body(REPLY_TYPE, datagram)
}

/// Selects the session at a gateway.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct SessionId(pub u64);

impl SessionId {
    /// Reads only the session ID of `datagram`, or returns `None` if it is no session request.
    #[inline]
    pub fn from_request(datagram: &[u8]) -> Option<Self> {
        let header = datagram.strip_prefix(&[codec::FORMAT_VERSION, REQUEST_TYPE])?;
        Some(Self(u64::from_le_bytes(*header.first_chunk()?)))
    }

    /// Returns the request ID of the plain replies that concern the whole session.
    pub fn to_request_id(self) -> u32 {
        self.0 as u32
    }
}

/// The fields before a [`SessionRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionHeader {
    /// The result of [`SessionKey::get_id`].
    pub session_id: SessionId,
    /// Random for each start of the robot, and the same for all its gateways.
    pub instance_id: u32,
    /// Increases with each datagram, so that a replay from the same address is ignored.
    pub sequence: u64,
    /// Valid for one source address, so that a replay from another one is ignored.
    pub cookie: Cookie,
    /// The result of [`Self::hash_destination`] for the IP address to which the robot sent the datagram.
    pub destination_hash: u16,
}

impl SessionHeader {
    /// Hashes a gateway's IP address.
    pub fn hash_destination(ip: IpAddr) -> u16 {
        let ip = match ip {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        // Addresses that differ in one segment, as those of one subnet do, never collide.
        ip.segments()
            .iter()
            .fold(0, |hash: u16, segment| hash.rotate_left(5) ^ segment)
    }
}

/// Authenticates both directions of one session. Their type bytes differ, so no tag is valid in both.
#[derive(Clone)]
pub struct SessionKey {
    id: SessionId,
    mac: Hmac<Sha256>,
}

impl SessionKey {
    /// Derives the key from the ML-KEM shared secret of a [`Welcome`].
    pub fn new(shared_secret: &[u8; 32]) -> Self {
        let key = Digest::compute("qlease/session-key", shared_secret);
        let id = Digest::compute("qlease/session-id", shared_secret);
        Self {
            id: SessionId(u64::from_le_bytes(id.get_prefix())),
            mac: Hmac::new_from_slice(&key.0).expect("HMAC accepts a key of any length"),
        }
    }

    /// Returns the public ID of the key.
    pub fn get_id(&self) -> SessionId {
        self.id
    }

    /// Encodes a robot's datagram.
    pub fn encode_request(&self, header: SessionHeader, body: &SessionRequest) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(256);
        self.write_datagram(&(REQUEST_TYPE, header, body), &mut datagram);
        datagram
    }

    /// Appends a gateway's datagram to `output`.
    pub fn encode_reply(&self, body: &SessionReply, output: &mut Vec<u8>) {
        self.write_datagram(&(REPLY_TYPE, body), output);
    }

    /// Does [`Self::encode_reply`] for a [`SessionReply::Delivery`] whose items are already encoded.
    pub fn encode_delivery(
        &self,
        echo: Option<RelayTimestamp>,
        items: &EncodedItems,
        output: &mut Vec<u8>,
    ) {
        self.write_datagram(&(REPLY_TYPE, DELIVERY_TYPE, echo, items), output);
    }

    /// Verifies the tag at the end of `datagram` in constant time.
    pub fn verify_datagram(&self, datagram: &[u8]) -> bool {
        datagram
            .split_last_chunk::<TAG_SIZE>()
            .is_some_and(|(content, tag)| self.verify_tag(content, tag))
    }

    /// Computes the tag that shows that `welcome` comes with this key.
    pub fn compute_welcome_tag(&self, welcome: &Welcome) -> SessionTag {
        self.compute_tag(&welcome.to_signed_bytes())
    }

    /// Verifies the result of [`Self::compute_welcome_tag`] in constant time.
    pub fn verify_welcome(&self, welcome: &Welcome, tag: &SessionTag) -> bool {
        self.verify_tag(&welcome.to_signed_bytes(), tag)
    }

    fn write_datagram(&self, content: &impl BorshSerialize, output: &mut Vec<u8>) {
        let start = output.len();
        codec::encode_into(content, output);
        let tag = self.compute_tag(&output[start..]);
        output.extend_from_slice(&tag);
    }

    fn compute_tag(&self, content: &[u8]) -> SessionTag {
        let digest = self
            .mac
            .clone()
            .chain_update(content)
            .finalize()
            .into_bytes();
        core::array::from_fn(|index| digest[index])
    }

    fn verify_tag(&self, content: &[u8], tag: &SessionTag) -> bool {
        let mac = self.mac.clone().chain_update(content);
        mac.verify_truncated_left(tag).is_ok()
    }
}

impl core::fmt::Debug for SessionKey {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        write!(formatter, "SessionKey({:?})", self.id)
    }
}

fn decode_body<T: BorshDeserialize>(expected_type: u8, datagram: &[u8]) -> Result<T, DecodeError> {
    decode_typed(
        expected_type,
        &datagram[..datagram.len().saturating_sub(TAG_SIZE)],
    )
}

pub(super) fn decode_typed<T: BorshDeserialize>(
    expected_type: u8,
    content: &[u8],
) -> Result<T, DecodeError> {
    let (type_byte, body) = codec::decode::<(u8, T)>(content, DATAGRAM_SIZE_MAX - TAG_SIZE)?;
    if type_byte != expected_type {
        return Err(DecodeError::Malformed(alloc::format!(
            "datagram type is {type_byte:#04x}, expected {expected_type:#04x}"
        )));
    }
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_id_is_read_only_from_a_request() {
        let key = SessionKey::new(&[1; 32]);
        let header = SessionHeader {
            session_id: key.get_id(),
            instance_id: 2,
            sequence: 3,
            cookie: Cookie::default(),
            destination_hash: 4,
        };
        let body = SessionRequest::KeepAlive {
            needs_confirmation: true,
        };
        let (request, mut reply) = (key.encode_request(header, &body), Vec::new());
        key.encode_reply(&SessionReply::Confirmation, &mut reply);
        assert_eq!(
            [&request[..], &request[..9], &reply].map(SessionId::from_request),
            [Some(key.get_id()), None, None]
        );
    }
}
