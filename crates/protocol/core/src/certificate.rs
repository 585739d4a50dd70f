//! A quorum of attestations of one site header.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::bundle::REPLICA_COUNT_MAX;
use crate::{
    Attestation, ChainExtension, Digest, Epoch, SiteHeader, TrustBundle, VerifiedAttestation,
    VerifyError, WallTime,
};

/// An unverified certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The epoch of the attestations.
    pub epoch: Epoch,
    /// The attested header.
    pub header: SiteHeader,
    /// One entry for each of at least a quorum of replicas.
    pub entries: Vec<CertificateEntry>,
}

/// One replica's part of a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateEntry {
    /// The signed attestation.
    pub attestation: Attestation,
    /// The latest value of its chain, if one was released.
    pub extension: Option<ChainExtension>,
}

impl Certificate {
    /// Verifies every entry against `bundle`. The caller compares the expiry with its clock.
    pub fn verify(&self, bundle: &TrustBundle) -> Result<VerifiedCertificate, VerifyError> {
        if self.epoch != bundle.epoch {
            return Err(VerifyError::WrongEpoch {
                expected: bundle.epoch,
                actual: self.epoch,
            });
        }
        // Checking the signers first bounds the number of signature verifications.
        bundle.check_quorum(self.entries.iter().map(|entry| entry.attestation.replica))?;
        let header_hash = self.header.compute_hash();
        let mut attestations = Vec::with_capacity(self.entries.len());
        for entry in &self.entries {
            let mut attestation = entry.attestation.verify(bundle, header_hash)?;
            if let Some(extension) = entry.extension {
                attestation.apply_extension(extension)?;
            }
            attestations.push(attestation);
        }
        VerifiedCertificate::from_attestations(bundle, header_hash, &attestations)
    }
}

/// Evidence that a quorum attested a header until an expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedCertificate {
    header_hash: Digest,
    issue_time: WallTime,
    expiry: WallTime,
}

impl VerifiedCertificate {
    /// Combines those of `attestations` that attest `header_hash` in the epoch of `bundle` (R4).
    pub fn from_attestations<'a>(
        bundle: &TrustBundle,
        header_hash: Digest,
        attestations: impl IntoIterator<Item = &'a VerifiedAttestation>,
    ) -> Result<Self, VerifyError> {
        let mut expiries = SmallVec::<[_; REPLICA_COUNT_MAX]>::new();
        for attestation in attestations {
            let statement = attestation.get_statement();
            if (statement.cluster, statement.epoch, statement.header_hash)
                == (bundle.cluster, bundle.epoch, header_hash)
            {
                expiries.push((attestation.get_expiry(), statement.replica));
            }
        }
        bundle.check_quorum(expiries.iter().map(|&(_, replica)| replica))?;
        expiries.sort_unstable();
        let (expiry, _) = expiries[expiries.len() - bundle.get_quorum_size()];
        Ok(Self {
            header_hash,
            issue_time: expiry - bundle.timing.get_lease_duration(),
            expiry,
        })
    }

    /// Returns the hash of the attested header.
    pub fn get_header_hash(&self) -> Digest {
        self.header_hash
    }

    /// Returns the latest time until which a quorum attests the header.
    pub fn get_expiry(&self) -> WallTime {
        self.expiry
    }

    /// Returns the expiry minus the lease duration.
    pub fn get_issue_time(&self) -> WallTime {
        self.issue_time
    }
}
