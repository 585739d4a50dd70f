//! Reasons for which verification fails.

use crate::bundle::BundleError;
use crate::{ClusterId, Epoch, ReplicaId, RobotId, SiteId, SiteVersion};

/// Why a lease, certificate, attestation, time certificate or epoch change is rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum VerifyError {
    #[error("cluster is {actual}, expected {expected}")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error("epoch is {actual}, expected {expected}")]
    WrongEpoch { expected: Epoch, actual: Epoch },
    #[error("site is {actual}, expected {expected}")]
    WrongSite { expected: SiteId, actual: SiteId },
    #[error("replica {0} is not in the trust bundle")]
    UnknownReplica(ReplicaId),
    #[error("replica {0} signs more than once")]
    DuplicateSigner(ReplicaId),
    #[error("{signer_count} replicas signed, expected at least {quorum_size}")]
    NoQuorum {
        signer_count: usize,
        quorum_size: usize,
    },
    #[error("signature of replica {0} is invalid")]
    InvalidSignature(ReplicaId),
    #[error("hash chain of replica {replica} has {length} steps, the limit is {length_max}")]
    ChainTooLong {
        replica: ReplicaId,
        length: u16,
        length_max: u16,
    },
    #[error("chain index {index} of replica {replica} is outside 1..={length}")]
    ChainIndexOutOfRange {
        replica: ReplicaId,
        index: u16,
        length: u16,
    },
    #[error("chain preimage {index} of replica {replica} is invalid")]
    InvalidPreimage { replica: ReplicaId, index: u16 },
    #[error("grant of robot {robot} is not in version {version} of its site")]
    InvalidGrantProof {
        robot: RobotId,
        version: SiteVersion,
    },
    #[error("nonce is not in the signed batch")]
    InvalidNonceProof,
    #[error("lease expired {expired_ms} ms ago, drift allowance included")]
    Expired { expired_ms: u64 },
    #[error("grant of robot {robot} has reached its end time, drift allowance included")]
    GrantEnded { robot: RobotId },
    #[error("lease was issued {lead_ms} ms after this machine's time; correct its clock")]
    IssuedInFuture { lead_ms: u64 },
    #[error("next trust bundle changes the timing parameters")]
    TimingChanged,
    #[error("next trust bundle is invalid: {0}")]
    InvalidBundle(alloc::boxed::Box<BundleError>),
}
