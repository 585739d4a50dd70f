//! A robot's copy of its site's grants, from which it creates the Merkle proofs of its peers.
//!
//! The table is a persistent tree with the root of [`GrantTree`](crate::GrantTree). A clone shares all
//! nodes, and a change copies only its paths. So the agent stores one version while the robot uses it,
//! and a robot keeps its verified version while it downloads the next.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::codec::{create_data_error, read_bounded_vec};
use crate::merkle::hash_children;
use crate::radio::Membership;
use crate::{Digest, Grant, GrantIndex, MerkleProof, RobotId, SiteVersion};

/// The bound on a table's indexes, at which it takes 9 MB. Robots of a larger site have no table.
pub const TABLE_INDEX_LIMIT: u32 = 1 << 15;

/// The new content of one index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GrantChange {
    /// The index has no grant.
    Delete(GrantIndex),
    /// The grant is at its index.
    Set(Grant),
}

impl GrantChange {
    /// Returns the index that changes.
    pub fn get_index(&self) -> GrantIndex {
        match self {
            Self::Delete(index) | Self::Set(Grant { index, .. }) => *index,
        }
    }
}

/// The indexes of a list of changes are not ascending, or not below [`TABLE_INDEX_LIMIT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("grant indexes are not ascending and below {TABLE_INDEX_LIMIT}")]
pub struct TableIndexError;

/// The grants of a site. Nothing in it is trusted: each use verifies a proof under a certified header.
#[derive(Clone, Default)]
pub struct GrantTable {
    /// The table has every change up to this version.
    pub version: SiteVersion,
    root: Subtree,
    /// The length of a proof.
    depth: u32,
    /// By index, 16 bits of a hash of the last robot ID there, so that a search reads few cache lines.
    id_hints: Arc<Vec<u16>>,
}

/// `None` has no grant.
type Subtree = Option<Arc<Node>>;

struct Node {
    hash: Digest,
    content: NodeContent,
}

enum NodeContent {
    Leaf(Box<Grant>),
    Branch([Subtree; 2]),
}

impl GrantTable {
    /// Creates the table of `grants`, whose indexes must ascend.
    pub fn from_grants(
        version: SiteVersion,
        grants: impl IntoIterator<Item = Grant>,
    ) -> Result<Self, TableIndexError> {
        let mut table = Self {
            version,
            ..Self::default()
        };
        table.apply_changes(&Vec::from_iter(grants.into_iter().map(GrantChange::Set)))?;
        Ok(table)
    }

    /// Applies `changes`, whose indexes must ascend. An error leaves the table unchanged.
    pub fn apply_changes(&mut self, changes: &[GrantChange]) -> Result<(), TableIndexError> {
        let Some(GrantIndex(last_index)) = changes.last().map(GrantChange::get_index) else {
            return Ok(());
        };
        if last_index >= TABLE_INDEX_LIMIT
            || !changes.is_sorted_by(|left, right| left.get_index() < right.get_index())
        {
            return Err(TableIndexError);
        }
        while last_index >> self.depth > 0 {
            self.root = create_branch([self.root.take(), None]);
            self.depth += 1;
        }
        self.root = update_subtree(&self.root, self.depth, changes);
        while self.depth > 0
            && let [left, None] = get_children(&self.root)
        {
            (self.root, self.depth) = (left.clone(), self.depth - 1);
        }
        for change in changes {
            if let GrantChange::Set(grant) = change
                && let (index, hint) = (grant.index.0 as usize, compute_hint(&grant.robot))
                && self.id_hints.get(index) != Some(&hint)
            {
                let hints = Arc::make_mut(&mut self.id_hints);
                hints.resize(hints.len().max(last_index as usize + 1), 0);
                hints[index] = hint;
            }
        }
        Ok(())
    }

    /// Returns the root, which is that of a site header if the table has that version's grants.
    pub fn get_root(&self) -> Digest {
        get_hash(&self.root)
    }

    /// Returns a bound above every index that has had a grant.
    pub fn get_index_limit(&self) -> u32 {
        self.id_hints.len() as u32
    }

    /// Finds the grant at `index`.
    pub fn find_grant(&self, index: GrantIndex) -> Option<&Grant> {
        self.descend_to_grant(index, |_| ())
    }

    /// Finds the grant of `robot`.
    pub fn find_robot(&self, robot: &RobotId) -> Option<&Grant> {
        /// The compiler compares a whole chunk with vector instructions.
        const CHUNK_SIZE: usize = 64;
        let hint = compute_hint(robot);
        let chunks = (0..)
            .step_by(CHUNK_SIZE)
            .zip(self.id_hints.chunks(CHUNK_SIZE));
        chunks
            .filter(|(_, chunk)| chunk.contains(&hint))
            .flat_map(|(first_index, chunk)| (first_index..).zip(chunk))
            .filter(|(_, other)| **other == hint)
            .filter_map(|(index, _)| self.find_grant(GrantIndex(index)))
            .find(|grant| grant.robot == *robot)
    }

    /// Creates the proof of the grant at `index`.
    pub fn create_membership(&self, index: GrantIndex) -> Option<Membership> {
        let mut siblings = Vec::with_capacity(self.depth as usize);
        let grant = self.descend_to_grant(index, |sibling| siblings.push(get_hash(sibling)))?;
        siblings.reverse();
        Some(Membership {
            site_version: self.version,
            grant: grant.clone(),
            proof: MerkleProof { siblings },
        })
    }

    fn descend_to_grant(
        &self,
        index: GrantIndex,
        mut visit_sibling: impl FnMut(&Subtree),
    ) -> Option<&Grant> {
        let mut subtree = &self.root;
        for level in (0..self.depth).rev() {
            let (children, side) = (get_children(subtree), (index.0 >> level & 1) as usize);
            visit_sibling(&children[1 - side]);
            subtree = &children[side];
        }
        match &subtree.as_ref()?.content {
            NodeContent::Leaf(grant) if grant.index == index => Some(grant),
            _ => None,
        }
    }
}

impl fmt::Debug for GrantTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "GrantTable({}, {:?})",
            self.version,
            self.get_root()
        )
    }
}

/// The version and the list of grants. Decoding computes all hashes again.
impl BorshSerialize for GrantTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let grants = (0..1 << self.depth).filter_map(|index| self.find_grant(GrantIndex(index)));
        (self.version, Vec::from_iter(grants)).serialize(writer)
    }
}

impl BorshDeserialize for GrantTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let version = SiteVersion::deserialize_reader(reader)?;
        let grants = read_bounded_vec::<_, Grant, { TABLE_INDEX_LIMIT as usize }>(reader)?;
        Self::from_grants(version, grants).map_err(create_data_error)
    }
}

/// Returns `subtree`, which has `height` levels of branches, with `changes` applied.
fn update_subtree(subtree: &Subtree, height: u32, changes: &[GrantChange]) -> Subtree {
    match (changes, height.checked_sub(1)) {
        ([], _) => subtree.clone(),
        ([GrantChange::Delete(_), ..], None) => None,
        ([GrantChange::Set(grant), ..], None) => Some(Arc::new(Node {
            hash: grant.compute_leaf_hash(),
            content: NodeContent::Leaf(Box::new(grant.clone())),
        })),
        (_, Some(level)) => {
            let count = changes.partition_point(|change| change.get_index().0 >> level & 1 == 0);
            let [left, right] = get_children(subtree);
            create_branch([
                update_subtree(left, level, &changes[..count]),
                update_subtree(right, level, &changes[count..]),
            ])
        }
    }
}

fn create_branch(children: [Subtree; 2]) -> Subtree {
    children.iter().any(Option::is_some).then(|| {
        Arc::new(Node {
            hash: hash_children(get_hash(&children[0]), get_hash(&children[1])),
            content: NodeContent::Branch(children),
        })
    })
}

fn get_children(subtree: &Subtree) -> &[Subtree; 2] {
    match subtree.as_deref().map(|node| &node.content) {
        Some(NodeContent::Branch(children)) => children,
        _ => &[None, None],
    }
}

fn get_hash(subtree: &Subtree) -> Digest {
    subtree.as_ref().map_or(Digest::ZERO, |node| node.hash)
}

fn compute_hint(robot: &RobotId) -> u16 {
    u16::from_le_bytes(Digest::compute("qlease/table-hint", robot).get_prefix())
}
