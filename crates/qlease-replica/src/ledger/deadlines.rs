//! R8: tracks the sites in which pending decisions would remove trust.
//!
//! A decision's effect on a site changes only with that site's grants, so it is evaluated on arrival
//! and again after such a change. Until then, it counts as affecting the changed site.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::{Digest, MonotonicTime, SiteId};
use qlease_registry::{Registry, Role, VerifiedDecision};

use crate::event::REVOCATION_DEADLINE;

/// The robot changes of one author that one call evaluates again. An author can have 3 million
/// pending, and evaluating all of them after each block would delay the blocks of other authors.
const EVALUATED_CHANGE_COUNT_MAX: usize = 100_000;

#[derive(Debug)]
struct Removal {
    decision: VerifiedDecision,
    deadline: MonotonicTime,
    sites: BTreeSet<SiteId>,
    /// The [`DeadlineTracker::version`] for which `sites` was computed.
    version: u64,
}

#[derive(Debug, Default)]
pub(super) struct DeadlineTracker {
    /// By author, then by arrival index.
    removals: BTreeMap<Digest, BTreeMap<u64, Removal>>,
    /// The number of commits.
    version: u64,
    /// The `version` at which each site's grants last changed.
    site_versions: BTreeMap<SiteId, u64>,
}

impl DeadlineTracker {
    pub(super) fn add_decision(
        &mut self,
        now: MonotonicTime,
        arrival_index: u64,
        decision: VerifiedDecision,
        registry: &Registry,
    ) {
        let removals = self
            .removals
            .entry(decision.signed().decision.author)
            .or_default();
        let removal = Removal {
            deadline: now + REVOCATION_DEADLINE,
            sites: registry.find_sites_losing_trust(decision.signed()),
            version: self.version,
            decision,
        };
        removals.insert(arrival_index, removal);
    }

    pub(super) fn remove_decision(&mut self, author: Digest, arrival_index: u64) {
        if let Some(removals) = self.removals.get_mut(&author) {
            removals.remove(&arrival_index);
        }
    }

    pub(super) fn record_commit(&mut self, changed_sites: impl Iterator<Item = SiteId>) {
        self.version += 1;
        self.site_versions
            .extend(changed_sites.map(|site| (site, self.version)));
    }

    /// Returns, for each site, when its oldest effective revocation becomes overdue.
    pub(super) fn compute_site_deadlines(
        &mut self,
        registry: &Registry,
    ) -> BTreeMap<SiteId, MonotonicTime> {
        let mut deadlines = BTreeMap::new();
        self.removals.retain(|_, removals| !removals.is_empty());
        for (author, removals) in &mut self.removals {
            let role = registry
                .require_operator(author)
                .map(|operator| &operator.role);
            let mut changes =
                Vec::from_iter(self.site_versions.iter().filter(|(site, _)| match role {
                    Ok(Role::SiteOperator(sites)) => sites.contains(site),
                    _ => true,
                }));
            changes.sort_unstable_by_key(|(_, version)| **version);
            let required_version = changes.last().map_or(0, |(_, version)| **version);
            let mut change_count = 0;
            for removal in removals.values_mut() {
                let signed = removal.decision.signed();
                if removal.version < required_version && change_count < EVALUATED_CHANGE_COUNT_MAX {
                    change_count += signed.decision.command.get_robot_changes().len();
                    removal.sites = registry.find_sites_losing_trust(signed);
                    removal.version = self.version;
                }
                // The author's later decisions have later deadlines, so each site is needed once.
                let unevaluated_sites = std::iter::from_fn(|| {
                    Some(
                        changes
                            .pop_if(|(_, version)| **version > removal.version)?
                            .0,
                    )
                });
                for site in removal.sites.iter().chain(unevaluated_sites) {
                    let deadline = deadlines.entry(*site).or_insert(removal.deadline);
                    *deadline = removal.deadline.min(*deadline);
                }
            }
        }
        deadlines
    }
}
