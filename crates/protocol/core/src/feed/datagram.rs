//! The part of a feed that travels over UDP, so that one lost packet delays no later one.
//!
//! Datagrams carry only what a gateway verifies and what reveals no grant: chain values and
//! attestations. `journal/feed-datagrams.md` compares the alternatives.

use alloc::vec;
use alloc::vec::Vec;
use core::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{self, DecodeError, read_bounded_vec};
use crate::{Attestation, ChainExtension};

/// The largest encoded [`FeedDatagram`] in bytes. It fits the minimum MTU of IPv6.
pub const FEED_DATAGRAM_SIZE_MAX: usize = 1200;

/// The largest frame that [`split_frame`] accepts, in bytes. Every attestation fits.
pub const FRAGMENTED_FRAME_SIZE_MAX: usize = DATA_FRAGMENT_COUNT * FRAGMENT_SIZE_MAX;

/// The size of an answer with an IPv6 address, so that no answer is larger than its probe.
pub const PROBE_PADDING_SIZE: usize = 52;

/// The number of fragments that restore a frame.
pub const DATA_FRAGMENT_COUNT: usize = 3;

/// The most replaced headers of one site whose chains continue at one time (R1).
pub const OVERLAP_CHAIN_COUNT_MAX: usize = 7;

const FRAGMENT_SIZE_MAX: usize = 1100;

/// A random value that a gateway chooses for each connection. It keeps hosts that are not on the
/// path from injecting datagrams.
pub type FeedToken = [u8; 8];

/// A datagram between a gateway and the UDP port with the number of a replica's TCP port.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedDatagram {
    /// The content.
    pub body: DatagramBody,
    /// The token of the gateway's connection. It ends the datagram, so it can be checked first.
    pub token: FeedToken,
}

/// The content of a [`FeedDatagram`]. `sequence` counts the datagrams of one connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the descriptions cover the fields")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum DatagramBody {
    /// Requests a ticket, and keeps NAT and firewall entries open. The first byte numbers the probe.
    Probe([u8; PROBE_PADDING_SIZE]) = 4,
    /// The answer to the probe with this number.
    Ticket(u8, AddressTicket) = 1,
    /// One tick's values: that of the latest attestation, which `chain` names, and those of an overlap.
    Extension {
        sequence: u16,
        chain: ChainTag,
        extension: ChainExtension,
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, OVERLAP_CHAIN_COUNT_MAX>")]
        overlap_extensions: Vec<(ChainTag, ChainExtension)>,
    } = 5,
    /// A part of an encoded attestation message. The parts have consecutive sequence numbers.
    Fragment {
        sequence: u16,
        fragment: FrameFragment,
    } = 3,
}

/// Proves to a replica that a gateway receives datagrams at `address`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressTicket {
    /// The source of the probe, as the replica saw it.
    pub address: SocketAddr,
    /// The replica's MAC of `address` and the token.
    pub tag: [u8; 32],
}

/// Which messages a gateway requests as datagrams, and at which address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DatagramRoute {
    /// The token of the probe.
    pub token: FeedToken,
    /// The answer to the probe.
    pub ticket: AddressTicket,
    /// Whether attestations follow the chain values. Their parity costs a third more bytes.
    pub includes_attestations: bool,
    /// Whether the replica defers each attestation, and omits one that is replaced meanwhile.
    pub is_standby: bool,
}

/// Distinguishes the recent chains of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainTag([u8; 4]);

/// One of three equal parts of a frame, or their parity. Any three restore the frame.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FrameFragment {
    index: u8,
    frame_size: u16,
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, FRAGMENT_SIZE_MAX>")]
    bytes: Vec<u8>,
}

/// Restores the latest fragmented frame of one connection.
#[derive(Debug, Default)]
pub struct FrameAssembler {
    first_sequence: u16,
    parts: [Option<Vec<u8>>; DATA_FRAGMENT_COUNT + 1],
}

impl FeedDatagram {
    /// Decodes a received datagram.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(bytes, FEED_DATAGRAM_SIZE_MAX)
    }
}

impl ChainTag {
    /// Returns the tag of the attestation's chain, if it has one.
    pub fn from_attestation(attestation: &Attestation) -> Option<Self> {
        attestation
            .chain
            .map(|chain| Self(chain.anchor.get_prefix()))
    }
}

impl FrameAssembler {
    /// Returns the frame if `fragment` is its third. A fragment of another frame discards the others.
    pub fn insert_fragment(&mut self, sequence: u16, fragment: FrameFragment) -> Option<Vec<u8>> {
        let first_sequence = sequence.wrapping_sub(fragment.index.into());
        if first_sequence != self.first_sequence {
            *self = Self {
                first_sequence,
                ..Self::default()
            };
        }
        let part = self.parts.get_mut(usize::from(fragment.index))?;
        if part.replace(fragment.bytes).is_some()
            || self.parts.iter().flatten().count() != DATA_FRAGMENT_COUNT
        {
            return None;
        }
        let missing_part = compute_parity(self.parts.iter().flatten().map(Vec::as_slice));
        let bytes = self.parts[..DATA_FRAGMENT_COUNT]
            .iter()
            .flat_map(|part| part.as_ref().unwrap_or(&missing_part));
        Some(bytes.copied().take(fragment.frame_size.into()).collect())
    }
}

/// Splits a `frame` of 1 to [`FRAGMENTED_FRAME_SIZE_MAX`] bytes into four fragments.
pub fn split_frame(frame: &[u8]) -> Vec<FrameFragment> {
    let mut padded = frame.to_vec();
    padded.resize(frame.len().next_multiple_of(DATA_FRAGMENT_COUNT), 0);
    let parts = padded.chunks(padded.len() / DATA_FRAGMENT_COUNT);
    let parity = compute_parity(parts.clone());
    (0..)
        .zip(parts.map(<[u8]>::to_vec).chain([parity]))
        .map(|(index, bytes)| FrameFragment {
            index,
            frame_size: frame.len() as u16,
            bytes,
        })
        .collect()
}

fn compute_parity<'a>(parts: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    parts.fold(vec![0; FRAGMENT_SIZE_MAX], |parity, part| {
        parity
            .iter()
            .zip(part)
            .map(|(left, right)| left ^ right)
            .collect()
    })
}
