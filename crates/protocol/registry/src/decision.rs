//! Decisions and the operator signatures on them.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::signature::SignatureError;
use qlease_core::{ClusterId, Digest, PublicKey, Signature, SigningKey, Statement, WallTime};

use crate::Command;

/// Identifies a decision. It excludes the approvals, so signing again creates no new decision (R5).
pub type DecisionDigest = Digest;

/// A command with its audit information.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The only cluster that accepts the decision.
    pub cluster_id: ClusterId,
    /// Random bytes that distinguish otherwise equal decisions.
    pub request_id: [u8; 16],
    /// The author's clock reading. It is informational; the log sequence gives the order.
    pub created_at: WallTime,
    /// The fingerprint of the author's key. The author's role authorizes the command.
    pub author: Digest,
    /// Why the author made the decision.
    pub reason: String,
    /// What to do.
    pub command: Command,
}

impl Decision {
    /// Computes the digest that approvals sign and receipts name.
    pub fn compute_digest(&self) -> DecisionDigest {
        Digest::compute("qlease/decision", self)
    }

    /// Adds the first approval.
    pub fn sign(self, signing_key: &SigningKey) -> SignedDecision {
        let mut signed = SignedDecision {
            decision: self,
            approvals: Vec::new(),
        };
        signed.add_approval(signing_key);
        signed
    }
}

/// A decision with unverified approvals.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDecision {
    /// The decision.
    pub decision: Decision,
    /// The author's approval and, for a configuration change, those of other administrators.
    pub approvals: Vec<Approval>,
}

impl SignedDecision {
    /// Computes the digest of the decision.
    pub fn compute_digest(&self) -> DecisionDigest {
        self.decision.compute_digest()
    }

    /// Computes the hash of the approvals' signatures.
    pub fn compute_signature_hash(&self) -> Digest {
        let signatures = self.approvals.iter().map(|approval| &approval.signature);
        Digest::compute("qlease/signatures", &Vec::from_iter(signatures))
    }

    /// Computes a hash that covers the approvals too, and so identifies these exact bytes.
    pub fn compute_hash(&self) -> Digest {
        self.combine_hashes(self.compute_digest(), self.compute_signature_hash())
    }

    pub(crate) fn combine_hashes(&self, digest: DecisionDigest, signature_hash: Digest) -> Digest {
        let signers = Vec::from_iter(self.approvals.iter().map(|approval| approval.signer));
        Digest::compute("qlease/signed-decision", &(digest, signers, signature_hash))
    }

    /// Verifies the signature if `public_key` made the only approval. This needs no registry, so any
    /// thread can do it.
    pub fn verify_sole_approval(&self, public_key: &PublicKey) -> Option<VerifiedSignatures> {
        let [approval] = &self.approvals[..] else {
            return None;
        };
        let digest = self.compute_digest();
        let is_valid = approval.signer == public_key.compute_fingerprint()
            && approval.verify(digest, public_key).is_ok();
        is_valid.then(|| VerifiedSignatures {
            digest,
            approval: approval.clone(),
            signature_hash: self.compute_signature_hash(),
        })
    }

    /// Adds the approval of `signing_key`, or replaces it.
    pub fn add_approval(&mut self, signing_key: &SigningKey) {
        let signer = signing_key.get_public_key().compute_fingerprint();
        let signature = signing_key.sign(&ApprovalStatement(self.compute_digest()));
        self.approvals.retain(|approval| approval.signer != signer);
        self.approvals.push(Approval { signer, signature });
    }
}

/// Shows that an approval of the decision with this digest is by the key that it names. It says
/// nothing about the role of that key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedSignatures {
    digest: DecisionDigest,
    approval: Approval,
    signature_hash: Digest,
}

impl VerifiedSignatures {
    /// Returns [`SignedDecision::compute_signature_hash`] if exactly these `approvals` of `digest` are verified.
    pub(crate) fn find_signature_hash(
        &self,
        digest: DecisionDigest,
        approvals: &[Approval],
    ) -> Option<Digest> {
        (self.digest == digest && approvals == std::slice::from_ref(&self.approval))
            .then_some(self.signature_hash)
    }
}

/// One operator's signature of a decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    /// The fingerprint of the operator's key.
    pub signer: Digest,
    /// The signature of the decision digest.
    pub signature: Signature,
}

impl Approval {
    pub(crate) fn verify(
        &self,
        digest: DecisionDigest,
        public_key: &PublicKey,
    ) -> Result<(), SignatureError> {
        public_key.verify(&ApprovalStatement(digest), &self.signature)
    }
}

#[derive(BorshSerialize)]
struct ApprovalStatement(DecisionDigest);

impl Statement for ApprovalStatement {
    const DOMAIN: &'static str = "qlease/approval";
}
