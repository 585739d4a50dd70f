//! Finds the lasting cause of a speed limit in the results of `check_surroundings`, for status reports.
//!
//! Library clients evaluate their checks themselves, and repeat them to the agent twice a second.
//! Causes expire like sensed contacts, so one client's call does not hide the limit of another.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{MonotonicTime, RobotId};
use qlease_robot::SurroundingsReason;

use super::contacts::{IDLE_LIFETIME, OMITTED_LIFETIME};
use crate::protocol::{LimitReason, SENSED_ROBOT_COUNT_MAX, Surroundings};

/// Every first contact limits the speed briefly. A cause counts once checks have shown it this long.
const REPORTED_DURATION_MIN: Duration = Duration::from_secs(1);

/// A reason, with the neighbour that it concerns.
type Cause = (SurroundingsReason, Option<RobotId>);

struct Observation {
    start_time: MonotonicTime,
    is_lasting: bool,
    expiry: MonotonicTime,
}

#[derive(Default)]
pub(super) struct LimitCauses(BTreeMap<Cause, Observation>);

impl LimitCauses {
    /// Records the result of one check. An application applies the limit if there is none.
    pub(super) fn record_check(&mut self, now: MonotonicTime, result: Option<&Surroundings>) {
        match result {
            Some(result) => {
                let robot_ids = result
                    .untrusted
                    .iter()
                    .map(|neighbour| neighbour.robot_id.as_ref());
                self.record_result(now, result.reason, robot_ids);
            }
            None => {
                self.record_untrusted(now, std::iter::empty());
                self.record_cause(now, (SurroundingsReason::InvalidCheck, None));
            }
        }
    }

    /// Records a valid check with its `reason` and its untrusted neighbours `robot_ids`.
    pub(super) fn record_result<'a>(
        &mut self,
        now: MonotonicTime,
        reason: Option<LimitReason>,
        robot_ids: impl Iterator<Item = Option<&'a RobotId>>,
    ) {
        self.record_untrusted(now, robot_ids.filter(|_| reason.is_none()));
        if let Some(reason) = reason.and_then(convert_reason) {
            self.record_cause(now, (reason, None));
        }
    }

    /// Records a check with the untrusted neighbours `robot_ids`. `None` is an unidentified one.
    pub(super) fn record_untrusted<'a>(
        &mut self,
        now: MonotonicTime,
        robot_ids: impl Iterator<Item = Option<&'a RobotId>>,
    ) {
        // An empty tree keeps its node, which every check would read.
        if !self.0.is_empty() {
            self.0.retain(|_, observation| {
                observation.expiry = observation.expiry.min(now + OMITTED_LIFETIME);
                now < observation.expiry
            });
        }
        for robot_id in robot_ids {
            self.record_cause(now, (get_neighbour_reason(robot_id), robot_id.cloned()));
        }
    }

    /// Returns the first lasting reason, in the order of their declaration.
    pub(super) fn get_reason(&self, now: MonotonicTime) -> Option<SurroundingsReason> {
        self.0.iter().find_map(|((reason, _), observation)| {
            (observation.is_lasting && now < observation.expiry).then_some(*reason)
        })
    }

    fn record_cause(&mut self, now: MonotonicTime, cause: Cause) {
        let start_time = match self.0.get(&cause) {
            Some(observation) => observation.start_time,
            None if cause.1.is_some() && self.0.len() >= SENSED_ROBOT_COUNT_MAX => return,
            None => now,
        };
        let observation = Observation {
            start_time,
            is_lasting: now >= start_time + REPORTED_DURATION_MIN,
            expiry: now + IDLE_LIFETIME,
        };
        self.0.insert(cause, observation);
    }
}

/// Returns the first cause of a check with `reason` and the untrusted neighbours `robot_ids`.
pub(super) fn find_first_reason<'a>(
    reason: Option<LimitReason>,
    robot_ids: impl Iterator<Item = Option<&'a RobotId>>,
) -> Option<SurroundingsReason> {
    reason.map_or_else(|| robot_ids.map(get_neighbour_reason).min(), convert_reason)
}

fn convert_reason(reason: LimitReason) -> Option<SurroundingsReason> {
    Some(match reason {
        // Without a lease every neighbour is untrusted, and the robot core reports the reason.
        LimitReason::Motion(_) => return None,
        LimitReason::StaleScan => SurroundingsReason::InvalidCheck,
        LimitReason::ZoneNotAdmitted | LimitReason::OutsideZones => {
            SurroundingsReason::ZoneNotAdmitted
        }
        LimitReason::ZoneNamesUnavailable | LimitReason::MapUnavailable => {
            SurroundingsReason::ZoneNamesUnavailable
        }
    })
}

fn get_neighbour_reason(robot_id: Option<&RobotId>) -> SurroundingsReason {
    robot_id.map_or(SurroundingsReason::UnidentifiedNeighbour, |_| {
        SurroundingsReason::UntrustedNeighbour
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Checks every 100 ms for 10 s, and returns the indexes of the checks after which a reason counts.
    fn list_reported_checks(get_untrusted_id: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let mut causes = LimitCauses::default();
        Vec::from_iter((0..100).filter(|&index| {
            let now = MonotonicTime::from_millis(100 * index);
            let untrusted = get_untrusted_id(index)
                .map(|id| json!({"robot_id": format!("amr-{id}"), "reason": "no_key_proof"}));
            let result = json!({"untrusted": Vec::from_iter(untrusted), "valid_until_us": 0});
            causes.record_check(now, Some(&serde_json::from_value(result).unwrap()));
            causes.get_reason(now).is_some()
        }))
    }

    #[test]
    fn series_of_first_contacts_is_not_reported() {
        assert!(list_reported_checks(Some).is_empty());
    }

    #[test]
    fn lasting_cause_is_reported_between_the_unlimited_checks_of_another_client() {
        let indexes = list_reported_checks(|index| (index <= 50 && index % 5 == 0).then_some(1));
        assert_eq!(indexes, Vec::from_iter(10..71));
    }
}
