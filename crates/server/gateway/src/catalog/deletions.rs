//! The robots whose grants were recently deleted, for removal notices.

use std::collections::VecDeque;

use hashbrown::HashMap;
use qlease_core::{MonotonicTime, RobotId, SiteVersion};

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
    /// The revocations that wait for a block, with their arrival times.
    pending: HashMap<RobotId, MonotonicTime>,
    /// The entries of `deletions` that preceded their blocks, each with the first version that could be that block's.
    predicted: HashMap<RobotId, SiteVersion>,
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

    /// Finds the uncertified version that deletes the grant of `robot`, or the first that can.
    pub(crate) fn find_uncertified(&self, robot: &RobotId) -> Option<SiteVersion> {
        let find_pending = || {
            self.pending
                .get(robot)
                .and_then(|_| self.predicted.get(robot))
        };
        self.uncertified.get(robot).or_else(find_pending).copied()
    }

    /// Returns whether the deletion of `robot` in `version` was recorded before its block.
    pub(crate) fn is_predicted(&self, robot: &RobotId, version: SiteVersion) -> bool {
        self.predicted.get(robot) == Some(&version)
    }

    pub(super) fn record_pending(
        &mut self,
        now: MonotonicTime,
        robot: &RobotId,
        version: SiteVersion,
    ) {
        if self.find_uncertified(robot).is_none() {
            self.push_deletion(robot.clone(), version);
            self.pending.insert(robot.clone(), now);
            self.predicted.insert(robot.clone(), version);
        }
    }

    /// Discards the pending revocations that arrived before `time`. Their blocks have rejected them.
    pub(super) fn discard_pending(&mut self, time: MonotonicTime) {
        self.pending.retain(|_, arrival_time| *arrival_time >= time);
    }

    pub(super) fn record_uncertified(&mut self, robots: Vec<RobotId>, version: SiteVersion) {
        for robot in robots {
            let is_notified = self.pending.remove(&robot).is_some();
            if self.uncertified.try_insert(robot.clone(), version).is_ok() && !is_notified {
                self.push_deletion(robot, version);
            }
        }
    }

    fn push_deletion(&mut self, robot: RobotId, version: SiteVersion) {
        if self.deletions.len() == DELETION_COUNT_MAX
            && let Some((evicted, version)) = self.deletions.pop_front()
        {
            if self.is_predicted(&evicted, version) {
                self.predicted.remove(&evicted);
            }
            self.evicted_count += 1;
        }
        self.deletions.push_back((robot, version));
    }

    pub(super) fn record_certified(&mut self, robots: Vec<RobotId>, version: SiteVersion) {
        self.record_uncertified(robots, version);
        self.uncertified.retain(|_, later| *later > version);
        self.uncertified.shrink_to_fit();
        self.pending.shrink_to_fit();
    }
}
