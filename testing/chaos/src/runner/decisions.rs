//! Decision traffic beyond the simulator's workload.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qlease_checker::{Action, Outcome};
use qlease_core::RobotId;
use qlease_registry::{Command, RobotAction, RobotChange};
use qlease_sim::scenario::RobotSelector;
use qlease_sim::{RobotIndex, SignedEntry};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::FaultRun;

/// Long enough for a decision to outlast a restart of all replicas.
pub(super) const DECISION_TIMEOUT: Duration = Duration::from_secs(20);

/// Below the receipt delay, so an attempt with this timeout has an unknown outcome.
const SHORT_TIMEOUT: Duration = Duration::from_millis(30);

/// Conflicting decisions start within this time, so they fall into the same or adjacent blocks.
const CONFLICT_SPREAD: Duration = Duration::from_millis(200);

/// Decisions of `fill_history` in flight.
const CONCURRENT_DECISION_COUNT: usize = 1000;

impl FaultRun<'_> {
    /// Until the fault ends, submits rounds of conflicting decisions on each selected robot.
    pub(super) async fn submit_conflicts(&self, robots: &RobotSelector) {
        join_all(
            self.context
                .world
                .select_robots(robots)
                .map(|robot| self.submit_robot_conflicts(robot)),
        )
        .await;
    }

    /// Adds decisions that affect no robot of the fleet.
    pub(super) async fn fill_history(&self, decision_count: u32) {
        let client = &self
            .context
            .operator
            .get_client()
            .with_timeout(DECISION_TIMEOUT);
        let submit_decision = |index| async move {
            let robot_id = RobotId::new(&format!("history:{}:{index}", self.fault_index))
                .expect("the ID has valid characters");
            let command = Command::ChangeRobots(vec![RobotChange {
                robot_id,
                action: RobotAction::Block,
            }]);
            self.evidence.add_count(
                "acknowledged_decisions",
                client
                    .submit_command(command, "history")
                    .await
                    .is_ok()
                    .into(),
            );
        };
        let indexes = stream::iter(0..decision_count).take_until(self.wait_for_end());
        indexes
            .for_each_concurrent(CONCURRENT_DECISION_COUNT, submit_decision)
            .await;
    }

    /// Submits `entry`, records it in the history, and returns the robot's version if it applied.
    pub(super) async fn submit_entry(&self, entry: &SignedEntry) -> Option<u64> {
        let outcome = self
            .context
            .operator
            .submit_entry(self.context.clock, entry, DECISION_TIMEOUT)
            .await;
        let (key, version) = match outcome {
            Outcome::Acknowledged { version, .. } => ("acknowledged_decisions", Some(version)),
            Outcome::Rejected => ("rejected_decisions", None),
            Outcome::Unknown => ("unknown_outcomes", None),
        };
        self.evidence.add_count(key, 1);
        version
    }

    /// A round races up to three new entries, a duplicate of an earlier one, and retries of each.
    async fn submit_robot_conflicts(&self, robot: RobotIndex) {
        let (world, operator, clock) = (
            &self.context.world,
            &self.context.operator,
            self.context.clock,
        );
        let mut random = StdRng::seed_from_u64(world.get_scenario().seed ^ u64::from(robot) << 32);
        let zones: Vec<_> = world
            .get_working_zones(robot)
            .iter()
            .map(|zone| zone.0)
            .collect();
        let (site, site_count) = (
            world.find_site(robot) as u32,
            world.get_scenario().sites.len() as u32,
        );
        let actions = [
            Action::Revoke,
            Action::Reinstate,
            Action::RemoveZones {
                zones: zones.clone(),
            },
            Action::Admit {
                zones: zones.clone(),
            },
            Action::Move {
                site: (site + 1) % site_count,
                zones: Vec::new(),
            },
            Action::Move { site, zones },
        ];
        // Unlike its admission, the robot's honesty is not reset by the planned workload.
        self.context.eligibility.set_honest_since(robot, None);
        let (mut version, mut submitted) = (1, Vec::new());
        while clock.now() < self.scheduled_end.min(world.get_end_time()) {
            let mut entries = Vec::from_iter(submitted.choose(&mut random).cloned());
            let entry_count = random.random_range(1..=3);
            entries.extend(
                actions
                    .sample(&mut random, entry_count)
                    .map(|action| operator.sign_entry(robot, action.clone(), version)),
            );
            let submissions = entries.iter().map(|entry| {
                let (delay, is_retried) =
                    (CONFLICT_SPREAD.mul_f64(random.random()), random.random());
                async move {
                    tokio::time::sleep(delay).await;
                    if is_retried {
                        operator.submit_entry(clock, entry, SHORT_TIMEOUT).await;
                    }
                    self.submit_entry(entry).await
                }
            });
            version = join_all(submissions)
                .await
                .into_iter()
                .flatten()
                .fold(version, Ord::max);
            submitted.extend(entries);
        }
    }
}
