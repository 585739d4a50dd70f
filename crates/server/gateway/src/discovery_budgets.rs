//! Gives each robot with a session its own rate limit for discovery requests.
//!
//! They come from a second socket and outside the session, so robots behind one NAT address would
//! otherwise share one limit. A lookup names its robot, and the requests for the directory from the same socket
//! count for that robot too.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{MonotonicTime, RobotId};

/// The cost of one reply. A robot looks itself up about every 20 s. Any process at its IP address can
/// name it, so the rate is low.
const REPLY_COST: Duration = Duration::from_secs(5);

/// A burst of 100 replies covers the largest directory.
const BURST_CAPACITY: Duration = REPLY_COST.saturating_mul(100);
/// How long a full budget is kept, and the interval between two searches for older ones.
const RETENTION_DURATION: Duration = Duration::from_mins(10);

/// Each map has at most one entry for each robot with a session that has recently sent a request.
#[derive(Debug, Default)]
pub(crate) struct DiscoveryBudgets {
    budgets: HashMap<RobotId, (SocketAddr, TokenBucket)>,
    robots: HashMap<SocketAddr, RobotId>,
    next_sweep_time: MonotonicTime,
}

impl DiscoveryBudgets {
    /// Records that `robot` sends its discovery requests from `address`.
    pub(crate) fn set_address(&mut self, now: MonotonicTime, robot: &RobotId, address: SocketAddr) {
        self.evict_unused_budgets(now);
        let (held_address, _) = self
            .budgets
            .entry(robot.clone())
            .or_insert((address, TokenBucket::default()));
        let previous_address = std::mem::replace(held_address, address);
        if self.robots.get(&previous_address) == Some(robot) {
            self.robots.remove(&previous_address);
        }
        self.robots.insert(address, robot.clone());
    }

    /// Charges `count` replies to the robot at `address`, and returns whether there is one within its limit.
    pub(crate) fn try_charge_replies(
        &mut self,
        now: MonotonicTime,
        address: SocketAddr,
        count: u32,
    ) -> bool {
        let robot = self.robots.get(&address);
        robot
            .and_then(|robot| self.budgets.get_mut(robot))
            .is_some_and(|(_, budget)| {
                budget.try_charge_cost(now, REPLY_COST * count, BURST_CAPACITY)
            })
    }

    /// A full budget equals a new one, so its eviction lifts no limit.
    fn evict_unused_budgets(&mut self, now: MonotonicTime) {
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + RETENTION_DURATION;
        self.budgets.retain(|_, (_, budget)| {
            now < budget.get_ready_time(Duration::ZERO) + RETENTION_DURATION
        });
        self.robots
            .retain(|_, robot| self.budgets.contains_key(robot));
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::create_robot_id;

    use super::*;

    #[test]
    fn departed_robots_are_evicted_and_an_exhausted_budget_is_kept() {
        let (mut budgets, mut reply_count) = (DiscoveryBudgets::default(), 0);
        for minute in 0..=1000 {
            let now = MonotonicTime::ZERO + Duration::from_mins(10 + u64::from(minute));
            let mut send_lookup = |index: u16| {
                let address = SocketAddr::from(([192, 0, 2, 1], index));
                budgets.set_address(now, &create_robot_id(index.into()), address);
                budgets.try_charge_replies(now, address, 1)
            };
            assert!(send_lookup(minute + 1));
            reply_count += (0..200).filter(|_| send_lookup(0)).count();
            assert!(budgets.budgets.len().max(budgets.robots.len()) <= 22);
        }
        assert_eq!(reply_count, 100 + 12 * 1000);
    }
}
