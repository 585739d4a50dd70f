//! The batches that robots send to a gateway for their peers, and the deliveries that they get back.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize, io};

use super::envelope::{REPLY_BODY_SIZE_MAX, REQUEST_BODY_SIZE_MAX};
use crate::codec::create_data_error;
use crate::radio::Membership;
use crate::status::Report;
use crate::{ChainExtension, MonotonicTime, ReplicaId, RobotId, SiteVersion};

/// The largest sum of [`BatchItem::get_size`] in a [`Batch`]. Its other fields take at most 58 bytes.
pub const BATCH_ITEMS_SIZE_MAX: usize = REQUEST_BODY_SIZE_MAX - 58;
/// The largest size of the items of a [`Delivery`]. Its other fields take at most 5 bytes.
const DELIVERY_ITEMS_SIZE_MAX: usize = REPLY_BODY_SIZE_MAX - 5;

/// The first byte of a proof or a batch item has a [`ProofKind`] in its two lowest bits, and these.
const HAS_CONTACT_FLAG: u8 = 0x04;
const EXCHANGE_FLAG: u8 = 0x08;
const NEEDS_GRANT_FLAG: u8 = 0x10;

/// What a robot has for its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The send time, for [`Delivery::echo`].
    pub timestamp: RelayTimestamp,
    /// The shortest interval between deliveries that requests and answers may cause.
    pub spacing_ms: u16,
    /// The robot's certified version, under which the gateway proves grants.
    pub site_version: SiteVersion,
    /// Acknowledges this gateway's [`DeliveryItem::Removed`] items up to this version.
    pub notice_version: SiteVersion,
    /// The bitmap of the replicas whose chain values for `site_version` the next delivery should have.
    pub chain_signers: u16,
    /// The robot's status, if a report is due.
    pub report: Option<Report>,
    /// The fields that all proofs in `items` cover.
    pub stamp: ProofStamp,
    /// The items, which keep their order for each peer.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub items: Vec<BatchItem>,
}

/// One entry of a [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchItem {
    /// The recipient.
    pub peer: RobotId,
    /// Whether the sender's next delivery should have the grant of `peer`.
    pub needs_grant: bool,
    /// What `peer` gets.
    pub content: BatchContent,
}

/// What one robot sends to another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchContent {
    /// A key proof.
    Proof(KeyProof),
    /// A step of a key exchange.
    Exchange(ExchangeMessage<()>),
}

/// A step of a key exchange between two robots. `Key` is the sender's ML-KEM-512 public key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ExchangeMessage<Key = Box<[u8; 800]>> {
    /// Starts an exchange. The gateway gives each robot the other's public key, which it has from the
    /// hello, and both reply with a ciphertext.
    PublicKey(Key),
    /// Asks for a ciphertext that has not arrived.
    Request,
    /// An encapsulation to the receiver's public key.
    Ciphertext(Box<[u8; 768]>),
}

impl ExchangeMessage<()> {
    /// Returns the message as its receiver gets it.
    pub fn insert_key(self, public_key: &[u8; 800]) -> ExchangeMessage {
        match self {
            Self::PublicKey(()) => ExchangeMessage::PublicKey(Box::new(*public_key)),
            Self::Request => ExchangeMessage::Request,
            Self::Ciphertext(ciphertext) => ExchangeMessage::Ciphertext(ciphertext),
        }
    }
}

/// The fields that are equal in all key proofs of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofStamp {
    /// The low 32 bits of the sender's lower bound on true time.
    pub time_ms: u32,
    /// The nonce for application messages to the sender.
    pub nonce: [u8; 8],
    /// The low byte of the version of the sender's grant.
    pub grant_version_byte: u8,
}

/// Shows that the sender held the pair key at the time of its [`ProofStamp`] (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyProof {
    /// Why the proof was sent.
    pub kind: ProofKind,
    /// Whether the sender has a contact with the recipient, so that refreshes follow.
    pub has_contact: bool,
    /// The MAC under the pair key.
    pub tag: [u8; 12],
}

/// Why a [`KeyProof`] was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ProofKind {
    /// The sender needs a proof in return.
    Request = 0,
    /// A request that follows an unanswered one.
    Retransmission = 1,
    /// The reply to a request.
    Answer = 2,
    /// Replaces a proof that is still valid, so a gateway may hold it.
    Refresh = 3,
}

/// What a gateway has for a robot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// The timestamp of the robot's latest batch, advanced by the time since its arrival. Its age is a
    /// round-trip sample.
    pub echo: Option<RelayTimestamp>,
    /// The items.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub items: Vec<DeliveryItem>,
}

/// One entry of a [`Delivery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum DeliveryItem {
    /// A key proof from `peer`.
    Proof {
        peer: RobotId,
        stamp: ProofStamp,
        proof: KeyProof,
    },
    /// A step of a key exchange from `peer`.
    Exchange {
        peer: RobotId,
        message: ExchangeMessage,
    },
    /// A peer's grant.
    Grant(Membership),
    /// The gateway's claim that `peer`, which may be the recipient, has no grant in `site_version`.
    Removed {
        peer: RobotId,
        site_version: SiteVersion,
    },
    /// The newest chain values of the attestations of `site_version`.
    ChainValues {
        site_version: SiteVersion,
        #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
        links: Vec<(ReplicaId, ChainExtension)>,
    },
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

impl BatchItem {
    /// Returns the encoded size in bytes.
    pub fn get_size(&self) -> usize {
        borsh::object_length(self).expect("a batch item has an encoding")
    }
}

/// The items of one [`Delivery`] in encoded form, which is a third of their size in memory.
#[derive(Debug, Default)]
pub struct EncodedItems {
    count: u8,
    bytes: Vec<u8>,
}

impl EncodedItems {
    /// Appends `item` if the delivery then still fits a datagram, and returns whether it did.
    #[must_use]
    pub fn try_push(&mut self, item: &DeliveryItem) -> bool {
        let initial_size = self.bytes.len();
        let fits_datagram =
            item.serialize(&mut self.bytes).is_ok() && self.bytes.len() <= DELIVERY_ITEMS_SIZE_MAX;
        if fits_datagram {
            // An item has at least 10 bytes, so this cannot overflow.
            self.count += 1;
        } else {
            self.bytes.truncate(initial_size);
        }
        fits_datagram
    }

    /// Returns the encoded items.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Removes all items, and keeps the memory that a usual delivery needs.
    pub fn clear(&mut self) {
        self.count = 0;
        self.bytes.clear();
        self.bytes.shrink_to(DELIVERY_ITEMS_SIZE_MAX / 2);
    }
}

impl BorshSerialize for EncodedItems {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        writer.write_all(&self.bytes)
    }
}

impl BorshSerialize for BatchItem {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = NEEDS_GRANT_FLAG * u8::from(self.needs_grant);
        self.peer.serialize(writer)?;
        match &self.content {
            BatchContent::Proof(proof) => (flags | proof.get_flags(), proof.tag).serialize(writer),
            BatchContent::Exchange(message) => (flags | EXCHANGE_FLAG, message).serialize(writer),
        }
    }
}

impl BorshDeserialize for BatchItem {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (peer, flags) = <(RobotId, u8)>::deserialize_reader(reader)?;
        let content = match flags & !NEEDS_GRANT_FLAG {
            EXCHANGE_FLAG => BatchContent::Exchange(BorshDeserialize::deserialize_reader(reader)?),
            flags => BatchContent::Proof(KeyProof::read_after_flags(flags, reader)?),
        };
        Ok(Self {
            peer,
            needs_grant: flags & NEEDS_GRANT_FLAG != 0,
            content,
        })
    }
}

impl KeyProof {
    fn get_flags(&self) -> u8 {
        self.kind as u8 | (HAS_CONTACT_FLAG * u8::from(self.has_contact))
    }

    fn read_after_flags(flags: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        Ok(Self {
            kind: borsh::from_slice(&[flags & !HAS_CONTACT_FLAG])?,
            has_contact: flags & HAS_CONTACT_FLAG != 0,
            tag: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

impl BorshSerialize for KeyProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_flags(), self.tag).serialize(writer)
    }
}

impl BorshDeserialize for KeyProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_after_flags(u8::deserialize_reader(reader)?, reader)
    }
}

/// Writes a list with a length of one byte.
fn write_list<W: io::Write>(elements: &[impl BorshSerialize], writer: &mut W) -> io::Result<()> {
    u8::try_from(elements.len())
        .map_err(create_data_error)?
        .serialize(writer)?;
    elements
        .iter()
        .try_for_each(|element| element.serialize(writer))
}

fn read_list<R: io::Read, T: BorshDeserialize>(reader: &mut R) -> io::Result<Vec<T>> {
    let count = u8::deserialize_reader(reader)?;
    crate::codec::read_elements(reader, count.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::{SessionReply, SessionRequest};
    use crate::status::{ConservativeReason, RobotStatus, SlowdownReason};

    #[test]
    fn item_size_limits_fill_a_datagram_exactly() {
        let status = RobotStatus {
            conservative_reason: Some(SlowdownReason::Renewal(ConservativeReason::NoGrant)),
            mode_duration_ms: 0,
            site_version: Some(SiteVersion(1)),
        };
        let batch = Batch {
            report: Some(Report {
                status,
                is_observe_only: false,
            }),
            ..Batch::default()
        };
        let delivery = Delivery {
            echo: Some(RelayTimestamp(0)),
            items: Vec::new(),
        };
        assert_eq!(
            borsh::object_length(&SessionRequest::Batch(batch)).unwrap() + BATCH_ITEMS_SIZE_MAX,
            REQUEST_BODY_SIZE_MAX
        );
        assert_eq!(
            borsh::object_length(&SessionReply::Delivery(delivery)).unwrap()
                + DELIVERY_ITEMS_SIZE_MAX,
            REPLY_BODY_SIZE_MAX
        );
    }

    #[test]
    fn every_valid_flag_byte_has_one_encoding() {
        let valid_flags = (0..=u8::MAX).filter(|&flags| {
            // The content is a tag, or an exchange request.
            let content_size = if flags & EXCHANGE_FLAG == 0 { 12 } else { 1 };
            let bytes = [&[1, b'a', flags], &[0; 12][..content_size]].concat();
            borsh::from_slice::<BatchItem>(&bytes)
                .inspect(|item| assert_eq!(borsh::to_vec(item).unwrap(), bytes))
                .is_ok()
        });
        assert!(valid_flags.eq((0x00..=0x08).chain(0x10..=0x18)));
    }
}
