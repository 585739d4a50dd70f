//! The changes that a gateway lacks, in chunks of a size that it chooses (`journal/grant-downloads.md`).
//!
//! A chunk brings a prefix of the grant indexes to the replica's current version, and has the hashes of
//! the subtrees after that prefix. So each chunk can be checked against a certified header by itself,
//! the next may come from another replica or a later version, and the prefix can be served at once.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::codec::{create_data_error, read_bounded_vec, read_element_count};
use crate::merkle::LEAF_COUNT_MAX;
use crate::{
    Grant, GrantIndex, GrantTerms, MerkleProof, RemovalSet, SiteHeader, SiteVersion, ZoneSet,
};

/// The most headers in a [`SiteDelta`].
pub const DELTA_HEADER_COUNT_MAX: usize = 256;

/// The most removals in all headers of a [`SiteDelta`]. Any one header fits.
pub const DELTA_REMOVAL_COUNT_MAX: usize = LEAF_COUNT_MAX as usize;

/// The largest [`DeltaRequest::target_size`] that a replica follows, in bytes.
pub const DELTA_TARGET_SIZE_MAX: u32 = 1 << 20;

/// The version up to which a gateway knows each grant index, in three consecutive ranges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownVersions {
    /// The ends of the first two ranges, which are exclusive.
    pub range_ends: [GrantIndex; 2],
    /// The version of each range. The first is that of the gateway's newest header.
    pub versions: [SiteVersion; 3],
}

impl KnownVersions {
    /// Describes a gateway that has every grant of `version`.
    pub const fn from_version(version: SiteVersion) -> Self {
        Self {
            range_ends: [GrantIndex(0); 2],
            versions: [version; 3],
        }
    }

    /// Returns the version of `index`.
    pub fn get_version(&self, index: GrantIndex) -> SiteVersion {
        let range_index = self.range_ends.iter().position(|end| index < *end);
        self.versions[range_index.unwrap_or(2)]
    }

    /// Records that the indexes below `end` have reached `version`. What a longer prefix had reached
    /// before becomes the second range, so that it is not downloaded again.
    pub fn advance_prefix(&mut self, end: GrantIndex, version: SiteVersion) {
        let [prefix_end, middle_end] = self.range_ends;
        if middle_end <= prefix_end.max(end) {
            self.versions[1] = self.versions[0];
        }
        self.range_ends = [end, middle_end.max(end)];
        self.versions[0] = version;
    }
}

/// Requests one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeltaRequest {
    /// What the gateway has.
    pub known: KnownVersions,
    /// The gateway remembers the grants that were deleted after this version, so their reinstatement
    /// needs no robot or key.
    pub remembered_after: Option<SiteVersion>,
    /// The chunk ends with the grant that reaches this size in bytes.
    pub target_size: u32,
    /// The largest frame that the gateway reads. Headers and deletions can exceed `target_size`.
    pub size_max: u32,
}

impl DeltaRequest {
    /// Requests the largest first chunk, which holds about 17,000 grants.
    pub const WHOLE_SITE: Self = Self {
        known: KnownVersions::from_version(SiteVersion(0)),
        remembered_after: None,
        target_size: DELTA_TARGET_SIZE_MAX,
        size_max: u32::MAX,
    };
}

/// One chunk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteDelta {
    /// 1 to [`DELTA_HEADER_COUNT_MAX`] consecutive headers, oldest first. The last one commits to the
    /// grants. The others let robots keep their proofs (R10).
    #[borsh(deserialize_with = "read_headers")]
    pub headers: Vec<SiteHeader>,
    /// The changed indexes of the prefix that have no grant.
    pub deletions: RemovalSet,
    /// The changed grants of the prefix whose robots and keys the gateway has or remembers.
    pub zone_changes: Vec<ZoneChange>,
    /// The other changed grants of the prefix, in index order.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, { LEAF_COUNT_MAX as usize }>")]
    pub grants: Vec<Grant>,
    /// What follows the prefix.
    pub suffix: DeltaSuffix,
}

impl SiteDelta {
    /// Finds the highest index with a changed grant.
    pub fn find_last_grant_index(&self) -> Option<GrantIndex> {
        let indexes = self
            .zone_changes
            .iter()
            .flat_map(|change| change.indexes.iter());
        indexes
            .chain(self.grants.last().map(|grant| grant.index))
            .max()
    }
}

/// The new zones, terms and version of some grants, which are otherwise unchanged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZoneChange {
    /// [`Grant::zones`].
    pub zones: ZoneSet,
    /// [`Grant::terms`].
    pub terms: GrantTerms,
    /// [`Grant::version`].
    pub version: u64,
    /// The grants' indexes.
    pub indexes: RemovalSet,
}

impl ZoneChange {
    /// Returns `grant` after this change.
    pub fn apply_to(&self, grant: &Grant) -> Grant {
        Grant {
            zones: self.zones.clone(),
            terms: self.terms.clone(),
            version: self.version,
            ..grant.clone()
        }
    }
}

/// The indexes after the prefix of a [`SiteDelta`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DeltaSuffix {
    /// No grant has this index or a higher one, so the gateway now has the whole version.
    EmptyFrom(GrantIndex),
    /// The prefix ends with the last changed grant. These are the right siblings of its proof.
    Subtrees(MerkleProof),
}

fn read_headers<R: io::Read>(reader: &mut R) -> io::Result<Vec<SiteHeader>> {
    let (mut headers, mut removal_count) = (Vec::new(), 0);
    for _ in 0..read_element_count(reader, DELTA_HEADER_COUNT_MAX)? {
        let header = SiteHeader::deserialize_reader(reader)?;
        removal_count += header.removals.len();
        if removal_count > DELTA_REMOVAL_COUNT_MAX {
            return Err(create_data_error(format_args!(
                "headers of a delta have over {DELTA_REMOVAL_COUNT_MAX} removals"
            )));
        }
        headers.push(header);
    }
    Ok(headers)
}
