//! The header and the tag around a session message.

use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize, io};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use super::{
    CONTACTS_TYPE, DELIVERY_TYPE, ForwardingTag, RelayTimestamp, SYNC_TYPE, SessionReply,
    SessionRequest, TaggedProofSet, Welcome,
};
use crate::codec::{self, DecodeError};
use crate::radio::{Cookie, DATAGRAM_SIZE_MAX};
use crate::{DatagramType, Digest, Statement};

/// HMAC-SHA-256 truncated to 96 bits. A guess can only be tested by sending it.
const TAG_SIZE: usize = 12;

/// Authenticates a datagram or a welcome.
pub type SessionTag = [u8; TAG_SIZE];

/// Precedes a proof set under its tag. No datagram starts with it.
const FORWARDING_DOMAIN: &[u8] = b"qlease/forwarded-proofs\0";

/// A robot has at most eight gateways.
const FORWARDING_TAG_COUNT_MAX: u8 = 7;

/// The largest size of the items of a delivery. Its other fields take at most 7 bytes.
const DELIVERY_ITEMS_SIZE_MAX: usize = DATAGRAM_SIZE_MAX - 2 - TAG_SIZE - 7;

/// The largest encoded [`SessionRequest`] in bytes, without a format version.
pub const REQUEST_BODY_SIZE_MAX: usize =
    DATAGRAM_SIZE_MAX - 2 - size_of::<SessionHeader>() - TAG_SIZE;

/// Decodes a robot's datagram. The caller passes it to [`SessionKey::verify_datagram`].
pub fn decode_unverified_request(
    datagram: &[u8],
) -> Result<(SessionHeader, SessionRequest), DecodeError> {
    decode_body(DatagramType::SessionRequest, datagram)
}

/// Decodes a gateway's datagram. The caller passes it to [`SessionKey::verify_datagram`].
pub fn decode_unverified_reply(datagram: &[u8]) -> Result<SessionReply, DecodeError> {
    decode_body(DatagramType::SessionReply, datagram)
}

/// What a robot's datagram asks for, as far as its first bytes show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// A [`SessionRequest::Object`], or a sync that gets a reply.
    Renewal,
    /// A sync of [`SyncKind::Extra`](super::SyncKind::Extra).
    ExtraSync,
    /// A [`SessionRequest::Contacts`].
    Contacts,
}

impl RequestKind {
    /// Classifies a [`DatagramType::SessionRequest`] without decoding it. Returns `None` if it has no body.
    #[inline]
    pub fn from_datagram(datagram: &[u8]) -> Option<Self> {
        const EXTRA: u8 = 0;
        Some(
            match *datagram
                .get(2 + size_of::<SessionHeader>()..)?
                .first_chunk()?
            {
                [SYNC_TYPE, EXTRA] => Self::ExtraSync,
                [CONTACTS_TYPE, _] => Self::Contacts,
                _ => Self::Renewal,
            },
        )
    }
}

/// Returns the encoding of `proofs` in `datagram`, the sync from which they were decoded.
pub fn find_forwarded_bytes<'a>(datagram: &'a [u8], proofs: &TaggedProofSet) -> &'a [u8] {
    let end = datagram.len() - TAG_SIZE;
    &datagram[end - borsh::object_length(proofs).expect("a decoded value has an encoding")..end]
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
        let header =
            datagram.strip_prefix(&[codec::FORMAT_VERSION, DatagramType::SessionRequest as u8])?;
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
    /// The address to which the robot sent the datagram.
    pub destination: Destination,
}

/// A short form of a gateway's address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Destination {
    ip_hash: u16,
    port: u16,
}

impl From<SocketAddr> for Destination {
    fn from(address: SocketAddr) -> Self {
        Self {
            ip_hash: Self::hash_ip(address.ip()),
            port: address.port(),
        }
    }
}

impl Destination {
    /// Returns whether the address has `ip`, or one with the same hash.
    pub fn has_ip(self, ip: IpAddr) -> bool {
        self.ip_hash == Self::hash_ip(ip)
    }

    fn hash_ip(ip: IpAddr) -> u16 {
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
        self.write_datagram(&(DatagramType::SessionRequest, header, body), &mut datagram);
        datagram
    }

    /// Appends a gateway's datagram to `output`.
    pub fn encode_reply(&self, body: &SessionReply, output: &mut Vec<u8>) {
        self.write_datagram(&(DatagramType::SessionReply, body), output);
    }

    /// Does [`Self::encode_reply`] for a [`SessionReply::Delivery`] whose items are already encoded.
    pub fn encode_delivery(
        &self,
        echo: Option<RelayTimestamp>,
        items: &EncodedItems,
        output: &mut Vec<u8>,
    ) {
        self.write_datagram(
            &(DatagramType::SessionReply, DELIVERY_TYPE, echo, items),
            output,
        );
    }

    /// Verifies the tag at the end of `datagram` in constant time.
    pub fn verify_datagram(&self, datagram: &[u8]) -> bool {
        datagram
            .split_last_chunk::<TAG_SIZE>()
            .is_some_and(|(content, tag)| self.verify_tag(content, tag))
    }

    /// Computes the tag with which this session's gateway accepts `encoded_set`, a
    /// [`ProofSet`](super::ProofSet), from another gateway.
    pub fn compute_forwarding_tag(&self, encoded_set: &[u8]) -> ForwardingTag {
        let mac = self.mac.clone().chain_update(FORWARDING_DOMAIN);
        let digest = mac.chain_update(encoded_set).finalize().into_bytes();
        core::array::from_fn(|index| digest[index])
    }

    /// Returns whether `bytes`, an encoded [`TaggedProofSet`], have this session's tag.
    pub fn verify_forwarded(&self, bytes: &[u8]) -> bool {
        let parts = bytes
            .split_first()
            .filter(|(count, _)| **count <= FORWARDING_TAG_COUNT_MAX)
            .and_then(|(&count, rest)| {
                rest.split_at_checked(usize::from(count) * size_of::<ForwardingTag>())
            });
        parts.is_some_and(|(tags, encoded_set)| {
            // Comparing whole words takes constant time.
            let expected = u64::from_le_bytes(self.compute_forwarding_tag(encoded_set));
            let mut tags = tags.as_chunks().0.iter();
            tags.any(|&tag| u64::from_le_bytes(tag) == expected)
        })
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

/// The items of one [`Delivery`](super::Delivery) in encoded form.
#[derive(Debug, Default)]
pub struct EncodedItems {
    count: u8,
    bytes: Vec<u8>,
}

impl EncodedItems {
    /// Appends `item`, a [`DeliveryItem`](super::DeliveryItem) or a proof, if the delivery then still fits a datagram, and returns whether it did.
    #[must_use]
    #[inline]
    pub fn try_push(&mut self, item: &impl BorshSerialize) -> bool {
        let initial_size = self.bytes.len();
        let fits_datagram = self.count < u8::MAX
            && item.serialize(&mut self.bytes).is_ok()
            && self.bytes.len() <= DELIVERY_ITEMS_SIZE_MAX;
        if fits_datagram {
            self.count += 1;
        } else {
            self.bytes.truncate(initial_size);
        }
        fits_datagram
    }

    /// Returns the bytes that remain for further items.
    pub fn get_free_size(&self) -> usize {
        DELIVERY_ITEMS_SIZE_MAX - self.bytes.len()
    }

    /// Returns the encoded items.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Removes all items, and keeps the memory.
    pub fn clear(&mut self) {
        self.count = 0;
        self.bytes.clear();
    }
}

impl BorshSerialize for EncodedItems {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        writer.write_all(&self.bytes)
    }
}

fn decode_body<T: BorshDeserialize>(
    expected_type: DatagramType,
    datagram: &[u8],
) -> Result<T, DecodeError> {
    decode_typed(
        expected_type,
        &datagram[..datagram.len().saturating_sub(TAG_SIZE)],
    )
}

pub(super) fn decode_typed<T: BorshDeserialize>(
    expected_type: DatagramType,
    content: &[u8],
) -> Result<T, DecodeError> {
    let (actual_type, body) =
        codec::decode::<(DatagramType, T)>(content, DATAGRAM_SIZE_MAX - TAG_SIZE)?;
    if actual_type != expected_type {
        return Err(DecodeError::Malformed(alloc::format!(
            "datagram type is {actual_type:?}, expected {expected_type:?}"
        )));
    }
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_kind_matches_the_decoded_request() {
        use super::super::{Sync, SyncKind};
        use crate::exposure::{Completeness, ContactReport};

        let key = SessionKey::new(&[1; 32]);
        let create_sync = |kind| {
            SessionRequest::Sync(Sync {
                kind,
                ..Sync::default()
            })
        };
        let report = ContactReport {
            report_id: 0,
            age_ms: 0,
            duration_ms: 0,
            completeness: Completeness::Complete,
            contacts: Default::default(),
        };
        for (request, expected) in [
            (create_sync(SyncKind::Extra), RequestKind::ExtraSync),
            (create_sync(SyncKind::Poll), RequestKind::Renewal),
            (create_sync(SyncKind::Scheduled), RequestKind::Renewal),
            (
                create_sync(SyncKind::Retry { delay_ms: 0 }),
                RequestKind::Renewal,
            ),
            (SessionRequest::Contacts(report), RequestKind::Contacts),
        ] {
            let datagram = key.encode_request(create_header(&key), &request);
            assert_eq!(RequestKind::from_datagram(&datagram), Some(expected));
            assert_eq!(RequestKind::from_datagram(&datagram[..35]), None);
        }
    }

    fn create_header(key: &SessionKey) -> SessionHeader {
        SessionHeader {
            session_id: key.get_id(),
            instance_id: 2,
            sequence: 3,
            cookie: Cookie::default(),
            destination: Destination::default(),
        }
    }

    #[test]
    fn session_id_is_read_only_from_a_request() {
        let key = SessionKey::new(&[1; 32]);
        let header = create_header(&key);
        let body = SessionRequest::Sync(Default::default());
        let (request, mut reply) = (key.encode_request(header, &body), Vec::new());
        key.encode_reply(&SessionReply::Delivery(Default::default()), &mut reply);
        assert_eq!(
            [&request[..], &request[..9], &reply].map(SessionId::from_request),
            [Some(key.get_id()), None, None]
        );
    }
}
