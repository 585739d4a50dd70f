//! The authenticated mapping from a site's zone names to its zone IDs.
//!
//! A name denotes the same zone for ever, also after a rename, so a table that one correct replica signed is true for
//! the life of the cluster and needs no expiry. `docs/protocol/zone-names.md` has the argument.

use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::grant::ZONE_COUNT_MAX;
use crate::{
    ClusterId, Digest, ReplicaId, Signature, SiteId, Statement, TrustBundle, VerifyError, ZoneId,
};

/// The largest encoded [`ZoneTable`] in bytes: 1,024 names of 64 bytes and six signatures fit.
pub const ZONE_TABLE_SIZE_MAX: usize = 88 * 1024;

/// All names that a site's zones have had.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZoneNameList {
    /// The name of each zone, in ID order.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, ZONE_COUNT_MAX>")]
    pub current: Vec<String>,
    /// For each rename, the name before it and the zone.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, ZONE_COUNT_MAX>")]
    pub former: Vec<(String, ZoneId)>,
}

impl ZoneNameList {
    /// Counts the names. Each change adds one, so the count orders a site's lists.
    pub fn count_names(&self) -> usize {
        self.current.len() + self.former.len()
    }

    /// Iterates over the current and then the former names, each with its zone.
    pub fn iter_names(&self) -> impl Iterator<Item = (&String, ZoneId)> {
        let former = self.former.iter().map(|(name, zone_id)| (name, *zone_id));
        self.current.iter().zip((0..).map(ZoneId)).chain(former)
    }

    /// Finds the zone that has or had `name`.
    pub fn find_zone(&self, name: &str) -> Option<ZoneId> {
        self.iter_names()
            .find_map(|(other, zone_id)| (other == name).then_some(zone_id))
    }
}

/// Computes the hash by which an agent's clients find the zone called `name`.
pub fn compute_zone_name_hash(name: &str) -> Digest {
    Digest::compute("qlease/zone-name", name)
}

/// What a replica signs with its identity key: the first zones of `site` have had these names.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct ZoneStatement<'a> {
    /// The replica's cluster.
    pub cluster: ClusterId,
    /// The site.
    pub site: SiteId,
    /// The names.
    pub names: &'a ZoneNameList,
}

impl<'a> ZoneStatement<'a> {
    fn new(bundle: &TrustBundle, site: SiteId, names: &'a ZoneNameList) -> Self {
        Self {
            cluster: bundle.cluster,
            site,
            names,
        }
    }
}

impl Statement for ZoneStatement<'_> {
    const DOMAIN: &'static str = "qlease/zone-names";
}

/// An unverified [`ZoneStatement`] with its signatures. Its context gives the cluster and site.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZoneTable {
    /// The signed entries.
    pub names: ZoneNameList,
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
        let statement = ZoneStatement::new(bundle, site, &self.names);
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
        let statement = ZoneStatement::new(bundle, site, &self.names);
        self.signatures.retain(|(replica, signature)| {
            bundle
                .verify_identity_signature(*replica, &statement, signature)
                .is_ok()
        });
    }
}
