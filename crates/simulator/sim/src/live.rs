//! A fleet that runs until it is dropped, for trying the product by hand.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::distributed::read_fleet_options;
use crate::error::SimError;
use crate::fleet::{Fleet, PreparedFleet};
use crate::metrics::{Aggregate, Counter, Latency, Periods};
use crate::report::Milliseconds;
use crate::time::{RunClock, RunTime};
use crate::world::{Eligibility, World};

/// Workers publish their measurements within this time after each whole second.
const PUBLISH_DELAY: Duration = Duration::from_millis(200);

/// The fleet during the last second.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct LiveFigures {
    /// Robots in normal mode.
    pub normal_count: u32,
    /// Robots in conservative mode, revoked ones included.
    pub conservative_count: u32,
    /// Robots in normal mode that an untrusted neighbour has slowed for over 1 s.
    pub slowed_by_neighbour_count: u32,
    /// Leases accepted.
    pub renewals_per_s: f64,
    /// Peer checks made.
    pub peer_checks_per_s: f64,
    /// The 99th percentile of the renewal latency of admitted robots, or `None` without a sample.
    pub renewal_p99_ms: Option<Milliseconds>,
}

/// The robots of a scenario, without its duration and its decisions.
pub struct LiveFleet {
    fleet: Fleet,
    clock: RunClock,
    robot_count: u32,
}

impl LiveFleet {
    /// Boots the enrolled robots of `world` against the cluster of an operator's `config_file`.
    pub fn start(world: Arc<World>, config_file: &Path) -> Result<Self, SimError> {
        let mut options = read_fleet_options(&world, config_file)?;
        options.periods.windows[Periods::WHOLE_RUN].end = RunTime::MAX;
        options.infers_admission = true;
        let fleet = PreparedFleet::new(world.clone(), options)?;
        let clock = RunClock::new(SystemTime::now() + world.get_lead_time());
        Ok(Self {
            robot_count: world.count_robots(),
            fleet: fleet.start_workers(clock, Eligibility::new(world).into(), |_| None)?,
            clock,
        })
    }

    /// Waits for the next second's figures. The first come one second after the warm-up.
    /// Returns `None` if no worker published measurements in time.
    pub async fn wait_for_figures(&self) -> Option<LiveFigures> {
        let elapsed_s = (self.clock.now() - PUBLISH_DELAY)
            .duration_since(RunTime::ZERO)
            .as_secs();
        self.clock
            .sleep_until(RunTime::ZERO + Duration::from_secs(elapsed_s + 1) + PUBLISH_DELAY)
            .await;
        let aggregate = self
            .fleet
            .take_measurements()
            .sum_sites(None, Periods::WHOLE_RUN);
        LiveFigures::from_aggregate(&aggregate, self.robot_count)
    }
}

impl LiveFigures {
    fn from_aggregate(aggregate: &Aggregate, robot_count: u32) -> Option<Self> {
        if aggregate.get_count(Counter::RunningUs) == 0 {
            return None;
        }
        let latencies = aggregate.get_histogram(Latency::Renewal);
        let compute_fleet_rate =
            |counter| aggregate.compute_robot_rate(counter) * f64::from(robot_count);
        let count_robots = |counter| (compute_fleet_rate(counter) / 1e6).round() as u32;
        let normal_count = count_robots(Counter::NormalUs);
        Some(Self {
            normal_count,
            conservative_count: robot_count - normal_count,
            slowed_by_neighbour_count: count_robots(Counter::SlowedByNeighbourUs),
            renewals_per_s: compute_fleet_rate(Counter::Renewals),
            peer_checks_per_s: compute_fleet_rate(Counter::PeerChecks),
            renewal_p99_ms: (latencies.count_samples() > 0)
                .then(|| Milliseconds(latencies.get_quantile_ms(0.99))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::metrics::Recorder;

    #[test]
    fn figures_without_samples_are_absent_instead_of_zero() {
        let mut recorder = Recorder::new(Periods::new(&Scenario::default()), 0..1);
        recorder.set_time(RunTime::ZERO);
        recorder.add_count(0, Counter::RunningUs, 1000);
        let mut take_figures = || {
            LiveFigures::from_aggregate(
                &recorder
                    .take_measurements()
                    .sum_sites(None, Periods::WHOLE_RUN),
                3,
            )
        };
        let figures = take_figures().unwrap();
        assert_eq!(figures.conservative_count, 3);
        assert!(figures.renewal_p99_ms.is_none());
        assert!(take_figures().is_none());
    }
}
