//! A copy of one site's grants, from which the attester answers gateways without waiting for the ledger.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::BorshSerialize;
use qlease_core::feed::delta::{
    DELTA_HEADER_COUNT_MAX, DELTA_REMOVAL_COUNT_MAX, DELTA_TARGET_SIZE_MAX, DeltaRequest,
    DeltaSuffix, SiteDelta, ZoneChange,
};
use qlease_core::feed::{FeedMessage, SiteUpdate};
use qlease_core::{
    Digest, Grant, GrantIndex, GrantTree, MonotonicTime, RemovalSet, RobotId, SiteHeader,
    SiteVersion,
};

/// A delta has every missed header of this period, in which robots got the leases and proofs that they
/// still hold (R10). It has older ones only while they fit its target size.
const RECENT_HEADER_DURATION: Duration = Duration::from_millis(6500);

/// The grants of a site, with the version in which each index last changed.
#[derive(Debug, Default)]
pub struct SiteTable {
    /// Consecutive, oldest first, each with its arrival time.
    headers: VecDeque<(MonotonicTime, SiteHeader)>,
    tree: GrantTree,
    grants: Vec<Option<Grant>>,
    change_versions: Vec<SiteVersion>,
    /// The version since which each index has had its robot and key.
    holder_versions: Vec<SiteVersion>,
    /// By index, the key of the last deleted grant and the versions that had it.
    former_holders: HashMap<usize, (Digest, Range<SiteVersion>)>,
}

impl SiteTable {
    /// Applies the next `update`, or else the whole site to an empty table. `tree` is the result if the
    /// caller has it, which saves the hashing.
    ///
    /// # Panics
    ///
    /// If a grant index is out of range.
    pub fn apply_update(
        &mut self,
        now: MonotonicTime,
        update: SiteUpdate,
        tree: Option<GrantTree>,
    ) {
        let SiteUpdate { header, changes } = update;
        let indexes = Vec::from_iter(changes.iter().map(|(index, _)| *index));
        for (index, grant) in changes {
            let index = index.0 as usize;
            if index >= self.grants.len() {
                // A table that was loaded does not know since when the skipped indexes are empty.
                self.grants.resize(index + 1, None);
                self.change_versions.resize(index + 1, header.version);
                self.holder_versions.resize(index + 1, header.version);
            }
            let [previous_holder, holder] = [&self.grants[index], &grant]
                .map(|grant| grant.as_ref().map(|grant| (&grant.robot, grant.key_hash)));
            if previous_holder != holder {
                let since = std::mem::replace(&mut self.holder_versions[index], header.version);
                if let (Some((_, key_hash)), None) = (previous_holder, holder) {
                    (self.former_holders).insert(index, (key_hash, since..header.version));
                }
            }
            (self.grants[index], self.change_versions[index]) = (grant, header.version);
        }
        if let Some(tree) = tree {
            self.tree = tree;
        } else {
            let grants = (indexes.iter()).flat_map(|index| &self.grants[index.0 as usize]);
            self.tree
                .update_grants(indexes.iter().copied(), grants)
                .expect("the registry allocates only valid indexes");
        }
        if self.headers.len() == DELTA_HEADER_COUNT_MAX {
            self.headers.pop_front();
        }
        self.headers.push_back((now, header));
    }

    /// Iterates over the robots that have a grant.
    pub(crate) fn iter_robots(&self) -> impl Iterator<Item = &RobotId> {
        self.grants.iter().flatten().map(|grant| &grant.robot)
    }

    /// Returns the number of indexes that an answer can have to examine.
    pub(crate) fn get_index_count(&self) -> usize {
        self.grants.len()
    }

    /// Returns [`FeedMessage::Delta`] or [`FeedMessage::NoDelta`].
    pub fn answer_request(&self, now: MonotonicTime, request: &DeltaRequest) -> FeedMessage {
        let Some(delta) = self.create_delta(now, request) else {
            return FeedMessage::NoDelta { required_size: 0 };
        };
        let message = FeedMessage::Delta(delta);
        match measure_size(&message) as u32 {
            required_size if required_size > request.size_max => {
                FeedMessage::NoDelta { required_size }
            }
            _ => message,
        }
    }

    fn create_delta(&self, now: MonotonicTime, request: &DeltaRequest) -> Option<SiteDelta> {
        let known_version = request.known.versions[0];
        (self.headers.back()).filter(|(_, header)| header.version >= known_version)?;
        let target_size = request.target_size.min(DELTA_TARGET_SIZE_MAX) as usize;
        let headers = self.list_headers(now, known_version, target_size / 2);
        let mut size = measure_size(&headers).min(target_size / 2);
        let index_count = self.grants.iter().rposition(Option::is_some);
        let index_count = index_count.map_or(0, |last_index| last_index + 1);
        let mut changed_indexes = (0..)
            .map(GrantIndex)
            .zip(&self.change_versions[..index_count])
            .filter(|(index, version)| **version > request.known.get_version(*index))
            .map(|(index, _)| index)
            .peekable();
        let (mut deletions, mut grants, mut zone_changes) =
            (Vec::new(), Vec::new(), BTreeMap::new());
        let mut suffix = DeltaSuffix::EmptyFrom(GrantIndex(index_count as u32));
        while let Some(index) = changed_indexes.next() {
            let Some(grant) = &self.grants[index.0 as usize] else {
                deletions.push(index);
                continue;
            };
            if self.is_holder_known(grant, request) {
                let key = (&grant.zones, &grant.terms, grant.version);
                let indexes = zone_changes.entry(key).or_insert_with(|| {
                    size += measure_size(&(key, [index].into_iter().collect::<RemovalSet>()));
                    Vec::new()
                });
                size += size_of_val(&index);
                indexes.push(index);
            } else {
                size += measure_size(grant);
                grants.push(grant.clone());
            }
            if size >= target_size && changed_indexes.peek().is_some() {
                let (mut proof, mut levels) = (self.tree.create_proof(index), 0..);
                (proof.siblings)
                    .retain(|_| levels.next().is_some_and(|level| index.0 >> level & 1 == 0));
                suffix = DeltaSuffix::Subtrees(proof);
                break;
            }
        }
        let zone_changes = zone_changes
            .into_iter()
            .map(|((zones, terms, version), indexes)| ZoneChange {
                zones: zones.clone(),
                terms: terms.clone(),
                version,
                indexes: indexes.into_iter().collect(),
            });
        Some(SiteDelta {
            headers,
            zone_changes: zone_changes.collect(),
            deletions: deletions.into_iter().collect(),
            grants,
            suffix,
        })
    }

    /// Returns whether the sender of `request` has or remembers the robot and key of `grant`.
    fn is_holder_known(&self, grant: &Grant, request: &DeltaRequest) -> bool {
        let (index, known_version) = (
            grant.index.0 as usize,
            request.known.get_version(grant.index),
        );
        self.holder_versions[index] <= known_version
            || self
                .former_holders
                .get(&index)
                .is_some_and(|(key_hash, versions)| {
                    *key_hash == grant.key_hash
                        && versions.start <= known_version
                        && request
                            .remembered_after
                            .is_some_and(|version| version < versions.end)
                })
    }

    /// Lists the last header, the recent ones after `known_version`, and older ones up to `size_max`.
    fn list_headers(
        &self,
        now: MonotonicTime,
        known_version: SiteVersion,
        size_max: usize,
    ) -> Vec<SiteHeader> {
        let (mut headers, mut size, mut removal_count) = (Vec::new(), 0, 0);
        for (arrival_time, header) in self.headers.iter().rev() {
            size += measure_size(header);
            removal_count += header.removals.len();
            let is_useful = header.version > known_version
                && (size <= size_max || now < *arrival_time + RECENT_HEADER_DURATION);
            if !headers.is_empty() && (!is_useful || removal_count > DELTA_REMOVAL_COUNT_MAX) {
                break;
            }
            headers.push(header.clone());
        }
        headers.reverse();
        headers
    }
}

fn measure_size(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).unwrap_or(usize::MAX)
}
