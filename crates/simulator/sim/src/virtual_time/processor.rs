//! The CPU time of a gateway under the fault `limit_gateways`. The costs are those of a real thread
//! (`journal/gateway-overload.md`).

use std::ops::Range;
use std::time::Duration;

use qlease_gateway::{Outbox, Outcome};

use crate::scenario::{FaultKind, Scenario};
use crate::time::RunTime;

const RECEPTION_COST_US: f64 = 1.2;
/// For a datagram, or the fragments of one reply.
const TRANSMISSION_COST_US: f64 = 5.0;
const LEASE_COST_US: f64 = 9.0;
/// For a datagram that gets no lease.
const REQUEST_COST_US: f64 = 4.0;

#[derive(Default)]
pub(super) struct Processor {
    /// Each period with the share of a core that the gateway has in it.
    limits: Vec<(Range<RunTime>, f64)>,
    busy_until: Option<RunTime>,
}

impl Processor {
    pub(super) fn new(scenario: &Scenario, site: usize, index: usize) -> Self {
        let site = &scenario.sites[site];
        let limits = scenario
            .faults
            .iter()
            .filter_map(|fault| match &fault.kind {
                FaultKind::LimitGateways {
                    gateway,
                    cpu_us_per_robot_s,
                } if gateway.matches_gateway(&site.name, index) => Some((
                    fault.get_period(),
                    cpu_us_per_robot_s * f64::from(site.robot_count) / 1e6,
                )),
                _ => None,
            });
        Self {
            limits: limits.collect(),
            busy_until: None,
        }
    }

    pub(super) fn is_limited(&self, now: RunTime) -> bool {
        self.find_core_share(now).is_some()
    }

    /// Returns when the work that has been charged ends.
    pub(super) fn get_ready_time(&self) -> RunTime {
        self.busy_until.unwrap_or(RunTime::MIN)
    }

    pub(super) fn charge_reception(&mut self, now: RunTime) {
        self.charge_cost(now, RECEPTION_COST_US);
    }

    pub(super) fn charge_requests(&mut self, now: RunTime, outcomes: &[Outcome]) {
        let costs = outcomes.iter().map(|outcome| match outcome {
            Outcome::Shed => 0.0,
            Outcome::Lease | Outcome::Refusal => LEASE_COST_US,
            _ => REQUEST_COST_US,
        });
        self.charge_cost(now, costs.sum());
    }

    pub(super) fn charge_replies(&mut self, now: RunTime, outbox: &Outbox) {
        let message_count = outbox.iter_chunks(u8::MAX.into()).count();
        self.charge_cost(now, TRANSMISSION_COST_US * message_count as f64);
    }

    fn charge_cost(&mut self, now: RunTime, cost_us: f64) {
        let duration = self
            .find_core_share(now)
            .map(|share| Duration::from_secs_f64(cost_us / share / 1e6));
        self.busy_until = Some(self.get_ready_time().max(now) + duration.unwrap_or_default());
    }

    fn find_core_share(&self, now: RunTime) -> Option<f64> {
        let limits = self
            .limits
            .iter()
            .filter(|(period, _)| period.contains(&now));
        limits.map(|(_, share)| *share).reduce(f64::min)
    }
}
