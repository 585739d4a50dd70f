//! The robots whose grants were recently deleted, for removal notices.

use std::collections::VecDeque;

use hashbrown::HashMap;
use qlease_core::{RobotId, SiteVersion};

/// The most retained deletions. Responders read them at once, so only a larger version loses any.
const DELETION_COUNT_MAX: usize = 1 << 14;

#[derive(Debug, Default)]
pub(crate) struct DeletionLog {
    /// Oldest first, each with a version in which the robot has no grant.
    deletions: VecDeque<(RobotId, SiteVersion)>,
    /// The number of deletions before the first of `deletions`.
    evicted_count: usize,
    /// The deletions in versions that are committed but not certified yet.
    uncertified: HashMap<RobotId, SiteVersion>,
}

impl DeletionLog {
    /// Returns the number of deletions so far.
    pub(crate) fn get_count(&self) -> usize {
        self.evicted_count + self.deletions.len()
    }

    /// Iterates over the retained deletions after the first `count`.
    pub(crate) fn iter_after(&self, count: usize) -> impl Iterator<Item = &(RobotId, SiteVersion)> {
        self.deletions
            .range(count.saturating_sub(self.evicted_count)..)
    }

    /// Finds the uncertified version that deletes the grant of `robot`.
    pub(crate) fn find_uncertified(&self, robot: &RobotId) -> Option<SiteVersion> {
        self.uncertified.get(robot).copied()
    }

    pub(super) fn record_uncertified(&mut self, robots: Vec<RobotId>, version: SiteVersion) {
        for robot in robots {
            if self.uncertified.try_insert(robot.clone(), version).is_ok() {
                if self.deletions.len() == DELETION_COUNT_MAX {
                    self.deletions.pop_front();
                    self.evicted_count += 1;
                }
                self.deletions.push_back((robot, version));
            }
        }
    }

    pub(super) fn record_certified(&mut self, robots: Vec<RobotId>, version: SiteVersion) {
        self.record_uncertified(robots, version);
        self.uncertified.retain(|_, later| *later > version);
        self.uncertified.shrink_to_fit();
    }
}
