//! Site headers: the statements that replicas attest.

use alloc::vec;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt, io};

use crate::codec::create_data_error;
use crate::merkle::LEAF_COUNT_MAX;
use crate::{Digest, Grant, GrantIndex, MerkleProof, SiteId, SitePolicy, SiteVersion, VerifyError};

/// Precedes a header's policy. It is in the position of the removal set's tag, and is no such tag.
const POLICY_TAG: u8 = 3;

/// One version of a site's grants, linked to the version before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SiteHeader {
    /// The site.
    pub site: SiteId,
    /// Increases by one with each block that changes the site's grants or policy.
    pub version: SiteVersion,
    /// The root of the site's [`GrantTree`](crate::GrantTree).
    pub grant_root: Digest,
    /// The settings of the site's robots.
    pub policy: SitePolicy,
    /// The grants that lost a zone or a key, or were deleted, in this version (R10).
    pub removals: RemovalSet,
    /// The hash of the previous header, or [`Digest::ZERO`] in version 0.
    pub previous_hash: Digest,
}

impl SiteHeader {
    /// Creates version 0 of `site`, which has no grants.
    pub fn create_initial(site: SiteId) -> Self {
        Self {
            site,
            version: SiteVersion(0),
            grant_root: Digest::ZERO,
            policy: SitePolicy::default(),
            removals: RemovalSet::default(),
            previous_hash: Digest::ZERO,
        }
    }

    /// Creates the header that follows `self`, with the same policy.
    #[must_use]
    pub fn create_successor(&self, grant_root: Digest, removals: RemovalSet) -> Self {
        Self {
            site: self.site,
            version: self.version.next(),
            grant_root,
            policy: self.policy,
            removals,
            previous_hash: self.compute_hash(),
        }
    }

    /// Computes the hash that attestations sign.
    pub fn compute_hash(&self) -> Digest {
        Digest::compute("qlease/header", self)
    }

    /// Verifies that `grant` is in this version. The caller establishes trust in the header.
    pub fn verify_grant(&self, grant: &Grant, proof: &MerkleProof) -> Result<(), VerifyError> {
        if proof.compute_root(grant.index.0, grant.compute_leaf_hash()) != Some(self.grant_root) {
            return Err(VerifyError::InvalidGrantProof {
                robot: grant.robot.clone(),
                version: self.version,
            });
        }
        Ok(())
    }
}

/// The fields in order. The default policy takes no byte, as in the headers of rules versions 1 to 4.
impl BorshSerialize for SiteHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.site, self.version, self.grant_root).serialize(writer)?;
        if self.policy != SitePolicy::default() {
            (POLICY_TAG, self.policy).serialize(writer)?;
        }
        (&self.removals, self.previous_hash).serialize(writer)
    }
}

impl BorshDeserialize for SiteHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (site, version, grant_root, mut tag) = BorshDeserialize::deserialize_reader(reader)?;
        let mut policy = SitePolicy::default();
        if tag == POLICY_TAG {
            (policy, tag) = BorshDeserialize::deserialize_reader(reader)?;
            if policy == SitePolicy::default() {
                return Err(create_data_error("header encodes the default policy"));
            }
        }
        Ok(Self {
            site,
            version,
            grant_root,
            policy,
            removals: RemovalSet::read_after_tag(reader, tag)?,
            previous_hash: Digest::deserialize_reader(reader)?,
        })
    }
}

/// A set of grant indexes below [`LEAF_COUNT_MAX`]. It stays in its encoded form, so decoding one
/// takes no more memory than its input.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct RemovalSet(RemovalEncoding);

impl RemovalSet {
    /// Returns whether `index` is in the set.
    pub fn contains(&self, index: GrantIndex) -> bool {
        let (list, bitmap) = self.get_parts();
        list.binary_search(&index).is_ok()
            || bitmap
                .get(index.0 as usize / 8)
                .is_some_and(|byte| byte & (1 << (index.0 % 8)) != 0)
    }

    /// Returns whether the set has no index.
    pub fn is_empty(&self) -> bool {
        self.0 == RemovalEncoding::Empty
    }

    /// Returns the number of indexes.
    pub fn len(&self) -> usize {
        let (list, bitmap) = self.get_parts();
        list.len()
            + bitmap
                .iter()
                .map(|byte| byte.count_ones() as usize)
                .sum::<usize>()
    }

    /// Iterates over the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = GrantIndex> + '_ {
        let (list, bitmap) = self.get_parts();
        let bit_indexes = (0..bitmap.len() as u32 * 8).map(GrantIndex);
        list.iter()
            .copied()
            .chain(bit_indexes.filter(|&index| self.contains(index)))
    }

    /// Returns the list and the bitmap, at least one of which is empty.
    fn get_parts(&self) -> (&[GrantIndex], &[u8]) {
        match &self.0 {
            RemovalEncoding::Empty => (&[], &[]),
            RemovalEncoding::List(list) => (list, &[]),
            RemovalEncoding::Bitmap(bitmap) => (&[], bitmap),
        }
    }

    fn read_after_tag<R: io::Read>(reader: &mut R, tag: u8) -> io::Result<Self> {
        let set = Self(RemovalEncoding::deserialize_variant(reader, tag)?);
        if !set.is_canonical() {
            return Err(create_data_error(
                "removal set is out of range or not in canonical form",
            ));
        }
        Ok(set)
    }

    fn is_canonical(&self) -> bool {
        let list_size = self.len() * size_of::<GrantIndex>();
        match self.get_parts() {
            (list @ [.., last], _) => {
                list.is_sorted_by(|left, right| left < right)
                    && last.0 < LEAF_COUNT_MAX
                    && list_size <= compute_bitmap_size(*last)
            }
            (_, bitmap @ [.., 1..=u8::MAX]) => {
                bitmap.len() <= LEAF_COUNT_MAX as usize / 8 && bitmap.len() < list_size
            }
            _ => self.is_empty(),
        }
    }
}

impl FromIterator<GrantIndex> for RemovalSet {
    fn from_iter<I: IntoIterator<Item = GrantIndex>>(indexes: I) -> Self {
        let mut indexes: Vec<_> = indexes.into_iter().collect();
        indexes.sort_unstable();
        indexes.dedup();
        let Some(bitmap_size) = indexes.last().copied().map(compute_bitmap_size) else {
            return Self::default();
        };
        if size_of_val(indexes.as_slice()) <= bitmap_size {
            return Self(RemovalEncoding::List(indexes));
        }
        let mut bitmap = vec![0; bitmap_size];
        for index in indexes {
            bitmap[index.0 as usize / 8] |= 1 << (index.0 % 8);
        }
        Self(RemovalEncoding::Bitmap(bitmap))
    }
}

impl BorshDeserialize for RemovalSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        Self::read_after_tag(reader, tag)
    }
}

/// The canonical form is the smaller of the list and the bitmap, and the list if they are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum RemovalEncoding {
    #[default]
    Empty,
    List(Vec<GrantIndex>),
    Bitmap(Vec<u8>),
}

fn compute_bitmap_size(last_index: GrantIndex) -> usize {
    last_index.0 as usize / 8 + 1
}
