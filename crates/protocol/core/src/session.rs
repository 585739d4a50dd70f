//! The authenticated datagrams between a robot and a gateway, specified in
//! `docs/protocol/sessions.md`.
//!
//! A session tells a gateway which robot sent a datagram. It gives the robot no reason to trust the
//! gateway: every grant and key proof in a [`SessionReply`] is verified like one from a stranger.

mod envelope;
mod handshake;
mod mailbox;

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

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
use crate::merkle::{DEPTH_MAX, LEAF_COUNT_MAX};
use crate::radio::Request;
use crate::status::Report;

/// The most indexes in [`RenewalOptions::contact_grants`], which is a robot's limit of contacts.
pub const CONTACT_GRANT_COUNT_MAX: usize = 256;
/// The most `u32` words in encoded [`RenewalOptions`], with which the largest request fits a datagram.
const INDEX_WORD_COUNT_MAX: usize = 200;
/// The radix in which a grant index has two digits.
const INDEX_RADIX: u32 = 1 << DEPTH_MAX.div_ceil(2);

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
    /// The gateway has a [`ContactReport`].
    ContactsStored(crate::exposure::ContactAcknowledgement) = 0x5c,
}

/// What a renewal in a session asks for besides the lease.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RenewalOptions {
    /// The grants of the robot's contacts. Those that the update removes and replaces are appended
    /// to it; see [`decode_lease_object`](crate::radio::decode_lease_object).
    pub contact_grants: Vec<GrantIndex>,
}

/// A list of words with one index in the low [`DEPTH_MAX`] bits of each. The indexes after the first
/// `INDEX_WORD_COUNT_MAX` are split into two digits, and the high bits of the last words hold each digit plus 1.
impl BorshSerialize for RenewalOptions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let word_count = self.contact_grants.len().min(INDEX_WORD_COUNT_MAX);
        let (indexes, packed_indexes) = self.contact_grants.split_at(word_count);
        let digits = packed_indexes
            .iter()
            .flat_map(|index| [index.0 / INDEX_RADIX, index.0 % INDEX_RADIX]);
        let high_bits =
            core::iter::repeat_n(0, word_count.saturating_sub(2 * packed_indexes.len()))
                .chain(digits.map(|digit| (digit + 1) << DEPTH_MAX));
        (word_count as u32).serialize(writer)?;
        let mut words = indexes.iter().zip(high_bits);
        words.try_for_each(|(index, bits)| (index.0 | bits).serialize(writer))
    }
}

impl BorshDeserialize for RenewalOptions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut contact_grants = read_bounded_vec::<_, GrantIndex, INDEX_WORD_COUNT_MAX>(reader)?;
        let mut digits = Vec::new();
        for GrantIndex(word) in &mut contact_grants {
            digits.extend((*word >> DEPTH_MAX).checked_sub(1));
            *word %= LEAF_COUNT_MAX;
        }
        let digit_pairs = digits.as_chunks().0.iter();
        contact_grants.extend(digit_pairs.map(|[high, low]| GrantIndex(high * INDEX_RADIX + low)));
        contact_grants.truncate(CONTACT_GRANT_COUNT_MAX);
        Ok(Self { contact_grants })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renewal_options_round_trip_as_a_list_that_version_0_3_accepts() {
        for (index_count, unchanged_count) in [(0, 0), (200, 200), (201, 198), (256, 88)] {
            let indexes = (0..index_count).map(|index| match index % 3 {
                0 => LEAF_COUNT_MAX - 1,
                1 => 0,
                _ => index * 4001,
            });
            let options = RenewalOptions {
                contact_grants: indexes.map(GrantIndex).collect(),
            };
            let bytes = borsh::to_vec(&options).unwrap();
            assert_eq!(
                borsh::from_slice::<RenewalOptions>(&bytes).unwrap(),
                options
            );
            let mut words: Vec<GrantIndex> = borsh::from_slice(&bytes).unwrap();
            assert!(words.len() <= INDEX_WORD_COUNT_MAX);
            words.retain(|word| word.0 < LEAF_COUNT_MAX);
            assert_eq!(words, options.contact_grants[..unchanged_count]);
        }
    }
}
