//! An incrementally updated binary Merkle tree, used for grants and for time nonces.
//!
//! An absent leaf is [`Digest::ZERO`], and so is a node with two such children. The root covers the
//! smallest power of two of leaves that includes the last present leaf, so it depends only on the
//! current leaves and not on the order of updates.

use alloc::vec;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::codec::create_data_error;
use crate::{Digest, Grant, GrantIndex};

/// The longest proof, in siblings. A proof of this length and a grant fit one datagram.
pub const DEPTH_MAX: usize = 20;
/// The most leaves in one tree, and so the most grants in one site.
pub const LEAF_COUNT_MAX: u32 = 1 << DEPTH_MAX;

/// The siblings on the path from a leaf to the root, lowest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MerkleProof {
    /// At most [`DEPTH_MAX`] digests.
    pub siblings: Vec<Digest>,
}

impl MerkleProof {
    /// Computes the root of a tree with `leaf` at `index`, or `None` if the proof is too short to
    /// reach `index`.
    pub fn compute_root(&self, mut index: u32, leaf: Digest) -> Option<Digest> {
        let mut node = leaf;
        for &sibling in &self.siblings {
            node = if index & 1 == 0 {
                hash_children(node, sibling)
            } else {
                hash_children(sibling, node)
            };
            index /= 2;
        }
        (index == 0).then_some(node)
    }
}

/// One count byte, then the siblings.
impl BorshSerialize for MerkleProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.siblings.len() as u8])?;
        self.siblings
            .iter()
            .try_for_each(|sibling| writer.write_all(&sibling.0))
    }
}

impl BorshDeserialize for MerkleProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = usize::from(u8::deserialize_reader(reader)?);
        if count > DEPTH_MAX {
            return Err(create_data_error(format_args!(
                "Merkle proof has {count} siblings, the limit is {DEPTH_MAX}"
            )));
        }
        let mut siblings = vec![Digest::ZERO; count];
        siblings
            .iter_mut()
            .try_for_each(|sibling| reader.read_exact(&mut sibling.0))?;
        Ok(Self { siblings })
    }
}

/// A Merkle tree over leaf digests. Updating k of n leaves costs at most k log n hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MerkleTree {
    /// Level 0 holds the leaves and the last level holds the root. An empty tree has no level.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds a tree with `leaves` at indexes 0, 1, 2 and so on.
    pub fn from_leaves(leaves: impl IntoIterator<Item = Digest>) -> Self {
        let mut tree = Self::default();
        tree.update_leaves((0..).zip(leaves));
        tree
    }

    /// Sets each `(index, leaf)` in order. [`Digest::ZERO`] deletes a leaf.
    ///
    /// # Panics
    ///
    /// If an index is not below [`LEAF_COUNT_MAX`].
    pub fn update_leaves(&mut self, changes: impl IntoIterator<Item = (u32, Digest)>) {
        let mut dirty_indexes = Vec::new();
        self.levels.resize_with(self.levels.len().max(1), Vec::new);
        let leaves = &mut self.levels[0];
        for (index, leaf) in changes {
            assert!(
                index < LEAF_COUNT_MAX,
                "leaf index {index} is not below {LEAF_COUNT_MAX}"
            );
            let index = index as usize;
            // Such a deletion leaves the root valid, so a faulty replica can add it to any update.
            if leaf == Digest::ZERO && index >= leaves.len() {
                continue;
            }
            leaves.resize(leaves.len().max(index + 1), Digest::ZERO);
            leaves[index] = leaf;
            dirty_indexes.push(index);
        }
        let Some(last_index) = leaves.iter().rposition(|&leaf| leaf != Digest::ZERO) else {
            self.levels.clear();
            return;
        };
        leaves.truncate(last_index + 1);
        dirty_indexes.sort_unstable();

        let level_count = (last_index + 1).next_power_of_two().ilog2() as usize + 1;
        if level_count > self.levels.len() {
            // The previous root gains ancestors, which are on the path of leaf 0.
            dirty_indexes.insert(0, 0);
        }
        self.levels.resize_with(level_count, Vec::new);
        for level in 1..level_count {
            let node_count = (last_index >> level) + 1;
            self.levels[level].resize(node_count, Digest::ZERO);
            dirty_indexes.iter_mut().for_each(|index| *index /= 2);
            dirty_indexes.dedup();
            for &index in dirty_indexes
                .iter()
                .take_while(|&&index| index < node_count)
            {
                self.levels[level][index] = hash_children(
                    self.get_node(level - 1, 2 * index),
                    self.get_node(level - 1, 2 * index + 1),
                );
            }
        }
    }

    /// Returns the root, which is [`Digest::ZERO`] for an empty tree.
    pub fn get_root(&self) -> Digest {
        self.levels.last().map_or(Digest::ZERO, |level| level[0])
    }

    /// Creates the proof for the leaf at `index`.
    pub fn create_proof(&self, index: u32) -> MerkleProof {
        let levels = 0..self.levels.len().saturating_sub(1);
        MerkleProof {
            siblings: levels
                .map(|level| self.get_node(level, (index as usize >> level) ^ 1))
                .collect(),
        }
    }

    fn get_node(&self, level: usize, index: usize) -> Digest {
        self.levels[level]
            .get(index)
            .copied()
            .unwrap_or(Digest::ZERO)
    }
}

/// A grant index is not below [`LEAF_COUNT_MAX`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("grant index {0} is not below {LEAF_COUNT_MAX}")]
pub struct GrantIndexError(pub GrantIndex);

/// The Merkle tree of one site's grants. It holds their hashes, not the grants.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GrantTree(MerkleTree);

impl GrantTree {
    /// Deletes the leaves at `deletions`, then inserts or replaces `grants`. An error leaves the
    /// tree unchanged.
    pub fn update_grants<'a>(
        &mut self,
        deletions: impl IntoIterator<Item = GrantIndex>,
        grants: impl IntoIterator<Item = &'a Grant>,
    ) -> Result<(), GrantIndexError> {
        let deletions = deletions.into_iter().map(|index| (index.0, Digest::ZERO));
        let insertions = grants
            .into_iter()
            .map(|grant| (grant.index.0, grant.compute_leaf_hash()));
        let changes: Vec<_> = deletions.chain(insertions).collect();
        if let Some(&(index, _)) = changes.iter().find(|(index, _)| *index >= LEAF_COUNT_MAX) {
            return Err(GrantIndexError(GrantIndex(index)));
        }
        self.0.update_leaves(changes);
        Ok(())
    }

    /// Returns the root that a site header holds.
    pub fn get_root(&self) -> Digest {
        self.0.get_root()
    }

    /// Creates the proof for the grant at `index`.
    pub fn create_proof(&self, index: GrantIndex) -> MerkleProof {
        self.0.create_proof(index.0)
    }
}

/// Computes the parent of two nodes.
pub fn hash_children(left: Digest, right: Digest) -> Digest {
    if left == Digest::ZERO && right == Digest::ZERO {
        return Digest::ZERO;
    }
    Digest::compute("qlease/node", &(left, right))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deleting_an_absent_leaf_allocates_nothing() {
        let mut tree = MerkleTree::from_leaves([Digest([1; 32]); 3]);
        let expected = (tree.get_root(), tree.levels[0].capacity());
        tree.update_leaves([(LEAF_COUNT_MAX - 1, Digest::ZERO)]);
        assert_eq!((tree.get_root(), tree.levels[0].capacity()), expected);
    }
}
