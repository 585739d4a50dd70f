//! Gives each robot with a session its own rate limit for discovery requests.
//!
//! They come from a second socket and outside the session, so robots behind one NAT address would
//! otherwise share one limit. A lookup names its robot, and the chunk requests from the same socket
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

/// Each map has at most one entry for each robot that has had a session.
#[derive(Debug, Default)]
pub(super) struct DiscoveryBudgets {
    budgets: HashMap<RobotId, (SocketAddr, TokenBucket)>,
    robots: HashMap<SocketAddr, RobotId>,
}

impl DiscoveryBudgets {
    /// Records that `robot` sends its discovery requests from `address`.
    pub(super) fn set_address(&mut self, robot: &RobotId, address: SocketAddr) {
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

    /// Charges one reply to the robot at `address`, and returns whether there is one within its limit.
    pub(super) fn try_charge_reply(&mut self, now: MonotonicTime, address: SocketAddr) -> bool {
        let robot = self.robots.get(&address);
        robot
            .and_then(|robot| self.budgets.get_mut(robot))
            .is_some_and(|(_, budget)| budget.try_charge_cost(now, REPLY_COST, BURST_CAPACITY))
    }
}
