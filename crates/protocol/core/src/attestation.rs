//! One replica's signed statement that a site header is current.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::chain::CHAIN_LENGTH_MAX;
use crate::{
    ChainCommitment, ChainExtension, ChainId, ClusterId, Digest, Epoch, HashChain, ReplicaId,
    Signature, Statement, TrustBundle, VerifyError, WallTime,
};

/// What an attestation signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct AttestationStatement {
    /// The cluster.
    pub cluster: ClusterId,
    /// The epoch of the signing key.
    pub epoch: Epoch,
    /// The signer.
    pub replica: ReplicaId,
    /// The hash of the attested site header.
    pub header_hash: Digest,
    /// The expiry without any extension.
    pub expiry: WallTime,
    /// The chain whose values extend the expiry, if any.
    pub chain: Option<ChainCommitment>,
}

impl Statement for AttestationStatement {
    const DOMAIN: &'static str = "qlease/attestation";
    const IS_DELEGATED: bool = true;
}

impl AttestationStatement {
    /// Creates a statement without a chain in the cluster and epoch of `bundle`.
    pub fn new(
        bundle: &TrustBundle,
        replica: ReplicaId,
        header_hash: Digest,
        expiry: WallTime,
    ) -> Self {
        Self {
            cluster: bundle.cluster,
            epoch: bundle.epoch,
            replica,
            header_hash,
            expiry,
            chain: None,
        }
    }

    /// Generates a chain from the fresh random `seed` and commits this statement to it.
    pub fn attach_chain(&mut self, seed: [u8; 32], step_ms: u16, length: u16) -> HashChain {
        let chain = HashChain::generate(self.compute_chain_id(), seed, step_ms, length);
        self.chain = Some(chain.get_commitment());
        chain
    }

    /// Computes the salt of this statement's chain from every field except `chain`.
    pub fn compute_chain_id(&self) -> ChainId {
        ChainId(
            Digest::compute(
                "qlease/chain-id",
                &Self {
                    chain: None,
                    ..*self
                },
            )
            .get_prefix(),
        )
    }

    /// Signs the statement with the replica's attestation key.
    #[cfg(feature = "std")]
    pub fn sign(&self, attestation_key: &crate::SigningKey) -> Attestation {
        Attestation {
            replica: self.replica,
            expiry: self.expiry,
            chain: self.chain,
            signature: attestation_key.sign(self),
        }
    }
}

/// An unverified attestation. The cluster, epoch and header hash come from its context.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The signer.
    pub replica: ReplicaId,
    /// The expiry without any extension.
    pub expiry: WallTime,
    /// The chain whose values extend the expiry, if any.
    pub chain: Option<ChainCommitment>,
    /// The signature over the [`AttestationStatement`].
    pub signature: Signature,
}

impl Attestation {
    /// Computes how far the whole chain extends the expiry.
    pub fn compute_chain_duration(&self) -> core::time::Duration {
        let duration = self
            .chain
            .map(|chain| chain.compute_extension_duration(chain.length));
        duration.unwrap_or_default()
    }

    /// Verifies that this attests `header_hash` in the cluster and epoch of `bundle`.
    pub fn verify(
        &self,
        bundle: &TrustBundle,
        header_hash: Digest,
    ) -> Result<VerifiedAttestation, VerifyError> {
        let replica = self.replica;
        let length = self.chain.map_or(0, |chain| chain.length);
        if length > CHAIN_LENGTH_MAX {
            return Err(VerifyError::ChainTooLong {
                replica,
                length,
                length_max: CHAIN_LENGTH_MAX,
            });
        }
        let statement = AttestationStatement {
            chain: self.chain,
            ..AttestationStatement::new(bundle, replica, header_hash, self.expiry)
        };
        bundle.verify_attestation_signature(replica, &statement, &self.signature)?;
        Ok(VerifiedAttestation {
            statement,
            chain_id: statement.compute_chain_id(),
            extension: None,
        })
    }

    /// Replaces the chain's anchor with the one that `value` hashes to, and does [`Self::verify`]. So
    /// the signature also verifies `value`, which extends the result unless it is the anchor itself.
    pub fn verify_with_chain_value(
        &mut self,
        bundle: &TrustBundle,
        header_hash: Digest,
        value: Option<ChainExtension>,
    ) -> Result<VerifiedAttestation, VerifyError> {
        let (replica, expiry) = (self.replica, self.expiry);
        let Some((chain, value)) = self.chain.as_mut().zip(value) else {
            return self.verify(bundle, header_hash);
        };
        if value.index > chain.length.min(CHAIN_LENGTH_MAX) {
            return Err(VerifyError::ChainIndexOutOfRange {
                replica,
                index: value.index,
                length: chain.length,
            });
        }
        let statement = AttestationStatement::new(bundle, replica, header_hash, expiry);
        chain.anchor = statement.compute_chain_id().hash_to_index(value, 0);
        Ok(VerifiedAttestation {
            extension: Some(value).filter(|value| value.index > 0),
            ..self.verify(bundle, header_hash)?
        })
    }
}

/// A verified statement and the latest verified value of its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedAttestation {
    statement: AttestationStatement,
    chain_id: ChainId,
    extension: Option<ChainExtension>,
}

impl VerifiedAttestation {
    /// Returns the signed statement.
    pub fn get_statement(&self) -> &AttestationStatement {
        &self.statement
    }

    /// Returns the latest verified chain value.
    pub fn get_extension(&self) -> Option<ChainExtension> {
        self.extension
    }

    /// Returns the expiry, including the latest verified extension.
    pub fn get_expiry(&self) -> WallTime {
        match self.statement.chain.zip(self.extension) {
            Some((chain, extension)) => {
                self.statement.expiry + chain.compute_extension_duration(extension.index)
            }
            None => self.statement.expiry,
        }
    }

    /// Verifies `extension` with one hash for each step since the latest verified value. An
    /// extension that is not newer than that value is ignored. An error changes nothing.
    pub fn apply_extension(&mut self, extension: ChainExtension) -> Result<(), VerifyError> {
        let verified = self.get_verified_value(extension.index)?;
        if extension.index <= verified.index {
            return Ok(());
        }
        if self.chain_id.hash_to_index(extension, verified.index) != verified.preimage {
            return Err(VerifyError::InvalidPreimage {
                replica: self.statement.replica,
                index: extension.index,
            });
        }
        self.extension = Some(extension);
        Ok(())
    }

    /// Returns whether the chain has a verified value at the index of `extension` that differs from it.
    pub fn contradicts_extension(&self, extension: ChainExtension) -> bool {
        self.extension.is_some_and(|verified| {
            extension.index <= verified.index
                && self.chain_id.hash_to_index(verified, extension.index) != extension.preimage
        })
    }

    /// Returns the latest verified value or the anchor, if the chain has a value at `index`.
    fn get_verified_value(&self, index: u16) -> Result<ChainExtension, VerifyError> {
        let replica = self.statement.replica;
        let Some(chain) = self
            .statement
            .chain
            .filter(|chain| (1..=chain.length).contains(&index))
        else {
            let length = self.statement.chain.map_or(0, |chain| chain.length);
            return Err(VerifyError::ChainIndexOutOfRange {
                replica,
                index,
                length,
            });
        };
        Ok(self.extension.unwrap_or(ChainExtension {
            index: 0,
            preimage: chain.anchor,
        }))
    }
}
