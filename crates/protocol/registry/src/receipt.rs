//! Receipts (R2) and the quorum of them that acknowledges a decision (R3).
//!
//! A replica signs the Merkle root of the hashes of one or more records. The root of one record is its
//! hash, so a single receipt needs no proof.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::codec::read_bounded_vec;
use qlease_core::{
    ClusterId, Digest, Epoch, MerkleProof, MerkleTree, PublicKey, ReplicaId, Signature, SigningKey,
    Statement, TrustBundle, VerifyError,
};

use crate::{DecisionDigest, DecisionRecord};

/// Precedes an encoded [`BatchProof`], in the position of a replica ID.
const BATCH_MARKER: u8 = u8::MAX;

/// One replica's unverified statement that a decision is durable and its receipt delay has passed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The result of the decision.
    pub record: DecisionRecord,
    /// The signature of `record`.
    pub signature: ReceiptSignature,
}

/// A receipt without its record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptSignature {
    /// The signer.
    pub replica_id: ReplicaId,
    /// The signature by the replica's identity key.
    pub signature: Signature,
    batch: Option<BatchProof>,
    verification: VerificationCache,
}

/// The receipts of several requests of one connection, under one signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptBatch {
    /// The leaves of the Merkle tree, each with the ID of its request.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, { ReceiptBatch::RECORD_COUNT_MAX }>")]
    pub records: Vec<(u64, DecisionRecord)>,
    /// The signer.
    pub replica_id: ReplicaId,
    /// The signature by the replica's identity key.
    pub signature: Signature,
}

/// The path from a record to the root of its [`ReceiptBatch`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct BatchProof {
    index: u32,
    proof: MerkleProof,
}

/// The arguments of one successful verification, shared by the receipts of a batch.
#[derive(Clone, Debug, Default, Eq)]
struct VerificationCache(Arc<OnceLock<(PublicKey, ReceiptStatement, Signature)>>);

/// A record with matching receipts from a quorum of replicas (R3).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    /// The result of the decision. Only entries whose outcome is `Applied` are acknowledged.
    pub record: DecisionRecord,
    /// The signatures of the record.
    pub receipts: Vec<ReceiptSignature>,
}

/// Why a receipt or an acknowledgement is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ReceiptError {
    #[error("receipt is for decision {actual}, expected {expected}")]
    WrongDecision {
        expected: DecisionDigest,
        actual: DecisionDigest,
    },
    #[error("receipt is of epoch {receipt_epoch}, but the trust bundle is of epoch {bundle_epoch}")]
    FutureEpoch {
        receipt_epoch: Epoch,
        bundle_epoch: Epoch,
    },
    #[error(transparent)]
    Verify(#[from] VerifyError),
}

impl Receipt {
    /// Signs `record`. The caller has satisfied R2.
    pub fn sign(
        record: DecisionRecord,
        cluster_id: ClusterId,
        replica_id: ReplicaId,
        identity_key: &SigningKey,
    ) -> Self {
        let signature = identity_key.sign(&ReceiptStatement {
            cluster_id,
            replica_id,
            root: hash_record(&record),
        });
        let signature = ReceiptSignature {
            replica_id,
            signature,
            batch: None,
            verification: VerificationCache::default(),
        };
        Self { record, signature }
    }
}

impl ReceiptBatch {
    /// The most records, which bounds the proofs that one frame makes a client compute.
    pub const RECORD_COUNT_MAX: usize = 1024;

    /// Signs `records`. The caller has satisfied R2 for each.
    pub fn sign(
        records: Vec<(u64, DecisionRecord)>,
        cluster_id: ClusterId,
        replica_id: ReplicaId,
        identity_key: &SigningKey,
    ) -> Self {
        let signature = identity_key.sign(&ReceiptStatement {
            cluster_id,
            replica_id,
            root: build_tree(&records).get_root(),
        });
        Self {
            records,
            replica_id,
            signature,
        }
    }

    /// Returns each request's ID and receipt. Verifying all of them verifies the signature once.
    pub fn into_receipts(self) -> impl Iterator<Item = (u64, Receipt)> {
        let (tree, verification) = (build_tree(&self.records), VerificationCache::default());
        (0..)
            .zip(self.records)
            .map(move |(index, (request_id, record))| {
                let proof = tree.create_proof(index);
                let signature = ReceiptSignature {
                    replica_id: self.replica_id,
                    signature: self.signature.clone(),
                    batch: Some(BatchProof { index, proof }),
                    verification: verification.clone(),
                };
                (request_id, Receipt { record, signature })
            })
    }
}

impl Acknowledgement {
    /// Verifies that a quorum of the replicas in `bundle` signed the record.
    pub fn verify(&self, bundle: &TrustBundle) -> Result<(), ReceiptError> {
        check_epoch(&self.record, bundle)?;
        bundle.check_quorum(self.receipts.iter().map(|receipt| receipt.replica_id))?;
        let record_hash = hash_record(&self.record);
        Ok(self
            .receipts
            .iter()
            .try_for_each(|receipt| receipt.verify(record_hash, bundle))?)
    }
}

/// Collects the receipts of one decision until a quorum of them match (R3).
///
/// A collector serves one trust bundle. After an epoch change, create a new one.
#[derive(Clone, Debug)]
pub struct ReceiptCollector {
    digest: DecisionDigest,
    /// The record hash and signature of each replica's latest receipt.
    receipts: BTreeMap<ReplicaId, (Digest, ReceiptSignature)>,
}

impl ReceiptCollector {
    /// Creates a collector for the decision with `digest`.
    pub fn new(digest: DecisionDigest) -> Self {
        Self {
            digest,
            receipts: BTreeMap::new(),
        }
    }

    /// Verifies `receipt`, and returns the acknowledgement if it completes a quorum.
    pub fn add_receipt(
        &mut self,
        receipt: Receipt,
        bundle: &TrustBundle,
    ) -> Result<Option<Acknowledgement>, ReceiptError> {
        let Receipt { record, signature } = receipt;
        if record.digest != self.digest {
            return Err(ReceiptError::WrongDecision {
                expected: self.digest,
                actual: record.digest,
            });
        }
        check_epoch(&record, bundle)?;
        let record_hash = hash_record(&record);
        signature.verify(record_hash, bundle)?;
        self.receipts
            .insert(signature.replica_id, (record_hash, signature));

        let matching = self
            .receipts
            .values()
            .filter(|(hash, _)| *hash == record_hash);
        let receipts: Vec<_> = matching.map(|(_, receipt)| receipt.clone()).collect();
        Ok((receipts.len() >= bundle.get_quorum_size())
            .then_some(Acknowledgement { record, receipts }))
    }
}

impl ReceiptSignature {
    fn verify(&self, record_hash: Digest, bundle: &TrustBundle) -> Result<(), VerifyError> {
        let replica_id = self.replica_id;
        let root = match &self.batch {
            Some(BatchProof { index, proof }) => proof.compute_root(*index, record_hash),
            None => Some(record_hash),
        };
        let statement = ReceiptStatement {
            cluster_id: bundle.cluster,
            replica_id,
            root: root.ok_or(VerifyError::InvalidSignature(replica_id))?,
        };
        let identity_key = &bundle.get_replica_keys(replica_id)?.identity_key;
        let arguments = (identity_key.clone(), statement, self.signature.clone());
        if self.verification.0.get() != Some(&arguments) {
            identity_key
                .verify(&statement, &self.signature)
                .map_err(|_| VerifyError::InvalidSignature(replica_id))?;
            self.verification.0.get_or_init(|| arguments);
        }
        Ok(())
    }
}

/// Without a batch, the encoding is the replica ID and the signature, as in every earlier archive.
impl BorshSerialize for ReceiptSignature {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(batch) = &self.batch {
            (BATCH_MARKER, batch).serialize(writer)?;
        }
        (self.replica_id, &self.signature).serialize(writer)
    }
}

impl BorshDeserialize for ReceiptSignature {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (batch, replica_id) = match u8::deserialize_reader(reader)? {
            BATCH_MARKER => (
                Some(BatchProof::deserialize_reader(reader)?),
                ReplicaId::deserialize_reader(reader)?,
            ),
            id => (None, ReplicaId(id)),
        };
        Ok(Self {
            replica_id,
            signature: Signature::deserialize_reader(reader)?,
            batch,
            verification: VerificationCache::default(),
        })
    }
}

/// The cache is no part of a receipt's value.
impl PartialEq for VerificationCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn build_tree(records: &[(u64, DecisionRecord)]) -> MerkleTree {
    MerkleTree::from_leaves(records.iter().map(|(_, record)| hash_record(record)))
}

/// A replaced replica must not count toward a decision of a later epoch (R11).
fn check_epoch(record: &DecisionRecord, bundle: &TrustBundle) -> Result<(), ReceiptError> {
    if record.epoch > bundle.epoch {
        return Err(ReceiptError::FutureEpoch {
            receipt_epoch: record.epoch,
            bundle_epoch: bundle.epoch,
        });
    }
    Ok(())
}

fn hash_record(record: &DecisionRecord) -> Digest {
    Digest::compute("qlease/decision-record", record)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
struct ReceiptStatement {
    cluster_id: ClusterId,
    replica_id: ReplicaId,
    root: Digest,
}

impl Statement for ReceiptStatement {
    const DOMAIN: &'static str = "qlease/receipt";
}
