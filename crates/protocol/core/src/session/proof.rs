//! Key proofs (R9), as their sender uploads them and as their recipient gets them.

use borsh::{BorshDeserialize, BorshSerialize, io};

use super::compact::{read_flagged, read_index, write_flagged, write_index};
use crate::codec::create_data_error;
use crate::pose::{ClockEcho, StampedPose};
use crate::{GrantIndex, RobotId};

/// The first byte of a proof has its [`ProofKind`] in the two lowest bits, and these flags.
const KIND_MASK: u8 = 0x03;
const HAS_CONTACT_FLAG: u8 = 0x04;
const ROBOT_ID_FLAG: u8 = 0x08;
const ECHO_FLAG: u8 = 0x10;
/// [`ProofItem::needs_grant`], or the presence of [`DeliveredProof::pose`].
const CONTEXT_FLAG: u8 = 0x20;
/// Set in every proof, and in no other [`DeliveryItem`](super::DeliveryItem).
pub(super) const PROOF_FLAG: u8 = 0x80;
const UNUSED_FLAG: u8 = 0x40;

/// How an item names a robot. A false name makes a proof's tag fail, so neither form is trusted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PeerName {
    /// The index of its grant, if the robot that sends or gets the item holds that grant.
    Index(#[borsh(serialize_with = "write_index", deserialize_with = "read_index")] GrantIndex),
    /// Its ID.
    Id(RobotId),
}

/// Shows that its sender held the pair key at the time of a [`ProofStamp`] (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyProof {
    /// Why the proof was sent.
    pub kind: ProofKind,
    /// Whether the sender needs the recipient's proofs, and sends its own in every scheduled sync.
    pub has_contact: bool,
    /// The sender's bound on the offset of the two robots' pose clocks.
    pub echo: Option<ClockEcho>,
    /// The MAC under the pair key over the other fields, the stamp and the sync's pose.
    pub tag: [u8; 8],
}

/// Why a [`KeyProof`] was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ProofKind {
    /// The sender needs a proof in return before its next scheduled sync.
    Request = 0,
    /// A request that follows an unanswered one.
    Retransmission = 1,
    /// The reply to a request.
    Answer = 2,
    /// Waits for the recipient's next scheduled sync.
    Refresh = 3,
}

/// The fields that are equal in all key proofs of a sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofStamp {
    /// The low 16 bits of the sender's lower bound on true time. Tags cover all 64.
    pub time_ms: u16,
    /// With the time, the nonce for application messages to the sender.
    pub nonce: [u8; 4],
    /// The low byte of the version of the sender's grant.
    pub grant_version_byte: u8,
}

/// A key proof in a sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProofItem {
    /// The recipient.
    pub peer: PeerName,
    /// Whether the sender needs the grant of `peer`.
    pub needs_grant: bool,
    /// The proof.
    pub proof: KeyProof,
}

/// A key proof in a delivery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeliveredProof {
    /// The sender.
    pub peer: PeerName,
    /// The stamp of its sync.
    pub stamp: ProofStamp,
    /// The pose of its sync.
    pub pose: Option<StampedPose>,
    /// The proof.
    pub proof: KeyProof,
}

impl BorshSerialize for ProofItem {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_proof(&self.peer, &self.proof, self.needs_grant, writer)
    }
}

impl BorshDeserialize for ProofItem {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        let (peer, proof) = read_proof(flags, reader)?;
        Ok(Self {
            peer,
            needs_grant: flags & CONTEXT_FLAG != 0,
            proof,
        })
    }
}

impl BorshSerialize for DeliveredProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_proof(&self.peer, &self.proof, self.pose.is_some(), writer)?;
        self.stamp.serialize(writer)?;
        write_flagged(&self.pose, writer)
    }
}

impl DeliveredProof {
    pub(super) fn read_after_flags(flags: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let (peer, proof) = read_proof(flags, reader)?;
        Ok(Self {
            peer,
            stamp: ProofStamp::deserialize_reader(reader)?,
            pose: read_flagged(flags & CONTEXT_FLAG != 0, reader)?,
            proof,
        })
    }
}

fn write_proof(
    peer: &PeerName,
    proof: &KeyProof,
    has_context_flag: bool,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let flags = PROOF_FLAG
        | proof.kind as u8
        | (HAS_CONTACT_FLAG * u8::from(proof.has_contact))
        | (ROBOT_ID_FLAG * u8::from(matches!(peer, PeerName::Id(_))))
        | (ECHO_FLAG * u8::from(proof.echo.is_some()))
        | (CONTEXT_FLAG * u8::from(has_context_flag));
    flags.serialize(writer)?;
    match peer {
        PeerName::Index(index) => write_index(index, writer)?,
        PeerName::Id(robot_id) => robot_id.serialize(writer)?,
    }
    write_flagged(&proof.echo, writer)?;
    proof.tag.serialize(writer)
}

fn read_proof(flags: u8, reader: &mut impl io::Read) -> io::Result<(PeerName, KeyProof)> {
    if flags & (PROOF_FLAG | UNUSED_FLAG) != PROOF_FLAG {
        return Err(create_data_error(format_args!(
            "invalid proof flags {flags:#04x}"
        )));
    }
    let peer = match flags & ROBOT_ID_FLAG {
        0 => PeerName::Index(read_index(reader)?),
        _ => PeerName::Id(RobotId::deserialize_reader(reader)?),
    };
    let proof = KeyProof {
        kind: borsh::from_slice(&[flags & KIND_MASK])?,
        has_contact: flags & HAS_CONTACT_FLAG != 0,
        echo: read_flagged(flags & ECHO_FLAG != 0, reader)?,
        tag: BorshDeserialize::deserialize_reader(reader)?,
    };
    Ok((peer, proof))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_valid_flag_byte_has_one_encoding() {
        let valid_flags = (0..=u8::MAX).filter(|&flags| {
            let peer: &[u8] = match flags & ROBOT_ID_FLAG {
                0 => &[7],
                _ => b"\x01a",
            };
            let size = if flags & ECHO_FLAG == 0 { 8 } else { 12 };
            let bytes = [&[flags], peer, &[0; 12][..size]].concat();
            borsh::from_slice::<ProofItem>(&bytes)
                .inspect(|item| assert_eq!(borsh::to_vec(item).unwrap(), bytes))
                .is_ok()
        });
        assert!(valid_flags.eq(0x80..0xc0));
    }
}
