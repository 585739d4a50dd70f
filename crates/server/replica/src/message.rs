//! Messages between replicas, and the payload of a block.

use borsh::{BorshDeserialize, BorshSerialize, io};
pub use qlease_consensus::PAYLOAD_SIZE_MAX;
use qlease_consensus::{CommitCertificate, CommittedBlock};
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::codec::read_bounded_vec;
use qlease_core::{Closing, Digest, Epoch, EpochChange, Height, MonotonicTime, WallTime, codec};
use qlease_registry::{Approval, DecisionDigest, KeyRegistration, RulesVersion, SignedDecision};
use rand::Rng;

use crate::compact_block::{CompactBlock, CompactProposal};
use crate::storage::Table;

/// The largest encoded [`PeerMessage`] in bytes: a full sync response or snapshot chunk, followed by
/// one block or record of the largest size.
pub const PEER_MESSAGE_SIZE_MAX: usize = PAYLOAD_SIZE_MAX + (4 << 20);

/// The most bytes of decisions in a [`Payload`], without their approvals. They can be 37 times larger
/// in memory. Before rules version 3, this limits the whole payload.
pub const PAYLOAD_CONTENT_SIZE_MAX: usize = 2 << 20;

/// The most decisions in a [`Payload`].
pub const PAYLOAD_DECISION_COUNT_MAX: usize = 4096;

/// The most decisions in a [`Payload`] before rules version 3.
pub const V2_PAYLOAD_DECISION_COUNT_MAX: usize = 512;

/// The most digests in one announcement, 4 kB. Later decisions follow as earlier ones commit.
pub const ANNOUNCEMENT_COUNT_MAX: usize = 128;

/// Added to a sequence, gives the index of a chunk with the audit log entries from there on. No
/// snapshot has such a chunk.
pub const AUDIT_ENTRIES_FLAG: u32 = 1 << 31;

/// A message from one replica to another. Any message may be lost; the protocol repeats it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// A proposal, vote or certificate.
    Consensus(qlease_consensus::Message),
    /// The sender's status.
    Heartbeat(Heartbeat),
    /// Requests pending decisions that the receiver announced in a heartbeat (R8).
    GetDecisions(Vec<DecisionDigest>),
    /// The answer to [`Self::GetDecisions`].
    Decisions(#[borsh(deserialize_with = "read_decisions")] Vec<SignedDecision>),
    /// Requests committed blocks.
    GetBlocks {
        /// The height of the first block.
        first_height: Height,
    },
    /// Consecutive blocks, in answer to [`Self::GetBlocks`].
    Blocks(Vec<CommittedBlock>),
    /// The answer to the [`SnapshotRequest`] in a heartbeat.
    Manifest(SnapshotManifest),
    /// Requests one chunk of the snapshot that the receiver holds for the sender.
    GetChunk {
        /// The index in [`SnapshotManifest::chunk_hashes`], or one with [`AUDIT_ENTRIES_FLAG`].
        index: u32,
    },
    /// The answer to [`Self::GetChunk`].
    Chunk(SnapshotChunk),
    /// The sender's attestation key for the next epoch, for inclusion in a block (R11).
    KeyRegistration(KeyRegistration),
    /// The sender's closing of an epoch (R11).
    Closing(Epoch, Closing),
    /// A certified change of epoch that the receiver lacks (R11).
    EpochChange(EpochChange),
    /// Requests the receiver's wall time (R7).
    ClockProbe {
        /// The sender's monotonic clock.
        sent_at: MonotonicTime,
    },
    /// The answer to [`Self::ClockProbe`].
    ClockReply {
        /// The value from the probe.
        sent_at: MonotonicTime,
        /// The sender's wall clock.
        time: WallTime,
    },
    /// A proposal without the decisions that the receiver probably holds.
    CompactProposal(CompactProposal),
    /// Requests a proposal again that the sender could not expand.
    GetProposal {
        /// The digest of the proposed block.
        block_digest: Digest,
        /// The names of the decisions that the answer can omit.
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAYLOAD_DECISION_COUNT_MAX>")]
        known: Vec<Digest>,
    },
    /// The sender's approval of the next rules version.
    ActivationApproval(Approval),
    /// Asks for the response to the sender's next request in segments, unless it is small.
    OpenTransfer {
        /// The transfer.
        id: TransferId,
        /// How many bytes of the response the receiver may send.
        credit: u32,
    },
    /// Raises the credit of a transfer.
    Credit {
        /// The transfer.
        id: TransferId,
        /// How many bytes of the response the receiver may send in total.
        credit: u32,
    },
    /// Releases a response that the sender no longer needs.
    CloseTransfer(TransferId),
    /// Part of a response.
    Segment(Segment),
    /// The pending bulk decisions that the sender holds. Its heartbeats leave them out.
    BulkDecisions(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, ANNOUNCEMENT_COUNT_MAX>")]
        Vec<DecisionDigest>,
    ),
    /// Requests a batch of [`Self::EpochChange`], from the one that closes this epoch.
    GetEpochChanges(Epoch),
    /// Requests a committed block whose decisions the sender probably holds.
    GetCompactBlock {
        /// The block's height.
        height: Height,
        /// The hashes of the decisions that the answer can omit. If there are none, it omits all.
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAYLOAD_DECISION_COUNT_MAX>")]
        known: Vec<Digest>,
    },
    /// The answer to [`Self::GetCompactBlock`]. A small block is sent in [`Self::Blocks`] instead.
    CompactBlock(CommitCertificate, CompactBlock),
    /// Decisions that the sender holds: by hash if a client has just sent them, or else by digest.
    Holdings(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, ANNOUNCEMENT_COUNT_MAX>")] Vec<Digest>,
    ),
}

/// Identifies a transfer among those of its requester.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TransferId(pub u32);

/// Consecutive bytes of an encoded [`PeerMessage`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    /// The transfer.
    pub id: TransferId,
    /// The size of the whole message in bytes.
    pub size: u32,
    /// The position of `bytes` in the message.
    pub offset: u32,
    /// The data.
    pub bytes: Vec<u8>,
}

/// Reads at most one payload of decisions.
fn read_decisions<R: io::Read>(reader: &mut R) -> io::Result<Vec<SignedDecision>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > PAYLOAD_DECISION_COUNT_MAX {
        let message = format!("{count} decisions, expected at most {PAYLOAD_DECISION_COUNT_MAX}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut content = io::Read::take(reader, PAYLOAD_CONTENT_SIZE_MAX as u64);
    let mut read_decision = || {
        Ok(SignedDecision {
            decision: BorshDeserialize::deserialize_reader(&mut content)?,
            approvals: BorshDeserialize::deserialize_reader(content.get_mut())?,
        })
    };
    (0..count).map(|_| read_decision()).collect()
}

/// A random value that is used once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nonce(pub [u8; 16]);

/// Starts a nonce whose next byte is the newest rules version of its creator. Replicas of two
/// releases exchange heartbeats during an upgrade, so a heartbeat cannot get a field for it.
const NONCE_VERSION_PREFIX: [u8; 4] = *b"rule";

impl Nonce {
    /// Returns whether the creator of the nonce reports support for `version`, and with it for the
    /// peer messages of that release.
    pub fn supports_rules(&self, version: RulesVersion) -> bool {
        self.0[NONCE_VERSION_PREFIX.len()] >= u8::from(version)
            && self.0.starts_with(&NONCE_VERSION_PREFIX)
    }

    pub(crate) fn generate(rng: &mut impl Rng) -> Self {
        let mut bytes = [0; 16];
        rng.fill_bytes(&mut bytes);
        let (prefix, remainder) = bytes.split_at_mut(NONCE_VERSION_PREFIX.len());
        prefix.copy_from_slice(&NONCE_VERSION_PREFIX);
        remainder[0] = RulesVersion::LATEST.into();
        Self(bytes)
    }
}

/// A replica's status. It is sent periodically, after every block and before every vote, and is
/// both the question and the reply of R6.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's recovery nonce, which is fresh at every start.
    pub session: Nonce,
    /// Whether the sender has lost its disk or found it rolled back. It then asks for a block that
    /// contains `session`, and its `height` does not count as a reply.
    pub is_rejoining: bool,
    /// The height of the sender's last durable block.
    pub height: Height,
    /// The lowest height whose block the sender has not pruned.
    pub first_block_height: Height,
    /// The first epoch for which the sender has no quorum of closings.
    pub open_epoch: Epoch,
    /// How far the sender's durable state has advanced.
    pub progress: ProgressMark,
    /// The receiver's last `session` and highest `progress` that the sender has seen.
    pub echo: Option<(Nonce, ProgressMark)>,
    /// The snapshot that the sender needs, if any.
    pub snapshot_request: Option<SnapshotRequest>,
    /// Pending decisions that the receiver seems to have missed: the oldest of each author.
    pub pending: Vec<DecisionDigest>,
}

impl Heartbeat {
    /// Returns the nonce that the sender needs in a block.
    pub(crate) fn get_requested_nonce(&self) -> Option<Nonce> {
        let snapshot_nonce = self.snapshot_request.map(|request| request.nonce);
        snapshot_nonce.or(self.is_rejoining.then_some(self.session))
    }
}

/// A position in a replica's durable history. It never decreases unless the disk is rolled back.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Progress {
    /// The height being decided.
    pub height: Height,
    /// The number of vote log records at that height.
    pub vote_record_count: u64,
}

/// A [`Progress`] that only its author can create. Peers store it and show it to the author, who
/// thereby detects a rollback of its disk, and whom no peer can convince of a false one (R6).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ProgressMark {
    /// The position.
    pub progress: Progress,
    /// HMAC-SHA-256 of `progress` under a key derived from the author's identity key.
    pub tag: [u8; 32],
}

/// Asks every replica for a snapshot of the state after the block that contains `nonce`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotRequest {
    /// Identifies the request.
    pub nonce: Nonce,
    /// The tables to transfer.
    pub scope: SnapshotScope,
    /// Whether the sender still lacks the receiver's manifest.
    pub needs_manifest: bool,
}

/// A set of tables that is transferred together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotScope {
    /// Everything that a replica needs to vote and attest.
    State,
    /// The audit log, which a replica fetches once it is back in service.
    Audit,
}

impl SnapshotScope {
    pub(crate) fn get_tables(self, rules_version: RulesVersion) -> &'static [Table] {
        match self {
            Self::State if rules_version >= RulesVersion::V3 => {
                &[Table::State, Table::Decisions, Table::Results, Table::Chain]
            }
            Self::State => &[Table::State, Table::Decisions, Table::Chain],
            Self::Audit => &[Table::Audit],
        }
    }
}

/// The description of a snapshot. It is accepted when f + 1 replicas send the same one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotManifest {
    /// The nonce of the request.
    pub nonce: Nonce,
    /// The height of the last block that the snapshot reflects.
    pub height: Height,
    /// The hash of each chunk.
    pub chunk_hashes: Vec<Digest>,
}

/// Consecutive records of one table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    /// The index in [`SnapshotManifest::chunk_hashes`].
    pub index: u32,
    /// The table.
    pub table: Table,
    /// Keys and values.
    pub records: Vec<(Vec<u8>, Vec<u8>)>,
}

impl SnapshotChunk {
    /// Computes the hash that the manifest lists.
    pub fn compute_hash(&self) -> Digest {
        Digest::compute("qlease/snapshot-chunk", self)
    }
}

/// The content of a block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload {
    /// Operator decisions, in the order in which they apply. Backups rely on this field being first.
    #[borsh(deserialize_with = "read_decisions")]
    pub decisions: Vec<SignedDecision>,
    /// Attestation keys for the next epoch (R11), at most one per replica.
    pub key_registrations: Vec<KeyRegistration>,
    /// Recovery and snapshot nonces (R6), at most one per replica. They change no state.
    pub nonces: Vec<Nonce>,
    /// The proposer's clock (R13). It is absent before rules version 5, and required from then on.
    #[borsh(
        serialize_with = "write_final_time",
        deserialize_with = "read_final_time"
    )]
    pub clock_reading: Option<WallTime>,
}

/// An absent time takes no byte, so that stored blocks keep their digests.
#[expect(clippy::ref_option, reason = "Borsh passes a reference to the field")]
fn write_final_time<W: io::Write>(time: &Option<WallTime>, writer: &mut W) -> io::Result<()> {
    time.map_or(Ok(()), |time| time.serialize(writer))
}

fn read_final_time<R: io::Read>(reader: &mut R) -> io::Result<Option<WallTime>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    (!bytes.is_empty())
        .then(|| borsh::from_slice(&bytes))
        .transpose()
}

impl Payload {
    /// Decodes a payload, or returns `None` if it is malformed or exceeds a limit.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let payload: Self = codec::decode(bytes, PAYLOAD_SIZE_MAX).ok()?;
        let is_within_limits =
            payload.key_registrations.len().max(payload.nonces.len()) <= REPLICA_COUNT_MAX;
        is_within_limits.then_some(payload)
    }
}
