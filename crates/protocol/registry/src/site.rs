//! One site's grants, their Merkle tree and the current header.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use qlease_core::feed::SiteUpdate;
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_core::grant_table::TABLE_INDEX_LIMIT;
use qlease_core::merkle::LEAF_COUNT_MAX;
use qlease_core::zone_names::ZoneNameList;
use qlease_core::{Grant, GrantIndex, GrantTree, SiteHeader, SiteId, ZoneId, ZoneSet};

use crate::records::StateRecord;
use crate::{EntryError, RulesVersion, SiteDefinition, SiteSettings, SiteSummary, StorageError};

/// A block that has changed this many grants of a site appends further ones, while robots' tables have room.
/// A gateway needs every grant between those of running robots before it serves a lease (`journal/grant-downloads.md`).
const REUSED_INDEX_COUNT_MAX: usize = 32;

/// A site.
#[derive(Clone, Debug)]
pub struct Site {
    definition: SiteDefinition,
    header: SiteHeader,
    pub(crate) status: SiteStatus,
    pub(crate) retired_zones: ZoneSet,
    /// For each rename, the name before it and the zone.
    pub(crate) former_zone_names: Vec<(String, ZoneId)>,
    /// Its policy is ahead of the header's during a block that changes it.
    pub(crate) settings: SiteSettings,
    tree: GrantTree,
    /// Grants by index, up to the last allocated one. That of a revoked robot stays allocated, without a grant.
    grants: Vec<Option<Grant>>,
    /// Unallocated indexes below `grants.len()`.
    free_indexes: BTreeSet<GrantIndex>,
    grant_count: u32,
    pub(crate) end_counts: crate::alerts::EndCounts,
    /// For each index that the current block set, its grant in `header`.
    previous_grants: BTreeMap<GrantIndex, Option<Grant>>,
}

/// What rules version 3 adds to a site.
#[derive(Clone, Copy, Debug, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct SiteStatus {
    /// The version of the gateway directory that last set the site's addresses.
    pub(crate) gateway_version: u64,
    /// A retired site keeps its header chain and its zone IDs, in case it opens again.
    pub(crate) is_retired: bool,
}

impl Site {
    /// Returns whether the site is closed.
    pub fn is_retired(&self) -> bool {
        self.status.is_retired
    }

    /// Returns the site's ID.
    pub fn get_id(&self) -> SiteId {
        self.header.site
    }

    /// Returns the names of the site and its zones.
    pub fn get_definition(&self) -> &SiteDefinition {
        &self.definition
    }

    /// Lists the current and former names of the zones.
    pub fn list_zone_names(&self) -> ZoneNameList {
        ZoneNameList {
            current: self.definition.zone_names.clone(),
            former: self.former_zone_names.clone(),
        }
    }

    /// Returns the header of the latest version.
    pub fn get_header(&self) -> &SiteHeader {
        &self.header
    }

    /// Returns the policy and the map.
    pub fn get_settings(&self) -> &SiteSettings {
        &self.settings
    }

    /// Returns the number of grants.
    pub fn get_grant_count(&self) -> usize {
        self.grant_count as usize
    }

    /// Returns the Merkle tree of the grants.
    pub fn get_tree(&self) -> &GrantTree {
        &self.tree
    }

    /// Iterates over the grants in index order.
    pub fn iter_grants(&self) -> impl Iterator<Item = &Grant> {
        self.grants.iter().flatten()
    }

    /// Returns the names, the version and the robot counts.
    pub fn create_summary(&self) -> SiteSummary {
        let allocated_count = (self.grants.len() - self.free_indexes.len()) as u32;
        SiteSummary {
            id: self.get_id(),
            name: self.definition.name.clone(),
            zone_names: self.definition.zone_names.clone(),
            version: self.header.version,
            active_count: self.grant_count,
            revoked_count: allocated_count - self.grant_count,
        }
    }

    pub(crate) fn new(definition: SiteDefinition, header: SiteHeader) -> Self {
        Self {
            definition,
            settings: SiteSettings {
                policy: header.policy,
                ..SiteSettings::default()
            },
            header,
            status: SiteStatus::default(),
            retired_zones: ZoneSet::default(),
            former_zone_names: Vec::new(),
            tree: GrantTree::default(),
            grants: Vec::new(),
            free_indexes: BTreeSet::new(),
            grant_count: 0,
            end_counts: Default::default(),
            previous_grants: BTreeMap::new(),
        }
    }

    /// Fills a new site from its robots' records, and checks the result against the header.
    pub(crate) fn restore_grants(
        &mut self,
        mut allocations: Vec<(GrantIndex, Option<Grant>)>,
    ) -> Result<(), StorageError> {
        let create_error =
            |cause| StorageError::Inconsistent(format!("site {:?}: {cause}", self.definition.name));
        allocations.sort_unstable_by_key(|(index, _)| *index);
        self.grants.reserve_exact(allocations.len());
        for (index, grant) in allocations {
            let next_index = self.grants.len() as u32;
            if !(next_index..LEAF_COUNT_MAX).contains(&index.0) {
                return Err(create_error("a grant index is duplicated or out of range"));
            }
            self.free_indexes
                .extend((next_index..index.0).map(GrantIndex));
            self.grant_count += u32::from(grant.is_some());
            self.end_counts.count_grant(grant.as_ref(), 1);
            self.grants.resize(index.0 as usize, None);
            self.grants.push(grant);
        }
        self.tree
            .update_grants([], self.grants.iter().flatten())
            .expect("the indexes were checked above");
        if self.tree.get_root() != self.header.grant_root {
            return Err(create_error(
                "the robot records do not match the header's grant root",
            ));
        }
        Ok(())
    }

    pub(crate) fn add_zones(&mut self, new_names: &[String]) -> Result<(), EntryError> {
        self.check_new_names(new_names, None)?;
        self.definition.zone_names.extend_from_slice(new_names);
        Ok(())
    }

    /// Returns the record to persist besides the definition.
    pub(crate) fn rename_zone(
        &mut self,
        name: &str,
        new_name: &String,
    ) -> Result<StateRecord, EntryError> {
        let index = (self.definition.zone_names.iter())
            .position(|other| other == name)
            .ok_or(EntryError::UnknownZoneName)?;
        let zone_id = ZoneId(index as u16);
        self.check_new_names(
            std::slice::from_ref(new_name),
            (name != new_name).then_some(zone_id),
        )?;
        let former_name = mem::replace(&mut self.definition.zone_names[index], new_name.clone());
        self.former_zone_names.push((former_name, zone_id));
        Ok(StateRecord::FormerZoneNames(
            self.get_id(),
            self.former_zone_names.clone(),
        ))
    }

    /// Checks that `new_names` fit, and that no zone other than `owner` has or had one of them.
    fn check_new_names(
        &self,
        new_names: &[String],
        owner: Option<ZoneId>,
    ) -> Result<(), EntryError> {
        let names = self.list_zone_names();
        let mut entries = names.iter_names();
        if let Some((_, zone_id)) =
            entries.find(|(name, zone_id)| Some(*zone_id) != owner && new_names.contains(name))
        {
            return Err(EntryError::ZoneExists { zone_id });
        }
        if names.count_names() + new_names.len() > ZONE_COUNT_MAX {
            return Err(EntryError::TooManyZones);
        }
        Ok(())
    }

    pub(crate) fn check_zones(&self, zones: &ZoneSet) -> Result<(), EntryError> {
        let zone_count = self.definition.zone_names.len();
        match zones.iter().find(|zone_id| {
            usize::from(zone_id.0) >= zone_count || self.retired_zones.contains(*zone_id)
        }) {
            Some(zone_id) => Err(EntryError::UnknownZone { zone_id }),
            None => Ok(()),
        }
    }

    /// Allocates the lowest free index, which keeps proofs short, unless the block enrols in bulk. The
    /// choice depends only on the robot records and the block, so a restored replica makes the same.
    pub(crate) fn allocate_index(
        &mut self,
        rules_version: RulesVersion,
    ) -> Result<GrantIndex, EntryError> {
        let appends = rules_version >= RulesVersion::V5
            && self.previous_grants.len() >= REUSED_INDEX_COUNT_MAX
            && self.grants.len() < TABLE_INDEX_LIMIT as usize;
        if !appends && let Some(index) = self.free_indexes.pop_first() {
            return Ok(index);
        }
        let index = self.grants.len() as u32;
        if index == LEAF_COUNT_MAX {
            return Err(EntryError::SiteFull);
        }
        self.grants.push(None);
        Ok(GrantIndex(index))
    }

    pub(crate) fn release_index(&mut self, index: GrantIndex) {
        self.set_grant(index, None);
        self.free_indexes.insert(index);
        while (self.free_indexes.last())
            .is_some_and(|last| last.0 as usize + 1 == self.grants.len())
        {
            self.free_indexes.pop_last();
            self.grants.pop();
        }
    }

    pub(crate) fn set_grant(&mut self, index: GrantIndex, grant: Option<Grant>) {
        self.grant_count += u32::from(grant.is_some());
        self.end_counts.count_grant(grant.as_ref(), 1);
        let previous_grant = mem::replace(&mut self.grants[index.0 as usize], grant);
        self.end_counts.count_grant(previous_grant.as_ref(), -1);
        self.grant_count -= u32::from(previous_grant.is_some());
        self.previous_grants.entry(index).or_insert(previous_grant);
    }

    /// Creates the next version from the changes of the current block, if a grant or the policy differs.
    pub(crate) fn commit_version(&mut self) -> Option<SiteUpdate> {
        let mut changes = Vec::new();
        let mut removals = Vec::new();
        for (index, previous_grant) in mem::take(&mut self.previous_grants) {
            let grant = self.grants.get(index.0 as usize).unwrap_or(&None);
            if *grant == previous_grant {
                continue;
            }
            if previous_grant.is_some_and(|previous| is_removal(&previous, grant.as_ref())) {
                removals.push(index);
            }
            changes.push((index, grant.clone()));
        }
        if changes.is_empty() && self.settings.policy == self.header.policy {
            return None;
        }
        let deletions = changes
            .iter()
            .filter(|(_, grant)| grant.is_none())
            .map(|(index, _)| *index);
        let grants = changes.iter().filter_map(|(_, grant)| grant.as_ref());
        self.tree
            .update_grants(deletions, grants)
            .expect("allocate_index returns indexes in range");
        self.header = self
            .header
            .create_successor(self.tree.get_root(), removals.into_iter().collect());
        self.header.policy = self.settings.policy;
        Some(SiteUpdate {
            header: self.header.clone(),
            changes,
        })
    }
}

/// Returns whether a proof of `previous` would claim something that `current` does not (R10).
pub(crate) fn is_removal(previous: &Grant, current: Option<&Grant>) -> bool {
    // A key belongs to one ID forever, so equal keys imply the same robot.
    current.is_none_or(|current| {
        current.key_hash != previous.key_hash
            || !previous.zones.is_subset(&current.zones)
            || current.terms.ends_before(&previous.terms, &previous.zones)
            || current.terms.is_proxied() != previous.terms.is_proxied()
    })
}
