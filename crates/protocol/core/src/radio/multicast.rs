//! The datagram with which a gateway sends an attestation to all robots of its site at once.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::DATAGRAM_SIZE_MAX;
use crate::{Attestation, DatagramType, Digest, SiteId, codec};

/// An unverified attestation. A robot that has verified it lists its tag in the next lease query.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MulticastAttestation {
    /// The gateway's site.
    pub site: SiteId,
    /// The hash of the attested header.
    pub header_hash: Digest,
    /// The attestation.
    pub attestation: Attestation,
}

impl MulticastAttestation {
    /// Encodes the datagram, or returns `None` if the signature is too large for one, as with ML-DSA.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let datagram = codec::encode(&(DatagramType::MulticastAttestation, self));
        (datagram.len() <= DATAGRAM_SIZE_MAX).then_some(datagram)
    }

    /// Decodes a datagram, or returns `None` if it is malformed or of another type.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (datagram_type, message): (DatagramType, _) =
            codec::decode(datagram, DATAGRAM_SIZE_MAX).ok()?;
        (datagram_type == DatagramType::MulticastAttestation).then_some(message)
    }
}
