//! Checks of a parsed scenario, made before any process starts.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use qlease_core::RobotId;
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_robot::GATEWAY_COUNT_MAX;

use super::{Burst, Fault, FaultKind, GatewaySelector, RobotSelector, Scenario};

/// One day. The mode series counts 10 ms ticks in 32 bits, which is enough for 248 days.
const DURATION_MAX_S: f64 = 86_400.0;
/// Four times the design size. Every shard keeps about 40 bytes for each robot of the whole fleet.
const ROBOT_COUNT_MAX: f64 = 4e6;
/// Bounds the decision plan, which every shard holds in memory.
const DECISION_COUNT_MAX: f64 = 1e7;

/// In robot-seconds. The trajectories then take 1 GB.
const MOTION_DURATION_MAX_S: f64 = 5e6;

/// An invalid scenario value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {reason}")]
pub struct ScenarioError {
    key: String,
    reason: String,
}

type Check = Result<(), ScenarioError>;

impl ScenarioError {
    /// Creates an error about the value of `key`.
    pub fn new(key: impl ToString, reason: impl ToString) -> Self {
        Self {
            key: key.to_string(),
            reason: reason.to_string(),
        }
    }

    fn add_prefix(self, list: &str, index: usize) -> Self {
        Self {
            key: format!("{list}[{index}].{}", self.key),
            ..self
        }
    }
}

impl Scenario {
    /// Checks ranges and references. Faults of an extension's kinds are checked by the extension.
    pub fn validate(&self) -> Check {
        let Self {
            neighbours,
            fleet,
            clocks,
            ..
        } = self;
        check_range("duration_s", self.duration_s, 0.1..=DURATION_MAX_S)?;
        check_range("neighbours.mean_count", neighbours.mean_count, 0.0..=100.0)?;
        check_range(
            "neighbours.mean_contact_s",
            neighbours.mean_contact_s,
            0.1..=DURATION_MAX_S,
        )?;
        check_range("neighbours.notice_s", neighbours.notice_s, 0.0..=60.0)?;
        check_range(
            "neighbours.distant_percent",
            neighbours.distant_percent,
            0.0..=90.0,
        )?;
        check_range("fleet.boot_spread_s", fleet.boot_spread_s, 0.0..=600.0)?;
        check_range(
            "neighbours.pool_size",
            neighbours.pool_size,
            2.0..=ROBOT_COUNT_MAX,
        )?;
        check_range(
            "fleet.gateways_per_robot",
            fleet.gateways_per_robot,
            1.0..=GATEWAY_COUNT_MAX as f64,
        )?;
        check_range("fleet.iteration_ms", fleet.iteration_ms, 0.0..=10.0)?;
        check_range("fleet.warm_up_s", fleet.warm_up_s, 0.0..=600.0)?;
        check_range("fleet.zones_per_robot", fleet.zones_per_robot, 1.0..=64.0)?;
        check_range(
            "fleet.zone_dwell_s",
            fleet.zone_dwell_s,
            0.1..=DURATION_MAX_S,
        )?;
        check_range(
            "cluster.replica_count",
            self.cluster.replica_count,
            1.0..=255.0,
        )?;
        check_range(
            "cluster.gateways_per_site",
            self.cluster.gateways_per_site,
            1.0..=8.0,
        )?;
        for (key, [low, high], limit) in [
            ("clocks.robot_offset_ms", clocks.robot_offset_ms, 1e10),
            ("clocks.robot_rate_ppm", clocks.robot_rate_ppm, 1e5),
        ] {
            check_range(key, low, -limit..=limit)?;
            check_range(key, high, low..=limit)?;
        }
        self.timing
            .validate()
            .map_err(|error| ScenarioError::new("timing", error))?;
        self.robot
            .validate()
            .map_err(|error| ScenarioError::new("robot", error))?;
        self.validate_sites()?;
        self.validate_decisions()?;
        self.validate_motion()?;
        check_each("clocks.groups", &clocks.groups, |group| {
            self.validate_robot_selector(&group.robots)
        })?;
        check_each("faults", &self.faults, |fault| self.validate_fault(fault))?;
        check_unique(
            "windows",
            self.windows.iter().map(|window| window.name.as_str()),
        )?;
        check_each("windows", &self.windows, |window| {
            check_range("from_s", window.from_s, 0.0..=self.duration_s)?;
            check_range("to_s", window.to_s, window.from_s..=self.duration_s)
        })
    }

    /// Checks that `selector` names a site of the scenario and selects at least one robot.
    pub fn validate_robot_selector(&self, selector: &RobotSelector) -> Check {
        let sizes = self.list_site_sizes("robots.site", selector.site.as_deref())?;
        let site_size = sizes.into_iter().fold(0.0, f64::max);
        check_range("robots.first", selector.first, 0.0..=site_size - 1.0)?;
        match (selector.count, selector.percent) {
            (Some(_), Some(_)) => Err(ScenarioError::new(
                "robots",
                "expected `count` or `percent`, not both",
            )),
            (Some(count), None) => check_range("robots.count", count, 1.0..=site_size),
            (None, Some(percent)) => check_range("robots.percent", percent, 1e-4..=100.0),
            (None, None) => Ok(()),
        }
    }

    fn validate_sites(&self) -> Check {
        if self.sites.is_empty() {
            return Err(ScenarioError::new("sites", "expected at least one site"));
        }
        check_unique("sites", self.list_site_names())?;
        check_each("sites", &self.sites, |site| {
            RobotId::new(&format!("{}-0000000", site.name)).map_err(|error| {
                ScenarioError::new("name", format!("unusable as a robot ID prefix: {error}"))
            })?;
            check_range("robot_count", site.robot_count, 1.0..=ROBOT_COUNT_MAX)?;
            check_range("zone_count", site.zone_count, 1.0..=ZONE_COUNT_MAX as f64)
        })?;
        let robot_count: f64 = self.list_site_sizes("sites", None)?.iter().sum();
        check_range("total robot_count", robot_count, 1.0..=ROBOT_COUNT_MAX)?;
        let names = self.list_site_names();
        self.network
            .validate_site_names(&names)
            .map_err(|error| ScenarioError::new("network", error))
    }

    fn validate_decisions(&self) -> Check {
        let workload = &self.decisions;
        let rate_max = (DECISION_COUNT_MAX * 60.0 / self.duration_s).min(1e6);
        check_range(
            "decisions.rate_per_minute",
            workload.rate_per_minute,
            0.0..=rate_max,
        )?;
        check_range("decisions.zipf_exponent", workload.zipf_exponent, 0.0..=4.0)?;
        check_range("decisions.target_gap_s", workload.target_gap_s, 0.0..=600.0)?;
        if workload.mix.sum_weights() == 0 {
            return Err(ScenarioError::new(
                "decisions.mix",
                "expected a positive weight",
            ));
        }
        check_each("decisions.bursts", &workload.bursts, |burst: &Burst| {
            let robot_count = self
                .list_site_sizes("site", burst.site.as_deref())?
                .iter()
                .sum();
            check_range("at_s", burst.at_s, 0.0..=self.duration_s)?;
            check_range("duration_s", burst.duration_s, 0.0..=self.duration_s)?;
            check_range("count", burst.count, 0.0..=robot_count)
        })
    }

    fn validate_motion(&self) -> Check {
        let Some(motion) = &self.motion else {
            return Ok(());
        };
        let robot_count: f64 = self.list_site_sizes("sites", None)?.iter().sum();
        let duration_s = self.fleet.boot_spread_s + self.fleet.warm_up_s + self.duration_s + 10.0;
        check_range(
            "robot-seconds of motion",
            robot_count * duration_s,
            0.0..=MOTION_DURATION_MAX_S,
        )?;
        check_range("motion.noise_factor", motion.noise_factor, 0.0..=10.0)?;
        check_range(
            "motion.position_sigma_m",
            motion.get_position_sigma_m(),
            0.0..=10.0,
        )?;
        check_range(
            "motion.detection_sigma_m",
            motion.detection_sigma_m,
            0.0..=10.0,
        )?;
        check_range(
            "motion.stop_interval_s",
            motion.stop_interval_s,
            1.0..=f64::INFINITY,
        )?;
        check_range(
            "motion.proxied_percent",
            motion.proxied_percent,
            0.0..=100.0,
        )?;
        check_range(
            "motion.proxied_rate_hz",
            motion.proxied_rate_hz,
            0.1..=100.0,
        )?;
        check_range(
            "motion.broker_delay_ms",
            motion.broker_delay_ms,
            0.0..=10_000.0,
        )?;
        motion
            .create_settings()
            .validate()
            .map_err(|error| ScenarioError::new("motion", error))
    }

    fn validate_fault(&self, fault: &Fault) -> Check {
        check_range("at_s", fault.at_s, 0.0..=self.duration_s)?;
        check_range(
            "duration_s",
            fault.duration_s.unwrap_or(0.0),
            0.0..=DURATION_MAX_S,
        )?;
        if matches!(fault.kind, FaultKind::EndGrants { .. })
            && (!self.virtual_time || fault.duration_s.is_some())
        {
            let message = "`end_grants` needs `virtual_time`, and has no `duration_s`";
            return Err(ScenarioError::new("kind", message));
        }
        if let Some(selector) = fault.get_robot_selector() {
            return self.validate_robot_selector(selector);
        }
        if let FaultKind::Impostor { robots, .. } = &fault.kind {
            self.motion.as_ref().ok_or(ScenarioError::new(
                "kind",
                "an impostor needs a `motion` table",
            ))?;
            return self.validate_robot_selector(robots);
        }
        if let FaultKind::CrowdRobots { robots, mean_count } = &fault.kind {
            if self.motion.is_some() {
                return Err(ScenarioError::new(
                    "kind",
                    "a crowd has no positions, so it excludes `motion`",
                ));
            }
            check_range("mean_count", *mean_count, 0.0..=100.0)?;
            return self.validate_robot_selector(robots);
        }
        if let FaultKind::LimitGateways {
            gateway,
            cpu_us_per_robot_s,
        } = &fault.kind
        {
            if !self.virtual_time {
                return Err(ScenarioError::new(
                    "kind",
                    "`limit_gateways` needs virtual_time = true",
                ));
            }
            check_range("cpu_us_per_robot_s", *cpu_us_per_robot_s, 1.0..=1e6)?;
            return self.validate_gateway_selector(gateway);
        }
        if let FaultKind::LimitRadio {
            site,
            capacity_percent,
        } = &fault.kind
        {
            self.list_site_sizes("site", site.as_deref())?;
            let names = site
                .as_deref()
                .map_or_else(|| self.list_site_names(), |name| vec![name]);
            if names
                .iter()
                .all(|name| self.network.get_radio(name).is_none())
            {
                return Err(ScenarioError::new(
                    "kind",
                    "the network has no radio to limit",
                ));
            }
            return check_range("capacity_percent", *capacity_percent, 0.1..=100.0);
        }
        let (FaultKind::Kill { replicas, gateways } | FaultKind::Pause { replicas, gateways }) =
            &fault.kind
        else {
            return Ok(());
        };
        if replicas.is_empty() && gateways.is_empty() {
            return Err(ScenarioError::new(
                "replicas",
                "expected at least one replica or gateway",
            ));
        }
        for &replica in replicas {
            check_range(
                "replicas",
                replica,
                0.0..=f64::from(self.cluster.replica_count - 1),
            )?;
        }
        gateways
            .iter()
            .try_for_each(|gateway| self.validate_gateway_selector(gateway))
    }

    /// Checks that `gateway` selects at least one gateway.
    pub fn validate_gateway_selector(&self, gateway: &GatewaySelector) -> Check {
        self.list_site_sizes("gateways.site", gateway.site.as_deref())?;
        let last_index = f64::from(self.cluster.gateways_per_site - 1);
        check_range(
            "gateways.index",
            gateway.index.unwrap_or(0) as f64,
            0.0..=last_index,
        )
    }

    /// Returns the robot count of the site `name`, or of every site if `name` is `None`.
    fn list_site_sizes(&self, key: &str, name: Option<&str>) -> Result<Vec<f64>, ScenarioError> {
        if let Some(name) = name.filter(|name| self.find_site(name).is_none()) {
            return Err(ScenarioError::new(key, format!("unknown site `{name}`")));
        }
        let sites = self
            .sites
            .iter()
            .filter(|site| name.is_none_or(|name| name == site.name));
        Ok(sites.map(|site| site.robot_count.into()).collect())
    }
}

fn check_range(key: &str, value: impl Into<f64>, range: RangeInclusive<f64>) -> Check {
    let value = value.into();
    if range.contains(&value) {
        return Ok(());
    }
    Err(ScenarioError::new(
        key,
        format!(
            "found {value}, expected {} to {}",
            range.start(),
            range.end()
        ),
    ))
}

fn check_each<T>(list: &str, items: &[T], check_item: impl Fn(&T) -> Check) -> Check {
    let mut items = items.iter().enumerate();
    items.try_for_each(|(index, item)| {
        check_item(item).map_err(|error| error.add_prefix(list, index))
    })
}

fn check_unique<'a>(list: &str, names: impl IntoIterator<Item = &'a str>) -> Check {
    let mut seen = BTreeSet::new();
    match names.into_iter().find(|name| !seen.insert(*name)) {
        Some(name) => Err(ScenarioError::new(list, format!("duplicate name `{name}`"))),
        None => Ok(()),
    }
}
