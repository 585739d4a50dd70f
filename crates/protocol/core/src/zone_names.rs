//! The authenticated mapping from a site's zone names to its zone IDs.
//!
//! A site's zones are only ever appended, so a table that one correct replica signed is true for
//! the life of the cluster and needs no expiry. `docs/protocol/zone-names.md` has the argument.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::{self, DecodeError, read_bounded_vec};
use crate::grant::ZONE_COUNT_MAX;
use crate::radio::DATAGRAM_SIZE_MAX;
use crate::{ClusterId, Digest, ReplicaId, Signature, SiteId, Statement, TrustBundle, VerifyError};

/// The largest encoded [`ZoneTable`] in bytes: 1,024 zones and six signatures fit.
pub const ZONE_TABLE_SIZE_MAX: usize = 48 * 1024;

/// The most bytes of a table in one datagram.
pub const CHUNK_SIZE_MAX: usize = DATAGRAM_SIZE_MAX - 16;

const REQUEST_TYPE: u8 = 0x18;
const CHUNK_TYPE: u8 = 0x58;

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

    fn verify_signature(
        &self,
        bundle: &TrustBundle,
        replica: ReplicaId,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let key = &bundle.get_replica_keys(replica)?.identity_key;
        key.verify(self, signature)
            .map_err(|_| VerifyError::InvalidSignature(replica))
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
            statement.verify_signature(bundle, *replica, signature)?;
        }
        Ok(())
    }

    /// Removes the signatures that do not verify under `bundle`, such as a replaced replica's.
    pub fn remove_invalid_signatures(&mut self, bundle: &TrustBundle, site: SiteId) {
        let statement = ZoneStatement::new(bundle, site, &self.name_hashes);
        self.signatures.retain(|(replica, signature)| {
            statement
                .verify_signature(bundle, *replica, signature)
                .is_ok()
        });
    }
}

/// A datagram of the download of a [`ZoneTable`]. A chunk is never larger than its request, so a
/// gateway needs no cookie to avoid amplifying spoofed traffic.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum ZoneDatagram {
    /// Asks for as many bytes from `offset` as `padding` has, of an encoded table with at least
    /// `zone_count_min` zones.
    Request {
        request_id: u32,
        zone_count_min: u16,
        offset: u32,
        padding: Vec<u8>,
    } = REQUEST_TYPE,
    /// The requested `bytes` of a table of `table_size` bytes, which is 0 if there is no such table.
    Chunk {
        request_id: u32,
        table_size: u32,
        bytes: Vec<u8>,
    } = CHUNK_TYPE,
}

impl ZoneDatagram {
    /// Returns whether the type byte of `datagram` is one of this enum's.
    #[inline]
    pub fn matches_type(datagram: &[u8]) -> bool {
        matches!(datagram.get(1), Some(&(REQUEST_TYPE | CHUNK_TYPE)))
    }

    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(datagram, DATAGRAM_SIZE_MAX)
    }

    /// Answers a request from `encoded_table`, which has `zone_count` zones. A chunk has no answer.
    pub fn create_reply(&self, encoded_table: &[u8], zone_count: usize) -> Option<Self> {
        let Self::Request {
            request_id,
            zone_count_min,
            offset,
            padding,
        } = self
        else {
            return None;
        };
        let is_sufficient = zone_count >= usize::from(*zone_count_min);
        let table = if is_sufficient { encoded_table } else { &[] };
        let remainder = table.get(*offset as usize..).unwrap_or_default();
        Some(Self::Chunk {
            request_id: *request_id,
            table_size: table.len() as u32,
            bytes: remainder[..remainder.len().min(padding.len())].to_vec(),
        })
    }
}
