//! A grant tree of which a suffix may be known only by its hashes.

use qlease_core::merkle::{DEPTH_MAX, hash_children};
use qlease_core::{Digest, GrantIndex, MerkleProof, MerkleTree};

#[derive(Clone, Debug, Default)]
pub(crate) struct PartialTree {
    /// Its leaves after `boundary` are outdated.
    tree: MerkleTree,
    boundary: Option<Boundary>,
}

/// The last current leaf of an incomplete tree.
#[derive(Clone, Debug)]
pub(crate) struct Boundary {
    pub(crate) index: GrantIndex,
    /// The hash of a grant. An absent leaf would not fix the depth of the proof.
    pub(crate) leaf: Digest,
    pub(crate) right_siblings: MerkleProof,
}

impl PartialTree {
    /// Returns the tree with `leaves` and `boundary`, if it has `root`. No leaf may follow `boundary`,
    /// because `root` would not cover it.
    pub(crate) fn create_successor(
        &self,
        leaves: impl IntoIterator<Item = (GrantIndex, Digest)>,
        boundary: Option<Boundary>,
        root: Digest,
    ) -> Option<Self> {
        let mut tree = self.tree.clone();
        tree.update_leaves(leaves.into_iter().map(|(index, leaf)| (index.0, leaf)));
        let actual_root = match &boundary {
            None => tree.get_root(),
            Some(boundary) => {
                let proof = boundary.create_proof(&tree)?;
                proof.compute_root(boundary.index.0, boundary.leaf)?
            }
        };
        (actual_root == root).then_some(Self { tree, boundary })
    }

    /// Returns `None` if the tree is complete.
    pub(crate) fn get_boundary(&self) -> Option<&Boundary> {
        self.boundary.as_ref()
    }

    /// Creates the proof for `index`. It is invalid for an index after the boundary.
    pub(crate) fn create_proof(&self, index: GrantIndex) -> MerkleProof {
        let own_proof = self.tree.create_proof(index.0);
        let Some(boundary) = &self.boundary else {
            return own_proof;
        };
        let mut proof = boundary.create_proof(&self.tree).unwrap_or_default();
        // The two paths join above this level. Below it, the siblings of `index` precede the boundary.
        if let Some(join_level) = (index.0 ^ boundary.index.0).checked_ilog2() {
            let mut node = boundary.leaf;
            for (level, sibling) in (0..=join_level).zip(&mut proof.siblings) {
                let parent = match boundary.index.0 >> level & 1 {
                    0 => hash_children(node, *sibling),
                    _ => hash_children(*sibling, node),
                };
                let own_sibling = own_proof.siblings.get(level as usize);
                *sibling = *own_sibling.filter(|_| level < join_level).unwrap_or(&node);
                node = parent;
            }
        }
        proof
    }
}

impl Boundary {
    /// Merges the right siblings with the left ones of `tree`, or fails if they are too few or too many.
    fn create_proof(&self, tree: &MerkleTree) -> Option<MerkleProof> {
        let left_proof = tree.create_proof(self.index.0);
        let mut right_siblings = self.right_siblings.siblings.iter();
        let depth = right_siblings.len() + self.index.0.count_ones() as usize;
        if depth > DEPTH_MAX {
            return None;
        }
        let siblings = (0..depth).map(|level| match self.index.0 >> level & 1 {
            0 => right_siblings.next().copied(),
            _ => left_proof.siblings.get(level).copied(),
        });
        Some(MerkleProof {
            siblings: siblings.collect::<Option<_>>()?,
        })
    }
}
