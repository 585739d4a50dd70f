//! The short encoding of the attestations in a lease update.
//!
//! Replicas attest at the same ticks, so most attestations repeat the parameters of the one before.
//! A chain's anchor is omitted, because it follows from the chain value in the summary.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::create_data_error;
use crate::{Attestation, ChainCommitment, Digest, ReplicaId, Signature, WallTime};

/// Set in an attestation's replica byte if its [`Parameters`] follow.
const PARAMETERS_FLAG: u8 = 0x80;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Parameters {
    expiry: WallTime,
    step_ms_and_length: Option<(u16, u16)>,
    signature_size: u16,
}

pub(super) fn write_attestations<'a>(
    attestations: impl IntoIterator<Item = &'a Attestation, IntoIter: ExactSizeIterator>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let attestations = attestations.into_iter();
    let count = u8::try_from(attestations.len()).map_err(create_data_error)?;
    count.serialize(writer)?;
    let mut previous = None;
    for attestation in attestations {
        let signature = attestation.signature.as_bytes();
        let parameters = Parameters {
            expiry: attestation.expiry,
            step_ms_and_length: attestation.chain.map(|chain| (chain.step_ms, chain.length)),
            signature_size: signature.len().try_into().map_err(create_data_error)?,
        };
        if previous.replace(parameters) == Some(parameters) {
            attestation.replica.serialize(writer)?;
        } else {
            (attestation.replica.0 | PARAMETERS_FLAG, parameters).serialize(writer)?;
        }
        writer.write_all(signature)?;
    }
    Ok(())
}

/// Reads attestations whose anchors are zero, for [`Attestation::verify_with_chain_value`].
pub(super) fn read_attestations(reader: &mut impl io::Read) -> io::Result<Vec<Attestation>> {
    let count = usize::from(u8::deserialize_reader(reader)?);
    if count > REPLICA_COUNT_MAX {
        return Err(create_data_error(format_args!(
            "list has {count} attestations, the limit is {REPLICA_COUNT_MAX}"
        )));
    }
    let (mut attestations, mut previous) = (Vec::with_capacity(count), None);
    for _ in 0..count {
        let replica_byte = u8::deserialize_reader(reader)?;
        let parameters = match replica_byte & PARAMETERS_FLAG {
            0 => previous,
            _ => Some(Parameters::deserialize_reader(reader)?).filter(|new| Some(*new) != previous),
        };
        previous = parameters.filter(|new| usize::from(new.signature_size) <= Signature::SIZE_MAX);
        let parameters = previous.ok_or_else(|| {
            create_data_error("attestation's parameters are missing, repeated or out of range")
        })?;
        let mut buffer = [0; Signature::SIZE_MAX];
        let signature = &mut buffer[..parameters.signature_size.into()];
        reader.read_exact(signature)?;
        let chain = parameters.step_ms_and_length;
        attestations.push(Attestation {
            replica: ReplicaId(replica_byte & !PARAMETERS_FLAG),
            expiry: parameters.expiry,
            chain: chain.map(|(step_ms, length)| ChainCommitment {
                step_ms,
                length,
                anchor: Digest::ZERO,
            }),
            signature: Signature::from_bytes(signature),
        });
    }
    Ok(attestations)
}
