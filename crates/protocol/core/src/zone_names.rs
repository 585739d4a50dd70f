//! The authenticated mapping from a site's zone names to its zone IDs.
//!
//! A site's zones are only ever appended, so a table that one correct replica signed is true for
//! the life of the cluster and needs no expiry. `docs/protocol/zone-names.md` has the argument.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::grant::ZONE_COUNT_MAX;
use crate::{ClusterId, Digest, ReplicaId, Signature, SiteId, Statement, TrustBundle, VerifyError};

/// The largest encoded [`ZoneTable`] in bytes: 1,024 zones and six signatures fit.
pub const ZONE_TABLE_SIZE_MAX: usize = 48 * 1024;

/// Computes the entry of the zone called `name`. Tables are public, so they hold no names.
pub fn compute_zone_name_hash(name: &str) -> Digest {
    Digest::compute("qlease/zone-name", name)
}

/// What a replica signs with its identity key: the first zones of `site` have these names.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct ZoneStatement<'a> {
    /// The replica's cluster.
    pub cluster: ClusterId,
    /// The site.
    pub site: SiteId,
    /// The result of [`compute_zone_name_hash`] for each zone, in ID order.
    pub name_hashes: &'a [Digest],
}

impl<'a> ZoneStatement<'a> {
    fn new(bundle: &TrustBundle, site: SiteId, name_hashes: &'a [Digest]) -> Self {
        Self {
            cluster: bundle.cluster,
            site,
            name_hashes,
        }
    }
}

impl Statement for ZoneStatement<'_> {
    const DOMAIN: &'static str = "qlease/zone-table";
}

/// An unverified [`ZoneStatement`] with its signatures. Its context gives the cluster and site.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZoneTable {
    /// The signed entries.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, ZONE_COUNT_MAX>")]
    pub name_hashes: Vec<Digest>,
    /// The signatures, in ascending order of replica.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl ZoneTable {
    /// Verifies that f + 1 replicas of `bundle` signed the table for `site`. The caller establishes
    /// that `bundle` is current, because a replaced replica keeps its identity key.
    pub fn verify(&self, bundle: &TrustBundle, site: SiteId) -> Result<(), VerifyError> {
        let (signer_count, quorum_size) = (self.signatures.len(), bundle.get_fault_count_max() + 1);
        if signer_count < quorum_size {
            return Err(VerifyError::NoQuorum {
                signer_count,
                quorum_size,
            });
        }
        self.verify_signatures(bundle, site)
    }

    /// Verifies each signature, however few there are.
    pub fn verify_signatures(&self, bundle: &TrustBundle, site: SiteId) -> Result<(), VerifyError> {
        let statement = ZoneStatement::new(bundle, site, &self.name_hashes);
        let mut previous_signer = None;
        for (replica, signature) in &self.signatures {
            if previous_signer.replace(replica) >= Some(replica) {
                return Err(VerifyError::DuplicateSigner(*replica));
            }
            bundle.verify_identity_signature(*replica, &statement, signature)?;
        }
        Ok(())
    }

    /// Removes the signatures that do not verify under `bundle`, such as a replaced replica's.
    pub fn remove_invalid_signatures(&mut self, bundle: &TrustBundle, site: SiteId) {
        let statement = ZoneStatement::new(bundle, site, &self.name_hashes);
        self.signatures.retain(|(replica, signature)| {
            bundle
                .verify_identity_signature(*replica, &statement, signature)
                .is_ok()
        });
    }
}
