//! Everything about a fleet that is a pure function of the scenario: identities, keys, zones,
//! clocks, contacts and planned decisions. Shards on different hosts compute the same world, so
//! they need no coordination beyond a common start time.

mod clock;
mod contacts;
mod eligibility;
mod impostors;
mod motion;
mod plan;
mod random;
mod timescale;

use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use qlease_checker::CheckParameters;
use qlease_core::{Digest, Grant, GrantIndex, GrantTable, RobotId, SiteVersion, ZoneId, ZoneSet};
use qlease_robot::RobotKey;
use rayon::prelude::*;

pub(crate) use clock::RobotClock;
use contacts::ContactModel;
pub(crate) use contacts::{Meeting, MeetingSchedule};
pub use eligibility::Eligibility;
pub use motion::{SIMULATED_MAP_ID, compute_floor_size_m};
pub(crate) use motion::{Trajectories, compute_segment_distance};
pub(crate) use plan::PlannedDecision;
pub(crate) use random::RandomStream;
use random::{RandomField, Stream, ZipfTable};

use crate::scenario::{
    Fault, FaultKind, Neighbours, PairKeys, RobotSelector, Scenario, ScenarioError,
};
use crate::time::{RunClock, RunTime};

/// Three check intervals, so that every robot makes a check after a deadline.
const OBSERVATION_MARGIN: Duration = Duration::from_millis(300);

/// A robot's position in the fleet. Robots are numbered through the scenario's sites in order.
pub type RobotIndex = u32;

/// The robots of one site that a `crowd_robots` fault gathers.
pub(crate) struct Crowd {
    fault_index: u64,
    pub(crate) robots: Range<RobotIndex>,
    pub(crate) period: Range<RunTime>,
    mean_count: f64,
}

/// A validated scenario and what follows from it.
#[derive(Debug)]
pub struct World {
    scenario: Scenario,
    field: RandomField,
    site_robots: Vec<Range<RobotIndex>>,
    site_zone_tables: Vec<ZipfTable>,
    decisions: Vec<PlannedDecision>,
    /// By site, if the scenario has `motion`.
    trajectories: Vec<Trajectories>,
    /// By site.
    initial_tables: Vec<OnceLock<GrantTable>>,
}

impl World {
    /// Validates `scenario` and plans its decisions.
    pub fn new(scenario: Scenario) -> Result<Self, ScenarioError> {
        scenario.validate()?;
        let field = RandomField::new(scenario.seed);
        let mut site_robots: Vec<Range<RobotIndex>> = Vec::new();
        let mut site_zone_tables = Vec::new();
        for site in &scenario.sites {
            let first = site_robots.last().map_or(0, |robots| robots.end);
            site_robots.push(first..first + site.robot_count);
            // The last zone is the spare one, unless it is the only one.
            site_zone_tables.push(ZipfTable::new(usize::from(site.zone_count - 1).max(1), 1.0));
        }
        let mut world = Self {
            initial_tables: vec![OnceLock::new(); site_robots.len()],
            scenario,
            field,
            site_robots,
            site_zone_tables,
            decisions: Vec::new(),
            trajectories: Vec::new(),
        };
        let impostors = world.scenario.faults.iter().flat_map(|fault| {
            let robots = match &fault.kind {
                FaultKind::Impostor { robots, .. } => Some(world.select_robots(robots)),
                _ => None,
            };
            robots
                .into_iter()
                .flatten()
                .map(|robot| (fault.get_period().start, robot))
        });
        world.decisions =
            plan::plan_decisions(&world.scenario, field, &world.site_robots, impostors);
        if let Some(motion) = &world.scenario.motion {
            let start = RunTime::ZERO - world.get_lead_time();
            let period = start..world.get_observation_end(world.get_drain_end());
            let sites = world.site_robots.par_iter().map(|robots| {
                let random = RandomStream::new(field, Stream::Routes, robots.start.into(), 0);
                Trajectories::new(motion, robots.clone(), period.clone(), random)
            });
            world.trajectories = sites.collect();
        }
        Ok(world)
    }

    /// Returns the true positions in `site` of a scenario that has `motion`.
    pub(crate) fn get_trajectories(&self, site: usize) -> &Trajectories {
        &self.trajectories[site]
    }

    /// Creates the source of the sensor errors of `robot` from its boot at `boot_time`.
    pub(crate) fn create_noise_stream(
        &self,
        robot: RobotIndex,
        boot_time: RunTime,
    ) -> RandomStream {
        RandomStream::new(self.field, Stream::Noise, robot.into(), boot_time.0 as u64)
    }

    /// Returns whether `robot` has no agent. Any range of robots has its share, to within one robot.
    pub(crate) fn is_proxied(&self, robot: RobotIndex) -> bool {
        self.scenario.motion.as_ref().is_some_and(|motion| {
            let phase = self.field.sample_fraction(Stream::Proxied, 0, 0);
            let share = motion.proxied_percent / 100.0;
            (phase + f64::from(robot) * share).fract() < share
        })
    }

    pub(crate) fn get_grant_terms(&self, robot: RobotIndex) -> qlease_core::GrantTerms {
        let end = self.find_grant_end(robot);
        qlease_core::GrantTerms::default()
            .with_proxied(self.is_proxied(robot))
            .with_end(end.map(|end| RunClock::new_virtual(end).to_wall_time(end)))
    }

    /// Returns when an `end_grants` fault ends the grant of `robot`.
    pub(crate) fn find_grant_end(&self, robot: RobotIndex) -> Option<RunTime> {
        let faults = self.list_robot_faults(robot);
        let ends = faults.filter(|fault| matches!(fault.kind, FaultKind::EndGrants { .. }));
        ends.map(|fault| fault.get_period().start).min()
    }

    /// Returns the robot of `site` for which [`Self::get_robot_id`] gives `robot_id`.
    pub(crate) fn find_robot(&self, site: usize, robot_id: &RobotId) -> Option<RobotIndex> {
        let suffix = robot_id
            .as_str()
            .strip_prefix(&self.scenario.sites[site].name)?;
        self.get_site_robots(site)
            .nth(suffix.strip_prefix('-')?.parse().ok()?)
    }

    /// Returns the scenario.
    pub fn get_scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// Returns the size of the fleet.
    pub fn count_robots(&self) -> u32 {
        self.site_robots.last().map_or(0, |robots| robots.end)
    }

    /// Returns the robots of the site with index `site`.
    pub fn get_site_robots(&self, site: usize) -> Range<RobotIndex> {
        self.site_robots[site].clone()
    }

    /// Returns the index of the site of `robot`.
    pub fn find_site(&self, robot: RobotIndex) -> usize {
        self.site_robots
            .partition_point(|robots| robots.end <= robot)
    }

    /// Returns the indexes of the sites that have one of `robots`.
    pub(crate) fn find_sites(&self, robots: &Range<RobotIndex>) -> Range<usize> {
        if robots.is_empty() {
            return 0..0;
        }
        self.find_site(robots.start)..self.find_site(robots.end - 1) + 1
    }

    /// Returns the robots that `selector` matches.
    pub fn select_robots(&self, selector: &RobotSelector) -> impl Iterator<Item = RobotIndex> {
        (0..self.site_robots.len()).flat_map(move |site| self.select_site_robots(selector, site))
    }

    /// Returns the ID of `robot`: its site's name and its index within the site.
    pub fn get_robot_id(&self, robot: RobotIndex) -> RobotId {
        let site = self.find_site(robot);
        let (name, first) = (
            &self.scenario.sites[site].name,
            self.site_robots[site].start,
        );
        RobotId::new(&format!("{name}-{:04}", robot - first)).expect("site names are validated")
    }

    /// Derives the key of `robot`. It depends on the robot's ID, not on the size of the fleet.
    pub fn derive_robot_key(&self, robot: RobotIndex) -> RobotKey {
        let identity = (self.scenario.seed, self.get_robot_id(robot));
        RobotKey::from_seed(&Digest::compute("simulated robot key", &identity).0)
    }

    /// Returns the zones in which `robot` works. No planned decision removes one of them.
    pub fn get_working_zones(&self, robot: RobotIndex) -> ZoneSet {
        let draws = 0..self.scenario.fleet.zones_per_robot;
        draws
            .map(|draw| self.sample_working_zone(robot, draw.into()))
            .collect()
    }

    /// Returns the zone to which planned decisions admit robots of `site`, and from which they
    /// remove them.
    pub fn get_spare_zone(&self, site: usize) -> ZoneId {
        ZoneId(self.scenario.sites[site].zone_count - 1)
    }

    /// Returns the zone in which `robot` is at `time`, and when it next moves.
    pub(crate) fn locate_robot(&self, robot: RobotIndex, time: RunTime) -> (ZoneId, RunTime) {
        let dwell_us = RunTime::from_seconds(self.scenario.fleet.zone_dwell_s).0;
        let phase_us =
            (self.field.sample_u64(Stream::ZonePhase, robot.into(), 0) % dwell_us as u64) as i64;
        let stay = (time.0 + phase_us).div_euclid(dwell_us);
        let draw = self
            .field
            .sample_u64(Stream::CurrentZone, robot.into(), stay as u64);
        let zone =
            self.sample_working_zone(robot, draw % u64::from(self.scenario.fleet.zones_per_robot));
        (zone, RunTime((stay + 1) * dwell_us - phase_us))
    }

    /// Returns the meetings of `robot` that end after `from`.
    pub(crate) fn schedule_meetings(&self, robot: RobotIndex, from: RunTime) -> MeetingSchedule {
        let (robots, neighbours) = (
            self.get_site_robots(self.find_site(robot)),
            &self.scenario.neighbours,
        );
        let create_further_model = |index, robots, mean_count| {
            let field = RandomField::new(self.field.sample_u64(Stream::ContactModel, index, 0));
            ContactModel::new(
                field,
                robots,
                &Neighbours {
                    mean_count,
                    ..neighbours.clone()
                },
            )
        };
        let mut models = Vec::from_iter(ContactModel::new(self.field, robots.clone(), neighbours));
        let distant_ratio = neighbours.distant_percent / (100.0 - neighbours.distant_percent);
        if let Some(mut model) =
            create_further_model(0, robots, neighbours.mean_count * distant_ratio)
        {
            model.is_near = false;
            models.push(model);
        }
        for crowd in self.iter_crowds(robot) {
            if let Some(mut model) =
                create_further_model(crowd.fault_index + 1, crowd.robots, crowd.mean_count)
            {
                model.period = crowd.period;
                models.push(model);
            }
        }
        MeetingSchedule::new(models, robot, from)
    }

    /// Returns the crowds that `robot` joins.
    pub(crate) fn iter_crowds(&self, robot: RobotIndex) -> impl Iterator<Item = Crowd> {
        (0..)
            .zip(&self.scenario.faults)
            .filter_map(move |(fault_index, fault)| {
                let FaultKind::CrowdRobots { robots, mean_count } = &fault.kind else {
                    return None;
                };
                let robots = self.select_site_robots(robots, self.find_site(robot));
                robots.contains(&robot).then(|| Crowd {
                    fault_index,
                    robots,
                    period: fault.get_period(),
                    mean_count: *mean_count,
                })
            })
    }

    /// Returns whether `robot` still has the pair key that it stored for `peer` before the run, if
    /// the cache holds `capacity` keys and it has had `meeting_count` meetings since.
    pub(crate) fn has_cached_pair_key(
        &self,
        [robot, peer]: [RobotIndex; 2],
        capacity: usize,
        meeting_count: usize,
    ) -> bool {
        let neighbours = &self.scenario.neighbours;
        let peer_count = self.site_robots[self.find_site(robot)].len() - 1;
        let pool_size = peer_count.min(neighbours.pool_size as usize);
        // Both robots last used the key at the same meeting, so it has the same age for both.
        let age = self.field.sample_fraction(
            Stream::CachedPairKey,
            robot.min(peer).into(),
            robot.max(peer).into(),
        );
        let newer_key_count = (age * pool_size as f64) as usize + meeting_count;
        neighbours.pair_keys == PairKeys::Cached && newer_key_count.min(pool_size - 1) < capacity
    }

    /// Returns the grants of `site` after its robots were enrolled in order, unless they exceed a table.
    /// It stands for the file of a robot that has run before, and the robot verifies it like one.
    pub fn get_initial_table(&self, site: usize) -> &GrantTable {
        self.initial_tables[site].get_or_init(|| {
            let grants = (0..)
                .zip(self.get_site_robots(site))
                .map(|(index, robot)| Grant {
                    robot: self.get_robot_id(robot),
                    index: GrantIndex(index),
                    key_hash: self.derive_robot_key(robot).get_key_hash(),
                    zones: self.get_working_zones(robot),
                    terms: self.get_grant_terms(robot),
                    version: 1,
                });
            GrantTable::from_grants(SiteVersion(0), grants).unwrap_or_default()
        })
    }

    /// Derives the secret that two robots would have stored after an earlier key exchange.
    pub(crate) fn derive_pair_secret(&self, robot: RobotIndex, peer: RobotIndex) -> [u8; 32] {
        let pair = (self.scenario.seed, robot.min(peer), robot.max(peer));
        Digest::compute("simulated pair key", &pair).0
    }

    /// Returns the time from the first boot to the start of measurement.
    pub(crate) fn get_lead_time(&self) -> Duration {
        Duration::from_secs_f64(self.scenario.fleet.boot_spread_s + self.scenario.fleet.warm_up_s)
    }

    pub(crate) fn get_boot_time(&self, robot: RobotIndex) -> RunTime {
        let fleet = &self.scenario.fleet;
        let fraction = self
            .field
            .sample_fraction(Stream::BootTime, robot.into(), 0);
        RunTime::from_seconds(-fleet.warm_up_s - fraction * fleet.boot_spread_s)
    }

    /// Returns the end of measurement.
    pub fn get_end_time(&self) -> RunTime {
        RunTime::from_seconds(self.scenario.duration_s)
    }

    /// Returns when every renewal that was scheduled in the measured time is finished or missing.
    pub fn get_drain_end(&self) -> RunTime {
        self.get_end_time() + self.scenario.timing.get_renewal_interval() + OBSERVATION_MARGIN
    }

    /// Returns until when robots must run to reveal trust that outlasts the revocation bound (P3).
    pub(crate) fn get_observation_end(&self, acknowledged_at: RunTime) -> RunTime {
        acknowledged_at + self.scenario.timing.get_revocation_bound() + OBSERVATION_MARGIN
    }

    /// Returns the built-in robot faults that affect `robot`.
    pub(crate) fn list_robot_faults(&self, robot: RobotIndex) -> impl Iterator<Item = &Fault> {
        self.scenario.faults.iter().filter(move |fault| {
            fault
                .get_robot_selector()
                .is_some_and(|selector| self.is_selected(selector, robot))
        })
    }

    /// Returns the periods in which a fault has switched off or suspended `robot`.
    pub(crate) fn list_outages(&self, robot: RobotIndex) -> impl Iterator<Item = Range<RunTime>> {
        self.list_robot_faults(robot)
            .filter(|fault| {
                matches!(
                    fault.kind,
                    FaultKind::StopRobots { .. } | FaultKind::PauseRobots { .. }
                )
            })
            .map(Fault::get_period)
    }

    /// Returns the planned decisions in order of time.
    pub(crate) fn get_decisions(&self) -> &[PlannedDecision] {
        &self.decisions
    }

    /// Returns the quorum size and timing that the checker holds the run to.
    pub fn get_check_parameters(&self, clock: &RunClock) -> CheckParameters {
        let (timing, replica_count) = (self.scenario.timing, self.scenario.cluster.replica_count);
        CheckParameters {
            quorum_size: usize::from(replica_count) * 2 / 3 + 1,
            lease_duration_us: u64::from(timing.lease_duration_ms) * 1_000,
            revocation_bound_us: u64::from(timing.revocation_bound_ms) * 1_000,
            drift_allowance_us: u64::from(timing.drift_allowance_ms) * 1_000,
            timescale: timescale::find_timescale(&self.scenario, clock),
            ..CheckParameters::default()
        }
    }

    fn sample_working_zone(&self, robot: RobotIndex, draw: u64) -> ZoneId {
        let site = self.find_site(robot);
        let identity = (site as u64) << 32 | u64::from(robot - self.site_robots[site].start);
        let fraction = self
            .field
            .sample_fraction(Stream::AdmittedZones, identity, draw);
        ZoneId(self.site_zone_tables[site].find_rank(fraction) as u16)
    }

    fn is_selected(&self, selector: &RobotSelector, robot: RobotIndex) -> bool {
        self.select_site_robots(selector, self.find_site(robot))
            .contains(&robot)
    }

    fn select_site_robots(&self, selector: &RobotSelector, site: usize) -> Range<RobotIndex> {
        let robots = &self.site_robots[site];
        if selector
            .site
            .as_ref()
            .is_some_and(|name| *name != self.scenario.sites[site].name)
        {
            return 0..0;
        }
        let share = (robots.len() as f64 * selector.percent.unwrap_or(100.0) / 100.0).ceil() as u32;
        let first = robots.start.saturating_add(selector.first);
        first
            ..first
                .saturating_add(selector.count.unwrap_or(share))
                .min(robots.end)
    }
}

#[cfg(test)]
pub(crate) fn parse_world(text: &str) -> std::sync::Arc<World> {
    World::new(text.parse().unwrap()).unwrap().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_pair_keys_obey_the_cache_capacity() {
        let world = parse_world(
            "sites = [{ name = 'a', robot_count = 10001 }]\nneighbours.pool_size = 10000",
        );
        let count_keys = |capacity, meeting_count| {
            (1..=10_000)
                .filter(|&peer| world.has_cached_pair_key([0, peer], capacity, meeting_count))
                .count()
        };
        assert!((900..1100).contains(&count_keys(1000, 0)));
        assert_eq!(count_keys(1000, 1000), 0);
        assert_eq!(count_keys(10_000, 50_000), 10_000);
    }
}
