//! The part of a robot compromise outside the robots' hooks: floods and the operator's response.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use qlease_checker::Action;

use super::FaultRun;
use crate::radio::{RadioFlood, RequestFlood};
use crate::scenario::{CompromisedRobots, OperatorResponse, RobotBehaviour};

impl FaultRun<'_> {
    pub(super) async fn compromise_robots(&self, fault: &CompromisedRobots) -> Result<()> {
        let context = self.context;
        let robots: Vec<_> = context.world.select_robots(&fault.robots).collect();
        robots
            .iter()
            .for_each(|&robot| context.eligibility.set_honest_since(robot, None));
        let mut wired_robots = robots.clone();
        wired_robots.retain(|&robot| !RadioFlood::applies_to(&context.world, robot));
        let start_flood = || {
            RequestFlood::start(
                context,
                &wired_robots,
                fault.flood_rate_per_s,
                &self.evidence,
            )
        };
        let flood = fault
            .behaviours
            .contains(&RobotBehaviour::FloodRequests)
            .then(start_flood)
            .transpose()?;
        let response_at =
            context.clock.now() + Duration::from_millis(fault.response_delay_ms.into());
        let responses = robots.iter().map(async |&robot| {
            let action = match fault.response? {
                OperatorResponse::Revoke => Action::Revoke,
                OperatorResponse::RemoveFromZones => Action::RemoveZones {
                    zones: context
                        .world
                        .get_working_zones(robot)
                        .iter()
                        .map(|zone| zone.0)
                        .collect(),
                },
            };
            context
                .clock
                .sleep_until(response_at.min(context.world.get_end_time()))
                .await;
            context.eligibility.set_admitted_since(robot, None);
            self.submit_entry(&context.operator.sign_entry(robot, action, 0))
                .await
        });
        tokio::join!(join_all(responses), async {
            self.wait_for_end().await;
            drop(flood);
            robots.iter().for_each(|&robot| {
                context
                    .eligibility
                    .set_honest_since(robot, Some(context.clock.now()))
            });
        });
        Ok(())
    }
}
