//! The verified grants of the newest certified header that the gateway has reached.
//!
//! A large change arrives in chunks. The draft is published as soon as it has no outdated grant, so an
//! import delays no robot that the gateway already knew.

use std::collections::BTreeMap;
use std::sync::Arc;

use qlease_core::feed::SiteUpdate;
use qlease_core::feed::delta::{DeltaSuffix, KnownVersions, SiteDelta};
use qlease_core::merkle::LEAF_COUNT_MAX;
use qlease_core::{Digest, Grant, GrantIndex, SiteHeader, SiteId, SiteVersion};

use crate::catalog::{Boundary, GrantChanges, PartialTree, SiteTransition};

#[derive(Debug)]
pub(super) struct Draft {
    pub(super) header_hash: Digest,
    pub(super) known: KnownVersions,
    tree: Arc<PartialTree>,
    /// The grants of `tree`, including the outdated ones.
    grants: BTreeMap<GrantIndex, Grant>,
    /// The last grant of each index that has none, for its reinstatement.
    deleted_grants: BTreeMap<GrantIndex, Grant>,
    /// `deleted_grants` has those of all later versions, unless a skipped version made and deleted one.
    /// `None` before the draft is complete, and from a failure until it is complete again.
    pub(super) remembered_after: Option<SiteVersion>,
    /// What has changed since the last transition.
    unpublished: Option<(Vec<SiteHeader>, GrantChanges)>,
    has_published: bool,
}

impl Draft {
    pub(super) fn new(site: SiteId) -> Self {
        Self {
            header_hash: SiteHeader::create_initial(site).compute_hash(),
            known: KnownVersions::default(),
            tree: Arc::default(),
            grants: BTreeMap::new(),
            deleted_grants: BTreeMap::new(),
            remembered_after: None,
            unpublished: None,
            has_published: false,
        }
    }

    pub(super) fn get_version(&self) -> SiteVersion {
        self.known.versions[0]
    }

    /// Returns the last current index, or `None` if all are current.
    pub(super) fn get_boundary_index(&self) -> Option<GrantIndex> {
        self.tree.get_boundary().map(|boundary| boundary.index)
    }

    pub(super) fn is_published(&self) -> bool {
        self.unpublished.is_none()
    }

    /// Returns whether `update` leaves the boundary and the suffix unchanged.
    pub(super) fn can_apply_update(&self, update: &SiteUpdate) -> bool {
        self.get_boundary_index()
            .is_none_or(|end| update.changes.iter().all(|(index, _)| *index < end))
    }

    /// Applies consecutive `updates` that [`Self::can_apply_update`] accepts. Returns `None` and changes
    /// nothing unless the result matches the last header, which the caller trusts.
    pub(super) fn apply_updates(&mut self, updates: &[&SiteUpdate]) -> Option<()> {
        let mut changes = GrantChanges::new();
        changes.extend(updates.iter().flat_map(|update| update.changes.clone()));
        let headers = updates.iter().map(|update| update.header.clone());
        let boundary = self.tree.get_boundary().cloned();
        self.apply_changes(headers.collect(), changes, boundary)
    }

    /// Returns whether `delta` omits the robot of an index that has no grant.
    pub(super) fn needs_deleted_grant(&self, delta: &SiteDelta) -> bool {
        let mut indexes = (delta.zone_changes.iter()).flat_map(|change| change.indexes.iter());
        indexes.any(|index| !self.grants.contains_key(&index))
    }

    /// Like [`Self::apply_updates`], for a `delta` of this version or a later one.
    pub(super) fn apply_delta(&mut self, delta: SiteDelta) -> Option<()> {
        let mut changes = GrantChanges::new();
        changes.extend(delta.deletions.iter().map(|index| (index, None)));
        changes.extend((delta.grants.into_iter()).map(|grant| (grant.index, Some(grant))));
        for change in &delta.zone_changes {
            for index in change.indexes.iter() {
                let known = self.grants.get(&index).or(self.deleted_grants.get(&index));
                let grant = change.apply_to(known?);
                // A repeated index would let a small frame cost any amount of work.
                changes.insert(index, Some(grant)).is_none().then_some(())?;
            }
        }
        let boundary = match delta.suffix {
            DeltaSuffix::EmptyFrom(end) => {
                changes.extend(self.grants.range(end..).map(|(index, _)| (*index, None)));
                None
            }
            DeltaSuffix::Subtrees(right_siblings) => {
                let (&index, grant) = changes.last_key_value()?;
                Some(Boundary {
                    index,
                    leaf: grant.as_ref()?.compute_leaf_hash(),
                    right_siblings,
                })
            }
        };
        self.apply_changes(delta.headers, changes, boundary)
    }

    /// Returns the changes since the last transition, unless a grant is outdated. The first transition
    /// waits for all grants, because the gateway does not know which of them belong to running robots.
    pub(super) fn take_transition(&mut self) -> Option<SiteTransition> {
        let last_index = self.grants.last_key_value().map(|(index, _)| *index);
        if (self.get_boundary_index())
            .is_some_and(|index| !self.has_published || Some(index) != last_index)
        {
            return None;
        }
        let (headers, changes) = self.unpublished.take()?;
        Some(SiteTransition {
            is_snapshot: !std::mem::replace(&mut self.has_published, true),
            changes,
            headers,
            tree: self.tree.clone(),
        })
    }

    /// Marks the empty first version as served, so that a first import need not be complete either.
    pub(super) fn record_served_version(&mut self) {
        self.has_published |= self.is_published();
    }

    fn apply_changes(
        &mut self,
        mut headers: Vec<SiteHeader>,
        mut changes: GrantChanges,
        boundary: Option<Boundary>,
    ) -> Option<()> {
        let header = headers.last()?;
        let is_valid = |(index, grant): (&GrantIndex, &Option<Grant>)| {
            index.0 < LEAF_COUNT_MAX && grant.as_ref().is_none_or(|grant| grant.index == *index)
        };
        changes.iter().all(is_valid).then_some(())?;
        // A replica that has restarted repeats unchanged grants, and a faulty one can.
        changes.retain(|index, grant| grant.as_ref() != self.grants.get(index));
        let leaves = changes.iter().map(|(index, grant)| {
            (
                *index,
                grant
                    .as_ref()
                    .map_or(Digest::ZERO, Grant::compute_leaf_hash),
            )
        });
        self.tree = Arc::new((self.tree).create_successor(leaves, boundary, header.grant_root)?);
        for (index, grant) in &changes {
            if let Some(grant) = grant {
                self.grants.insert(*index, grant.clone());
                self.deleted_grants.remove(index);
            } else if let Some(deleted) = self.grants.remove(index) {
                self.deleted_grants.insert(*index, deleted);
            }
        }
        let previous_version = self.get_version();
        match self.get_boundary_index() {
            Some(index) => (self.known).advance_prefix(GrantIndex(index.0 + 1), header.version),
            None => {
                self.known = KnownVersions::from_version(header.version);
                self.remembered_after.get_or_insert(header.version);
            }
        }
        self.header_hash = header.compute_hash();
        headers.retain(|header| header.version > previous_version);
        let (earlier_headers, earlier_changes) = self.unpublished.get_or_insert_default();
        earlier_headers.append(&mut headers);
        earlier_changes.extend(changes);
        Some(())
    }
}
