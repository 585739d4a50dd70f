//! The time that a scenario gives all of its replicas.

use qlease_checker::Timescale;
use serde::Deserialize;

use crate::Scenario;
use crate::scenario::{Fault, FaultKind};
use crate::time::{RunClock, RunTime};

/// The time daemon of a cell changes the rate by less.
const RATE_PPM_MAX: u32 = 500;

/// The keys of a `replica_clock` fault of `qlease-chaos` whose start and replicas are fixed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommonClock {
    replicas: Vec<u8>,
    #[serde(default)]
    step_ms: u32,
    #[serde(default)]
    rate_ppm: i32,
}

/// Returns the first lasting error that all replicas share. Any other counts against the system.
pub(super) fn find_timescale(scenario: &Scenario, clock: &RunClock) -> Timescale {
    let parse_fault = |fault: &Fault| {
        let FaultKind::Extension(table) = &fault.kind else {
            return None;
        };
        if fault.name != "replica_clock" || fault.duration_s.is_some() {
            return None;
        }
        let common: CommonClock = table.clone().try_into().ok()?;
        let mut replicas = 0..scenario.cluster.replica_count;
        let is_shared = replicas.all(|replica| common.replicas.contains(&replica));
        (is_shared && common.rate_ppm.unsigned_abs() <= RATE_PPM_MAX).then(|| Timescale {
            start_us: clock.to_wall_time(RunTime::from_seconds(fault.at_s)).0,
            step_us: u64::from(common.step_ms) * 1000,
            rate_ppm: common.rate_ppm,
        })
    };
    let timescales = scenario.faults.iter().filter_map(parse_fault);
    timescales
        .min_by_key(|timescale| timescale.start_us)
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_error_of_all_replicas_is_a_timescale() {
        let find_step_us = |keys: &str| {
            let text = format!("faults = [{{ at_s = 1, kind = 'replica_clock', {keys} }}]");
            find_timescale(
                &toml::from_str(&text).unwrap(),
                &RunClock::new_virtual(RunTime::ZERO),
            )
            .step_us
        };
        let all_replicas = "replicas = [0, 1, 2, 3, 4, 5, 6]";
        assert_eq!(
            find_step_us(&format!("{all_replicas}, step_ms = 6000")),
            6_000_000
        );
        assert_eq!(
            find_step_us("replicas = [0, 1, 2, 3, 4, 5, 5], step_ms = 6000"),
            0
        );
        for keys in [
            "step_ms = -6000",
            "step_ms = 6000, duration_s = 2",
            "step_ms = 6000, rate_ppm = 501",
            "step_ms = 6000, after_acknowledgements = 1",
        ] {
            assert_eq!(
                find_step_us(&format!("{all_replicas}, {keys}")),
                0,
                "{keys}"
            );
        }
    }
}
