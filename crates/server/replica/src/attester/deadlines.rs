//! R8: decides which sites are overdue, also while the ledger is blocked (`journal/blocked-ledger.md`).
//!
//! The ledger computes the deadlines of the removals that it has read. While it publishes none, as in
//! a blocked `fsync`, the attester finds the sites of the [`UnreadRemoval`]s in its own grant tables.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use qlease_core::{MonotonicTime, SiteId};

use super::site::SiteAttester;
use crate::event::{Deadlines, REVOCATION_DEADLINE};
use crate::unread_removal::UnreadRemoval;

/// The least time between two searches of the grant tables, which take 30 ms for 1,000,000 robots.
/// Each search covers every removal so far, so this delays no deadline.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct SiteDeadlines {
    /// The ledger's last deadlines, and those of the removals that it has not read since.
    deadlines: Deadlines,
    /// In order of arrival. An entry dies when the ledger's deadlines cover it.
    removals: VecDeque<Weak<UnreadRemoval>>,
    next_search_at: MonotonicTime,
}

impl SiteDeadlines {
    /// Replaces all deadlines. Returns whether one of the previous had passed.
    pub(super) fn set_deadlines(&mut self, now: MonotonicTime, deadlines: Deadlines) -> bool {
        let had_overdue_site = self.iter_overdue_sites(now).next().is_some();
        (self.deadlines, self.next_search_at) = (deadlines, MonotonicTime::ZERO);
        self.removals.retain(|removal| removal.strong_count() > 0);
        had_overdue_site
    }

    pub(super) fn add_removal(&mut self, removal: Weak<UnreadRemoval>) {
        self.removals.push_back(removal);
    }

    pub(super) fn is_ledger_blocked(&self, now: MonotonicTime) -> bool {
        now >= self.deadlines.computed_at + REVOCATION_DEADLINE
    }

    pub(super) fn is_overdue(&self, now: MonotonicTime, site: SiteId) -> bool {
        (self.deadlines.by_site.get(&site)).is_some_and(|deadline| *deadline <= now)
    }

    pub(super) fn iter_overdue_sites(&self, now: MonotonicTime) -> impl Iterator<Item = SiteId> {
        let sites = self.deadlines.by_site.keys().copied();
        sites.filter(move |site| self.is_overdue(now, *site))
    }

    /// Adds the deadlines of the unread removals, if the ledger is blocked.
    pub(super) fn search_unread_removals(
        &mut self,
        now: MonotonicTime,
        sites: &BTreeMap<SiteId, SiteAttester>,
    ) {
        if !self.is_ledger_blocked(now) || now < self.next_search_at {
            return;
        }
        let removals = Vec::from_iter(self.removals.iter().filter_map(Weak::upgrade));
        if removals.is_empty() {
            return;
        }
        self.next_search_at = now + SEARCH_INTERVAL;
        let robot_ids = removals.iter().flat_map(|removal| &removal.robot_ids);
        let robot_ids = HashSet::<_>::from_iter(robot_ids);
        for (id, site) in sites {
            if self.is_overdue(now, *id) {
                continue;
            }
            let robots = site.table.iter_robots();
            let affected = HashSet::<_>::from_iter(robots.filter(|id| robot_ids.contains(id)));
            let affects_site = |removal: &&Arc<UnreadRemoval>| {
                let mut robot_ids = removal.robot_ids.iter();
                removal.sender_role.can_change_site(*id)
                    && (removal.blocks_connection(now)
                        || !affected.is_empty() && robot_ids.any(|id| affected.contains(id)))
            };
            if let Some(removal) = removals.iter().find(affects_site) {
                let overdue_at = removal.received_at + REVOCATION_DEADLINE;
                let deadline = self.deadlines.by_site.entry(*id).or_insert(overdue_at);
                *deadline = overdue_at.min(*deadline);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::SiteHeader;
    use qlease_core::feed::SiteUpdate;
    use qlease_fixtures::{create_grant, create_robot_command};
    use qlease_registry::{RobotAction, Role};

    use super::*;
    use crate::attester::AttestationSchedule;

    const SITES: [SiteId; 2] = [SiteId(0), SiteId(1)];

    /// Site i has the robot of `create_grant(i)`.
    fn create_sites() -> BTreeMap<SiteId, SiteAttester> {
        BTreeMap::from(SITES.map(|id| {
            let mut site = SiteAttester::new(id, AttestationSchedule::new(25, 2000));
            let grant = create_grant(id.0);
            let update = SiteUpdate {
                header: SiteHeader::create_initial(id),
                changes: vec![(grant.index, Some(grant))],
            };
            site.table.apply_update(MonotonicTime::ZERO, update, None);
            (id, site)
        }))
    }

    /// Returns a revocation that arrives at 2.5 s.
    fn create_removal(role: Role, robot_index: u32) -> Arc<UnreadRemoval> {
        let robot_id = create_grant(robot_index).robot.to_string();
        let command = create_robot_command(&robot_id, RobotAction::Revoke);
        UnreadRemoval::new(MonotonicTime::from_millis(2500), role, &command)
    }

    /// Lists each site with the time in ms at which it becomes overdue. The ledger blocks at time 0.
    fn list_stop_times(removal: Weak<UnreadRemoval>) -> Vec<(u32, u64)> {
        let (mut deadlines, sites) = (SiteDeadlines::default(), create_sites());
        deadlines.add_removal(removal);
        let mut stop_times = BTreeMap::new();
        for time_ms in (2500..20_000).step_by(25) {
            let now = MonotonicTime::from_millis(time_ms);
            deadlines.search_unread_removals(now, &sites);
            for site in deadlines.iter_overdue_sites(now) {
                stop_times.entry(site.0).or_insert(time_ms);
            }
        }
        Vec::from_iter(stop_times)
    }

    #[test]
    fn r8_unread_revocation_stops_only_the_site_that_its_sender_could_change() {
        for (role, robot_index, expected) in [
            (Role::Administrator, 1, vec![(1, 5500)]),
            (Role::Responder(vec![SITES[0]]), 0, vec![(0, 5500)]),
            (Role::Responder(vec![SITES[0]]), 1, vec![]),
            (Role::Viewer, 0, vec![]),
            (Role::Administrator, 2, vec![]),
        ] {
            let removal = create_removal(role, robot_index);
            removal.record_queuing();
            assert_eq!(list_stop_times(Arc::downgrade(&removal)), expected);
        }
    }

    #[test]
    fn r8_revocation_that_blocks_its_connection_stops_every_site_of_its_sender() {
        for (role, expected) in [
            (Role::Administrator, vec![(0, 5500), (1, 5500)]),
            (Role::SiteOperator(vec![SITES[1]]), vec![(1, 5500)]),
        ] {
            let removal = create_removal(role, 2);
            assert_eq!(list_stop_times(Arc::downgrade(&removal)), expected);
        }
    }

    #[test]
    fn revocation_that_the_deadlines_of_the_ledger_cover_stops_nothing() {
        let removal = Arc::downgrade(&create_removal(Role::Administrator, 0));
        assert_eq!(list_stop_times(removal), []);
    }
}
