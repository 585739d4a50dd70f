//! Checks and reports a run from the parts that its processes wrote.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use qlease_checker::{Action, Outcome};
use qlease_config::ConfigError;

use super::compute_earliest_acknowledgement;
use super::part::{Part, Role};
use crate::output::{Evidence, FaultRecord, RunOutput};
use crate::report::Report;
use crate::time::{RunClock, RunTime};
use crate::world::World;

/// Merges the parts at `paths`. `clock_error` bounds the difference between any two hosts' clocks.
pub(crate) fn merge_parts(
    world: &World,
    paths: &[PathBuf],
    clock_error: Duration,
) -> Result<Report, ConfigError> {
    let scenario_digest = world.get_scenario().compute_digest();
    let (mut output, mut roles, mut start) = (RunOutput::default(), BTreeSet::new(), None);
    for path in paths {
        let part = Part::read_file(path)?;
        let defect = if part.scenario_digest != scenario_digest {
            Some("part is from another scenario")
        } else if *start.get_or_insert(part.start) != part.start {
            Some("part has another start time than the first part")
        } else if !roles.insert(part.role) {
            Some("part repeats an earlier part")
        } else {
            None
        };
        if let Some(defect) = defect {
            return Err(ConfigError::from_message(path, defect));
        }
        output.merge(part.output);
    }
    if output.robot_count != world.count_robots() {
        output.warnings.push(format!(
            "the parts cover {} of {} robots",
            output.robot_count,
            world.count_robots()
        ));
    }
    if !roles.contains(&Role::Operator) && !world.get_decisions().is_empty() {
        output
            .warnings
            .push("the operator's part is missing, so no decision was checked".into());
    }
    output.history.clock_error_us = clock_error.as_micros() as u64;
    output.faults = world
        .get_scenario()
        .faults
        .iter()
        .map(|fault| FaultRecord::new(world, fault, Evidence::new()))
        .collect();
    let clock = RunClock::new(UNIX_EPOCH + Duration::from_micros(start.unwrap_or_default().0));
    // A stall that did not happen as declared would have excused robots that were eligible.
    let convert_time =
        |time_us: u64| RunTime(time_us.wrapping_sub(start.unwrap_or_default().0) as i64);
    if output.history.decisions.iter().any(|record| {
        let earliest = compute_earliest_acknowledgement(world.get_scenario(), convert_time(record.submitted_at_us));
        record.action == Action::Reinstate
            && matches!(record.outcome, Outcome::Acknowledged { at_us, .. } if convert_time(at_us) < earliest)
    }) {
        output.warnings.push("a reinstatement was acknowledged sooner than the shards assumed, so degraded time can be too low".into());
    }
    Ok(Report::new(world, clock, output))
}
