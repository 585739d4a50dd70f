//! The application's latest check, from which the robot core counts limited time.
//!
//! A library client repeats an unchanged check only twice a second, and a first contact limits the speed
//! for much less. So the agent evaluates the check again whenever its own state changes.

use std::collections::BTreeMap;

use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_robot::SurroundingsReason;

use super::contacts::OMITTED_LIFETIME;
use super::limit_causes::find_first_reason;
use crate::protocol::PeerState;
use crate::surroundings::CheckContext;

/// The zone of a check, and why it limits the speed.
pub(super) type CheckResult = (Option<ZoneId>, Option<SurroundingsReason>);

pub(super) enum Check {
    Surroundings {
        zone: String,
        neighbours: Vec<Option<RobotId>>,
    },
    /// A scan or an invalid check, whose result stands until the next.
    Finished(CheckResult),
}

#[derive(Default)]
pub(super) struct LatestCheck(Option<(MonotonicTime, Check)>);

impl Check {
    pub(super) const INVALID: Self = Self::Finished((None, Some(SurroundingsReason::InvalidCheck)));
}

impl LatestCheck {
    pub(super) fn record_check(&mut self, now: MonotonicTime, check: Check) {
        self.0 = Some((now + OMITTED_LIFETIME, check));
    }

    /// Returns the result now. An application that has stopped checking has no zone and no limit.
    pub(super) fn compute_result(
        &self,
        context: &CheckContext,
        peers: &BTreeMap<RobotId, PeerState>,
    ) -> CheckResult {
        match self.0.as_ref().filter(|(expiry, _)| context.now < *expiry) {
            None => (None, None),
            Some((_, Check::Finished(result))) => *result,
            Some((_, Check::Surroundings { zone, neighbours })) => {
                let neighbours =
                    Vec::from_iter(neighbours.iter().map(|id| id.as_ref().map(RobotId::as_str)));
                let Ok(result) = context.check_surroundings(zone, &neighbours, |id| peers.get(id))
                else {
                    return (None, Some(SurroundingsReason::InvalidCheck));
                };
                let robot_ids = result
                    .untrusted
                    .iter()
                    .map(|neighbour| neighbour.robot_id.as_ref());
                (
                    context.zones.find_zone(zone).ok().flatten(),
                    find_first_reason(result.reason, robot_ids),
                )
            }
        }
    }
}
