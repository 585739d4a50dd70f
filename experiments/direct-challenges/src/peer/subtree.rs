//! Verified inner nodes of the site's grant tree, which let peers omit the top of their proofs.
//!
//! Nodes are numbered as in a binary heap: the root is 1, and the children of `n` are `2n` and
//! `2n + 1`. A proof verifies both children of each node on its path.
//!
//! Invariant: a cached node is in some certified version v, and no removal set after v has an index
//! under it. A grant whose proof leads to that node therefore satisfies R10, and the nodes on the
//! way inherit the invariant.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::merkle::hash_children;
use qlease_core::radio::Membership;
use qlease_core::{Digest, GrantIndex, MonotonicTime, RemovalSet};
use smallvec::SmallVec;

/// The children of nodes with a lower number are cached, in 8 KiB. Another level would save 32 bytes
/// in each hit, and cost 16 bytes in each request (`journal/robot-cost.md`).
const PARENT_COUNT: u32 = u128::BITS;

/// Just under the default renewal interval.
const CHANGE_MEMORY: Duration = Duration::from_millis(1800);

/// The cacheable nodes on a path, each as its number and its children.
type Parents = SmallVec<[(u32, [Digest; 2]); PARENT_COUNT.ilog2() as usize]>;

#[derive(Default)]
pub(super) struct SubtreeCache {
    /// Bit `n` is set if `children[n]` is valid.
    known_mask: u128,
    /// The nodes above the removals of the current and the previous [`CHANGE_MEMORY`].
    changed_masks: [u128; 2],
    masks_rotated_at: MonotonicTime,
    /// The number of siblings in a full proof.
    depth: usize,
    children: Vec<[Digest; 2]>,
}

impl SubtreeCache {
    /// Returns the nodes at which a requested proof may end. A peer that has not renewed since a
    /// removal has an older value of the nodes above it, and its short proof would fail.
    pub(super) fn get_known_mask(&self) -> u128 {
        self.known_mask & !(self.changed_masks[0] | self.changed_masks[1])
    }

    /// Forgets the removals of which every peer knows by `now`.
    pub(super) fn expire_changes(&mut self, now: MonotonicTime) {
        if now >= self.masks_rotated_at + CHANGE_MEMORY {
            self.changed_masks = [0, self.changed_masks[0]];
            self.masks_rotated_at = now;
        }
    }

    /// Returns whether the proof of `membership` leads to a cached node, and if so caches its path.
    pub(super) fn accept_short_proof(&mut self, membership: &Membership) -> bool {
        let Some(leaf) = compute_leaf_number(membership.grant.index, self.depth) else {
            return false;
        };
        let top = leaf >> membership.proof.siblings.len();
        if self.known_mask & compute_bit(top / 2) == 0 {
            return false;
        }
        let (digest, parents) = hash_path(membership, leaf);
        let is_valid = digest == self.children[top as usize / 2][top as usize % 2];
        if is_valid {
            self.store_parents(parents);
        }
        is_valid
    }

    /// Caches the path of a full proof that the caller has verified. `later_removals` are all
    /// removal sets after the proof's version.
    pub(super) fn store_full_proof<'a>(
        &mut self,
        membership: &Membership,
        later_removals: impl Iterator<Item = &'a RemovalSet>,
    ) {
        let depth = membership.proof.siblings.len();
        if depth != self.depth {
            self.discard_nodes();
            self.depth = depth;
        }
        if let Some(leaf) = compute_leaf_number(membership.grant.index, depth) {
            self.store_parents(hash_path(membership, leaf).1);
        }
        later_removals.for_each(|removals| self.remove_nodes(removals));
    }

    /// R10: drops every node under which a removed grant could still be proven.
    pub(super) fn remove_nodes(&mut self, removals: &RemovalSet) {
        for leaf in removals
            .iter()
            .filter_map(|index| compute_leaf_number(index, self.depth))
        {
            for height in 1..=self.depth {
                self.known_mask &= !compute_bit(leaf >> height);
                self.changed_masks[0] |= compute_bit(leaf >> height);
            }
        }
    }

    pub(super) fn discard_nodes(&mut self) {
        self.known_mask = 0;
    }

    fn store_parents(&mut self, parents: Parents) {
        self.children
            .resize(PARENT_COUNT as usize, [Digest::ZERO; 2]);
        for (parent, children) in parents {
            self.children[parent as usize] = children;
            self.known_mask |= compute_bit(parent);
        }
    }
}

/// Ends the full proof of `membership` at the lowest node whose parent is in `known_mask`.
pub(super) fn shorten_proof(mut membership: Membership, known_mask: u128) -> Membership {
    let depth = membership.proof.siblings.len();
    if let Some(leaf) = compute_leaf_number(membership.grant.index, depth)
        && let Some(height) =
            (0..depth).find(|height| known_mask & compute_bit(leaf >> (height + 1)) != 0)
    {
        membership.proof.siblings.truncate(height);
    }
    membership
}

/// Returns the node number of the leaf at `index`, or `None` if it is beyond the tree.
fn compute_leaf_number(index: GrantIndex, depth: usize) -> Option<u32> {
    (index.0 >> depth == 0).then_some(1 << depth | index.0)
}

/// Returns the mask bit of `parent`, or 0 if its children are never cached.
fn compute_bit(parent: u32) -> u128 {
    1_u128.unbounded_shl(parent)
}

/// Hashes the proof upwards from node `leaf`. Returns the last digest and the nodes on the way.
fn hash_path(membership: &Membership, leaf: u32) -> (Digest, Parents) {
    let (mut node, mut digest) = (leaf, membership.grant.compute_leaf_hash());
    let mut parents = Parents::new();
    for &sibling in &membership.proof.siblings {
        let mut children = [sibling; 2];
        children[node as usize % 2] = digest;
        (node, digest) = (node / 2, hash_children(children[0], children[1]));
        if compute_bit(node) != 0 {
            parents.push((node, children));
        }
    }
    (digest, parents)
}
