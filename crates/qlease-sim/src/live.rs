//! A fleet that runs until it is dropped, for trying the product by hand.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::distributed::read_fleet_options;
use crate::error::SimError;
use crate::fleet::{Fleet, PreparedFleet};
use crate::metrics::{Counter, Latency, Periods};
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
    /// Leases accepted.
    pub renewals_per_s: f64,
    /// Peer checks made.
    pub peer_checks_per_s: f64,
    /// The 99th percentile of the renewal latency of admitted robots.
    pub renewal_p99_ms: Milliseconds,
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
    pub async fn wait_for_figures(&self) -> LiveFigures {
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
        let compute_fleet_rate =
            |counter| aggregate.compute_robot_rate(counter) * f64::from(self.robot_count);
        let normal_count = (compute_fleet_rate(Counter::NormalUs) / 1e6).round() as u32;
        LiveFigures {
            normal_count,
            conservative_count: self.robot_count - normal_count,
            renewals_per_s: compute_fleet_rate(Counter::Renewals),
            peer_checks_per_s: compute_fleet_rate(Counter::PeerChecks),
            renewal_p99_ms: Milliseconds(
                aggregate
                    .get_histogram(Latency::Renewal)
                    .get_quantile_ms(0.99),
            ),
        }
    }
}
