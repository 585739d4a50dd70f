//! Receipts (R2) and the quorum of them that acknowledges a decision (R3).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{
    ClusterId, Digest, Epoch, ReplicaId, Signature, SigningKey, Statement, TrustBundle, VerifyError,
};

use crate::{DecisionDigest, DecisionRecord};

/// One replica's unverified statement that a decision is durable and its receipt delay has passed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The result of the decision.
    pub record: DecisionRecord,
    /// The signer.
    pub replica_id: ReplicaId,
    /// The signature by the replica's identity key.
    pub signature: Signature,
}

/// A receipt without its record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptSignature {
    /// The signer.
    pub replica_id: ReplicaId,
    /// The signature by the replica's identity key.
    pub signature: Signature,
}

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
        let record_hash = hash_record(&record);
        let signature = identity_key.sign(&ReceiptStatement {
            cluster_id,
            replica_id,
            record_hash,
        });
        Self {
            record,
            replica_id,
            signature,
        }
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
        let Receipt {
            record,
            replica_id,
            signature,
        } = receipt;
        if record.digest != self.digest {
            return Err(ReceiptError::WrongDecision {
                expected: self.digest,
                actual: record.digest,
            });
        }
        check_epoch(&record, bundle)?;
        let record_hash = hash_record(&record);
        let receipt = ReceiptSignature {
            replica_id,
            signature,
        };
        receipt.verify(record_hash, bundle)?;
        self.receipts.insert(replica_id, (record_hash, receipt));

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
        let statement = ReceiptStatement {
            cluster_id: bundle.cluster,
            replica_id,
            record_hash,
        };
        let identity_key = &bundle.get_replica_keys(replica_id)?.identity_key;
        identity_key
            .verify(&statement, &self.signature)
            .map_err(|_| VerifyError::InvalidSignature(replica_id))
    }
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

#[derive(BorshSerialize)]
struct ReceiptStatement {
    cluster_id: ClusterId,
    replica_id: ReplicaId,
    record_hash: Digest,
}

impl Statement for ReceiptStatement {
    const DOMAIN: &'static str = "qlease/receipt";
}
