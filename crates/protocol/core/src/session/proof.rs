//! Key proofs (R9), as their sender uploads them and as their recipient gets them.

use borsh::{BorshDeserialize, BorshSerialize, io};

use super::compact::{read_flagged, read_index, write_flagged, write_index};
use crate::codec::create_data_error;
use crate::pose::{ClockEcho, StampedPose};
use crate::{GrantIndex, RobotId};

/// The first byte of a proof has its [`ProofKind`] in the two lowest bits, and these flags.
const KIND_MASK: u8 = 0x03;
const KINDS: [ProofKind; 4] = [
    ProofKind::Request,
    ProofKind::Retransmission,
    ProofKind::Answer,
    ProofKind::Refresh,
];
const HAS_CONTACT_FLAG: u8 = 0x04;
const ROBOT_ID_FLAG: u8 = 0x08;
const ECHO_FLAG: u8 = 0x10;
/// [`ProofItem::needs_grant`], or the presence of [`DeliveredProof::pose`].
const CONTEXT_FLAG: u8 = 0x20;
/// Only in a [`DeliveredProof`].
const ABBREVIATED_FLAG: u8 = 0x40;
const LONG_FORM_FLAG: u8 = 0x80;

/// Most proofs are refreshes of a contact with no other flag, abbreviated if they are delivered. Their
/// *short form* starts with this marker plus the 14 bits of the index, most significant byte first.
const SHORT_FORM_MARKER: u16 = 0x4000;
const PLAIN_ITEM_FLAGS: u8 = LONG_FORM_FLAG | HAS_CONTACT_FLAG | ProofKind::Refresh as u8;
const PLAIN_DELIVERY_FLAGS: u8 = PLAIN_ITEM_FLAGS | ABBREVIATED_FLAG;
/// The lowest first byte of a proof. Every other [`DeliveryItem`](super::DeliveryItem) has a lower one.
pub(super) const PROOF_TYPE_MIN: u8 = SHORT_FORM_MARKER.to_be_bytes()[0];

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
    /// Whether only the time of `stamp` is sent. Its other fields are those of the sender's previous proof.
    pub is_abbreviated: bool,
    /// The pose of its sync.
    pub pose: Option<StampedPose>,
    /// The proof.
    pub proof: KeyProof,
}

impl BorshSerialize for ProofItem {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = CONTEXT_FLAG * u8::from(self.needs_grant);
        write_proof(&self.peer, &self.proof, flags, PLAIN_ITEM_FLAGS, writer)
    }
}

impl BorshDeserialize for ProofItem {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = u8::deserialize_reader(reader)?;
        let (flags, peer, proof) = read_proof(first_byte, PLAIN_ITEM_FLAGS, reader)?;
        if flags & ABBREVIATED_FLAG != 0 {
            return Err(create_data_error("proof in a sync is abbreviated"));
        }
        Ok(Self {
            peer,
            needs_grant: flags & CONTEXT_FLAG != 0,
            proof,
        })
    }
}

impl BorshSerialize for DeliveredProof {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = (CONTEXT_FLAG * u8::from(self.pose.is_some()))
            | (ABBREVIATED_FLAG * u8::from(self.is_abbreviated));
        write_proof(&self.peer, &self.proof, flags, PLAIN_DELIVERY_FLAGS, writer)?;
        if self.is_abbreviated {
            self.stamp.time_ms.serialize(writer)?;
        } else {
            self.stamp.serialize(writer)?;
        }
        write_flagged(&self.pose, writer)
    }
}

impl DeliveredProof {
    pub(super) fn read_after_type(first_byte: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let (flags, peer, proof) = read_proof(first_byte, PLAIN_DELIVERY_FLAGS, reader)?;
        let is_abbreviated = flags & ABBREVIATED_FLAG != 0;
        let stamp = if is_abbreviated {
            ProofStamp {
                time_ms: u16::deserialize_reader(reader)?,
                ..ProofStamp::default()
            }
        } else {
            ProofStamp::deserialize_reader(reader)?
        };
        Ok(Self {
            peer,
            stamp,
            is_abbreviated,
            pose: read_flagged(flags & CONTEXT_FLAG != 0, reader)?,
            proof,
        })
    }
}

/// Returns the first two bytes of the short form, if `peer` has one.
#[inline]
fn find_short_form(peer: &PeerName) -> Option<[u8; 2]> {
    match peer {
        PeerName::Index(GrantIndex(index)) if *index < SHORT_FORM_MARKER.into() => {
            Some((SHORT_FORM_MARKER | *index as u16).to_be_bytes())
        }
        _ => None,
    }
}

#[inline(always)]
fn write_proof(
    peer: &PeerName,
    proof: &KeyProof,
    outer_flags: u8,
    plain_flags: u8,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let flags = LONG_FORM_FLAG
        | outer_flags
        | proof.kind as u8
        | (HAS_CONTACT_FLAG * u8::from(proof.has_contact))
        | (ROBOT_ID_FLAG * u8::from(matches!(peer, PeerName::Id(_))))
        | (ECHO_FLAG * u8::from(proof.echo.is_some()));
    if let Some(bytes) = find_short_form(peer).filter(|_| flags == plain_flags) {
        return (bytes, proof.tag).serialize(writer);
    }
    flags.serialize(writer)?;
    match peer {
        PeerName::Index(index) => write_index(index, writer)?,
        PeerName::Id(robot_id) => robot_id.serialize(writer)?,
    }
    write_flagged(&proof.echo, writer)?;
    proof.tag.serialize(writer)
}

/// Returns the flags too, which are `plain_flags` in the short form.
#[inline(always)]
fn read_proof(
    first_byte: u8,
    plain_flags: u8,
    reader: &mut impl io::Read,
) -> io::Result<(u8, PeerName, KeyProof)> {
    let (flags, peer) = match first_byte {
        ..PROOF_TYPE_MIN => {
            return Err(create_data_error(format_args!(
                "invalid proof type {first_byte:#04x}"
            )));
        }
        PROOF_TYPE_MIN..LONG_FORM_FLAG => {
            let word = u16::from_be_bytes([first_byte, u8::deserialize_reader(reader)?]);
            (
                plain_flags,
                PeerName::Index(GrantIndex((word - SHORT_FORM_MARKER).into())),
            )
        }
        flags if flags & ROBOT_ID_FLAG == 0 => (flags, PeerName::Index(read_index(reader)?)),
        flags => (flags, PeerName::Id(RobotId::deserialize_reader(reader)?)),
    };
    if first_byte == plain_flags && find_short_form(&peer).is_some() {
        return Err(create_data_error("proof is not in its short form"));
    }
    let proof = KeyProof {
        kind: KINDS[usize::from(flags & KIND_MASK)],
        has_contact: flags & HAS_CONTACT_FLAG != 0,
        echo: read_flagged(flags & ECHO_FLAG != 0, reader)?,
        tag: BorshDeserialize::deserialize_reader(reader)?,
    };
    Ok((flags, peer, proof))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_valid_flag_byte_has_one_encoding() {
        let valid_flags = (0..=u8::MAX).filter(|&flags| {
            let peer: &[u8] = match flags & ROBOT_ID_FLAG {
                _ if flags < LONG_FORM_FLAG => &[7],
                0 => &[7],
                _ => b"\x01a",
            };
            let size = if flags & ECHO_FLAG == 0 || flags < LONG_FORM_FLAG {
                8
            } else {
                12
            };
            let bytes = [&[flags], peer, &[0; 12][..size]].concat();
            borsh::from_slice::<ProofItem>(&bytes)
                .inspect(|item| assert_eq!(borsh::to_vec(item).unwrap(), bytes))
                .is_ok()
        });
        assert!(valid_flags.eq((0x40..0xc0).filter(|&flags| flags != PLAIN_ITEM_FLAGS)));
    }

    #[test]
    fn refresh_takes_10_bytes_up_and_12_down() {
        let proof = KeyProof {
            kind: ProofKind::Refresh,
            has_contact: true,
            echo: None,
            tag: [9; 8],
        };
        for (index, is_abbreviated, expected) in [
            (0, true, [10, 12]),
            (16_383, true, [10, 12]),
            (16_383, false, [10, 18]),
            (16_384, true, [12, 14]),
        ] {
            let peer = PeerName::Index(GrantIndex(index));
            let item = ProofItem {
                peer: peer.clone(),
                needs_grant: false,
                proof,
            };
            let stamp = ProofStamp {
                time_ms: 5,
                ..ProofStamp::default()
            };
            let delivered = super::super::DeliveryItem::Proof(DeliveredProof {
                peer,
                stamp,
                is_abbreviated,
                pose: None,
                proof,
            });
            let [up, down] = [borsh::to_vec(&item), borsh::to_vec(&delivered)].map(Result::unwrap);
            assert_eq!([up.len(), down.len()], expected);
            assert_eq!(
                (borsh::from_slice(&up).ok(), borsh::from_slice(&down).ok()),
                (Some(item), Some(delivered))
            );
        }
    }
}
