//! Everything that replicas signed during a run, as input to wrong-lease assembly (P4).

use borsh::{BorshDeserialize, BorshSerialize};

/// The knowledge of an adversary who saw every replica's traffic and holds the Byzantine replicas' keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignaturePool {
    /// Replicas whose keys sign any header with any expiry.
    pub faulty_replicas: Vec<u8>,
    /// Emitted attestations. The latest expiry per replica, epoch and header is sufficient.
    pub attestations: Vec<PooledAttestation>,
    /// The site versions at which each grant of a decision target can be proved.
    pub grants: Vec<GrantSpan>,
}

/// One replica's signature over a site header, extended by any released chain preimages.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PooledAttestation {
    /// The header's site.
    pub site: u32,
    /// The header's version.
    pub site_version: u64,
    /// The header's hash.
    pub header_hash: [u8; 32],
    /// The configuration epoch of the signature.
    pub epoch: u64,
    /// The signer.
    pub replica: u8,
    /// The attested expiry.
    pub expiry_us: u64,
    /// When the signature or preimage left the replica.
    pub emitted_at_us: u64,
}

/// A grant, and the site versions under whose certificates its proof is accepted (R10).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantSpan {
    /// The holder.
    pub robot: u32,
    /// The robot's version when the grant was made.
    pub grant_version: u64,
    /// The grant's site.
    pub site: u32,
    /// The grant's zones.
    pub zones: Vec<u16>,
    /// The first site version that contains the grant.
    pub first_site_version: u64,
    /// The first later site version whose removal set contains the grant.
    pub removal_site_version: Option<u64>,
}
