//! The gateway addresses of all sites, described in `docs/protocol/join.md`.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::{ClusterId, Digest, ReplicaId, Signature, Statement, TrustBundle, VerifyError};

/// The largest encoded [`GatewayDirectory`] in bytes: 1,000 sites with two IPv4 gateways each.
pub const DIRECTORY_SIZE_MAX: usize = 64 << 10;
/// The largest encoded [`SignedDirectory`] in bytes.
pub const SIGNED_DIRECTORY_SIZE_MAX: usize = DIRECTORY_SIZE_MAX + (32 << 10);
/// The most published addresses of one site, which is the most that a robot uses.
pub const SITE_ADDRESS_COUNT_MAX: usize = 8;

/// The addresses at which robots reach the gateways.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct GatewayDirectory {
    /// The audit log sequence of the latest change, or 0.
    pub version: u64,
    /// The `HOST:PORT` addresses by site name, or by [`Self::format_peer_key`] for a site of another cell.
    pub sites: BTreeMap<String, Vec<String>>,
}

impl GatewayDirectory {
    /// Returns the key of another cell's `site`. No site name starts like it.
    pub fn format_peer_key(site: &str) -> String {
        ["@", site].concat()
    }

    /// Returns the site name if `key` is a result of [`Self::format_peer_key`].
    pub fn parse_peer_key(key: &str) -> Option<&str> {
        key.strip_prefix('@')
    }
}

/// What a replica signs, with its identity key, about a directory that it has committed.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct DirectoryStatement(ClusterId, Digest);

impl Statement for DirectoryStatement {
    const DOMAIN: &'static str = "qlease/gateway-directory";
}

impl DirectoryStatement {
    /// Creates the statement about `directory` in the cluster of `bundle`.
    pub fn new(bundle: &TrustBundle, directory: &GatewayDirectory) -> Self {
        Self(bundle.cluster, Digest::compute(Self::DOMAIN, directory))
    }

    /// Verifies that `replica` made `signature`.
    pub fn verify_signature(
        &self,
        bundle: &TrustBundle,
        replica: ReplicaId,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        bundle.verify_identity_signature(replica, self, signature)
    }
}

/// An unverified directory with the signatures of a quorum.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDirectory {
    /// The content.
    pub directory: GatewayDirectory,
    /// The signatures of its [`DirectoryStatement`].
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl SignedDirectory {
    /// Returns the directory if a quorum of `bundle` has signed it.
    pub fn verify(self, bundle: &TrustBundle) -> Result<GatewayDirectory, VerifyError> {
        bundle.check_quorum(self.signatures.iter().map(|(replica, _)| *replica))?;
        let statement = DirectoryStatement::new(bundle, &self.directory);
        for (replica, signature) in &self.signatures {
            statement.verify_signature(bundle, *replica, signature)?;
        }
        Ok(self.directory)
    }
}
