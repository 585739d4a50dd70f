//! R8: tracks the sites in which pending decisions would remove trust.
//!
//! A decision's effect changes only with its robots, so it is evaluated on arrival and again after a
//! block has changed one of them. Until then, it counts as affecting each site that the block changed
//! and that its author may change.
//!
//! A decision may have waited unread behind its author's full window. Waiting while that window commits
//! is backpressure, so its deadline counts from its arrival or the window's last progress, whichever is earlier.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem;

use qlease_core::{Digest, MonotonicTime, SiteId};
use qlease_registry::{Registry, RobotChange, Role, VerifiedDecision};

use crate::event::{CommittedVersion, REVOCATION_DEADLINE};

/// The robot changes of one author that one call evaluates again. An author can have 3 million
/// pending, and evaluating all of them after each block would delay the blocks of other authors.
const EVALUATED_CHANGE_COUNT_MAX: usize = 100_000;

#[derive(Debug)]
struct Removal {
    decision: VerifiedDecision,
    received_at: MonotonicTime,
    /// Whether the decision may have been submitted long before `received_at`.
    is_delayed: bool,
    sites: BTreeSet<SiteId>,
    /// If false, `sites` is a superset of the affected sites.
    is_exact: bool,
    /// Sorted hashes of the robot IDs. A collision only costs an evaluation.
    robot_hashes: Vec<u64>,
}

#[derive(Debug, Default)]
pub(super) struct DeadlineTracker {
    /// By author, then by arrival index.
    removals: BTreeMap<Digest, BTreeMap<u64, Removal>>,
    /// What blocks have changed since the deadlines were last computed.
    changed_sites: BTreeSet<SiteId>,
    changed_robot_hashes: Vec<u64>,
}

impl DeadlineTracker {
    pub(super) fn add_decision(
        &mut self,
        now: MonotonicTime,
        arrival_index: u64,
        decision: VerifiedDecision,
        is_delayed: bool,
        registry: &Registry,
    ) {
        let removals = self
            .removals
            .entry(decision.get_signed().decision.author)
            .or_default();
        let changes = decision.get_signed().decision.command.get_robot_changes();
        let removal = Removal {
            received_at: now,
            is_delayed,
            sites: registry.find_sites_losing_trust(decision.get_signed()),
            is_exact: true,
            robot_hashes: sort_hashes(changes.iter().map(hash_robot_id).collect()),
            decision,
        };
        removals.insert(arrival_index, removal);
    }

    pub(super) fn remove_decision(&mut self, author: Digest, arrival_index: u64) {
        if let Some(removals) = self.removals.get_mut(&author) {
            removals.remove(&arrival_index);
        }
    }

    pub(super) fn record_block<'a>(
        &mut self,
        applied_changes: impl Iterator<Item = &'a RobotChange>,
        headers: &[CommittedVersion],
    ) {
        if !self.removals.is_empty() && !headers.is_empty() {
            self.changed_sites
                .extend(headers.iter().map(|version| version.update.header.site));
            self.changed_robot_hashes
                .extend(applied_changes.map(hash_robot_id));
        }
    }

    /// A new rules version can refuse changes that had an effect.
    pub(super) fn handle_configuration_change(&mut self) {
        for removal in self.removals.values_mut().flat_map(BTreeMap::values_mut) {
            removal.is_exact = false;
        }
    }

    /// Returns, for each site, when its oldest effective revocation becomes overdue.
    /// `get_progress_time` returns the last progress of an author's window.
    pub(super) fn compute_site_deadlines(
        &mut self,
        registry: &Registry,
        get_progress_time: impl Fn(Digest) -> MonotonicTime,
    ) -> BTreeMap<SiteId, MonotonicTime> {
        self.removals.retain(|_, removals| !removals.is_empty());
        self.invalidate_evaluations(registry);
        let mut deadlines = BTreeMap::new();
        for (author, removals) in &mut self.removals {
            let progressed_at = get_progress_time(*author);
            let mut change_count = 0;
            for removal in removals.values_mut() {
                let signed = removal.decision.get_signed();
                if !removal.is_exact && change_count < EVALUATED_CHANGE_COUNT_MAX {
                    change_count += signed.decision.command.get_robot_changes().len();
                    removal.sites = registry.find_sites_losing_trust(signed);
                    removal.is_exact = true;
                }
                let start_time = if removal.is_delayed {
                    removal.received_at.min(progressed_at)
                } else {
                    removal.received_at
                };
                let overdue_at = start_time + REVOCATION_DEADLINE;
                for site in &removal.sites {
                    let deadline = deadlines.entry(*site).or_insert(overdue_at);
                    *deadline = overdue_at.min(*deadline);
                }
            }
        }
        deadlines
    }

    fn invalidate_evaluations(&mut self, registry: &Registry) {
        let changed_sites = mem::take(&mut self.changed_sites);
        let changed_hashes = sort_hashes(mem::take(&mut self.changed_robot_hashes));
        for (author, removals) in &mut self.removals {
            let role = registry
                .require_operator(author)
                .map(|operator| &operator.role);
            let sites = Vec::from_iter(changed_sites.iter().copied().filter(|site| match role {
                Ok(Role::SiteOperator(sites) | Role::Responder(sites)) => sites.contains(site),
                _ => true,
            }));
            for removal in removals.values_mut() {
                if !sites.is_empty() && has_common_hash(&removal.robot_hashes, &changed_hashes) {
                    removal.sites.extend(&sites);
                    removal.is_exact = false;
                }
            }
        }
    }
}

fn hash_robot_id(change: &RobotChange) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(&change.robot_id)
}

fn sort_hashes(mut hashes: Vec<u64>) -> Vec<u64> {
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

/// Both slices must be sorted.
fn has_common_hash(left: &[u64], right: &[u64]) -> bool {
    if left.len() > right.len() {
        return has_common_hash(right, left);
    }
    left.iter().any(|hash| right.binary_search(hash).is_ok())
}
