//! The values in a part.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_consensus::PAYLOAD_SIZE_MAX;
use qlease_core::codec::{self, DecodeError};
use qlease_core::{Digest, Epoch, ReplicaId, Signature, TrustBundle, VerifyError};
use qlease_registry::{
    Acknowledgement, BlockStamp, DecisionRecord, Genesis, LogEntry, LogHead, LogOrigin, LogStart,
    Outcome, RESPONSE_SIZE_MAX, SignedDecision, StateStatement,
};

use super::ArchiveError;
use super::final_block::FinalBlock;

pub(super) const MAGIC: &[u8] = b"qlease-archive/2\n";
/// Format 1, of releases 0.1 and 0.2, is a valid first part. Its frames are uncompressed: the genesis state with the
/// last record, five receipts and the number of epoch changes; each epoch change; and each whole log entry.
pub(super) const FORMAT_1_MAGIC: &[u8] = b"qlease-archive\n";
/// Starts the optional trailer of a body. The export time follows.
pub(super) const TIME_TRAILER_TAG: [u8; 8] = *b"exported";
/// A header can hold the genesis state and a block.
const FRAME_SIZE_MAX: usize = RESPONSE_SIZE_MAX + PAYLOAD_SIZE_MAX;

/// Follows [`MAGIC`], and describes the compressed frames after it.
#[derive(Default, BorshDeserialize)]
pub(super) struct BodyCheck {
    pub(super) size: u64,
    pub(super) crc32: u32,
}

/// The first frame. The epoch changes follow, then the pages of a base state, and then the entries.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    pub(super) start: Start,
    pub(super) end: LogHead,
    pub(super) checkpoint: Checkpoint,
    pub(super) epoch_change_count: u32,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Start {
    Genesis(Genesis),
    /// The end and the newest bundle of the previous part.
    After(LogHead, TrustBundle),
    /// The genesis state of a log that later clusters have continued, and the last one's first bundle.
    Restored(Genesis, TrustBundle),
    /// A base state, whose pages follow the epoch changes, and the cluster's first bundle.
    Base(LogStart, TrustBundle),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Checkpoint {
    /// The part has no entry and no epoch change.
    Unchanged,
    Receipts(Acknowledgement),
    Block(FinalBlock),
    /// The part has no entry.
    State(StateCertificate),
}

/// A quorum's signatures of a [`StateStatement`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StateCertificate {
    pub(super) epoch: Epoch,
    pub(super) signatures: Vec<(ReplicaId, Signature)>,
}

impl StateCertificate {
    pub(super) fn verify(&self, start: LogStart, bundle: &TrustBundle) -> Result<(), VerifyError> {
        bundle.check_quorum(self.signatures.iter().map(|(replica_id, _)| *replica_id))?;
        let statement = StateStatement(bundle.cluster, start);
        self.signatures
            .iter()
            .try_for_each(|(replica_id, signature)| {
                bundle.verify_identity_signature(*replica_id, &statement, signature)
            })
    }
}

/// A log entry without the fields that a reader can compute.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CompactEntry {
    signed: SignedDecision,
    pub(super) signatures: Signatures,
    signer_names: Vec<String>,
    epoch: Epoch,
    block: BlockStamp,
    outcomes: Vec<Outcome>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Signatures {
    /// The log hash covers the signatures themselves.
    Covered,
    /// The log hash covers their hash.
    Hashed,
    /// The signatures are empty, and this was their hash.
    Omitted(Digest),
}

impl Start {
    /// Creates the start of a first part, for the cluster whose first bundle is `bundle`.
    pub(super) fn new(origin: &LogOrigin, bundle: &TrustBundle) -> Self {
        match origin {
            LogOrigin::Genesis(genesis) if genesis.trust_bundle == *bundle => {
                Self::Genesis(genesis.clone())
            }
            LogOrigin::Genesis(genesis) => Self::Restored(genesis.clone(), bundle.clone()),
            LogOrigin::Base(head, pages) => {
                Self::Base(LogStart::compute(*head, pages), bundle.clone())
            }
        }
    }

    pub(super) fn compute_head(&self) -> LogHead {
        match self {
            Self::Genesis(genesis) | Self::Restored(genesis, _) => genesis.compute_head(),
            Self::After(head, _) | Self::Base(LogStart { head, .. }, _) => *head,
        }
    }

    pub(super) fn get_bundle(&self) -> &TrustBundle {
        match self {
            Self::Genesis(genesis) => &genesis.trust_bundle,
            Self::After(_, bundle) | Self::Restored(_, bundle) | Self::Base(_, bundle) => bundle,
        }
    }
}

impl CompactEntry {
    pub(super) fn new(mut entry: LogEntry, keeps_signatures: bool) -> Self {
        let signatures = match entry.find_signature_hash() {
            None => Signatures::Covered,
            Some(_) if entry.signed.approvals.is_empty() => Signatures::Hashed,
            Some(_) if keeps_signatures && entry.has_signatures() => Signatures::Hashed,
            Some(hash) => {
                for approval in &mut entry.signed.approvals {
                    approval.signature = Signature::from_bytes(&[]);
                }
                Signatures::Omitted(hash)
            }
        };
        Self {
            block: entry.record.get_block_stamp(),
            signed: entry.signed,
            signatures,
            signer_names: entry.signer_names,
            epoch: entry.record.epoch,
            outcomes: entry.record.outcomes,
        }
    }

    /// Returns the entry that follows `head`.
    pub(super) fn into_log_entry(self, head: &LogHead) -> LogEntry {
        let signature_hash = match self.signatures {
            Signatures::Covered => None,
            Signatures::Hashed => Some(self.signed.compute_signature_hash()),
            Signatures::Omitted(hash) => Some(hash),
        };
        let mut entry = LogEntry {
            previous_log_hash: head.log_hash,
            record: DecisionRecord {
                digest: self.signed.compute_digest(),
                epoch: self.epoch,
                height: self.block.height,
                time: self.block.time,
                sequence: head.sequence + 1,
                log_hash: Digest::ZERO,
                outcomes: self.outcomes,
            },
            signed: self.signed,
            signer_names: self.signer_names,
        };
        entry.record.log_hash = entry.compute_log_hash(signature_hash);
        if let Signatures::Omitted(hash) = self.signatures {
            entry.omit_signatures(hash);
        }
        entry
    }
}

pub(super) fn write_frame(writer: &mut impl Write, value: &impl BorshSerialize) -> io::Result<()> {
    let bytes = codec::encode(value);
    writer.write_all(&(bytes.len() as u32).to_le_bytes())?;
    writer.write_all(&bytes)
}

pub(super) fn read_frame<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T, ArchiveError> {
    let mut read_bytes = |buffer: &mut [u8]| {
        reader
            .read_exact(buffer)
            .map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => ArchiveError::Truncated,
                _ => error.into(),
            })
    };
    let mut length = [0; 4];
    read_bytes(&mut length)?;
    let size = u32::from_le_bytes(length) as usize;
    if size > FRAME_SIZE_MAX {
        return Err(DecodeError::TooLarge {
            size,
            size_max: FRAME_SIZE_MAX,
        }
        .into());
    }
    let mut bytes = vec![0; size];
    read_bytes(&mut bytes)?;
    Ok(codec::decode(&bytes, size)?)
}
