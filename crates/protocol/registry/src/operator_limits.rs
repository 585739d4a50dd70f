//! The end, the hourly limit and the readable sites of an operator's key (R16).
//!
//! The hourly limit counts robots, whatever kind of entry takes trust from them. It uses block times, so
//! all replicas refuse the same entries, and the audit log records each refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, RobotId, SiteId, WallTime};
use serde::{Deserialize, Serialize};

use crate::limits::{HOURLY_ROBOT_COUNT_MAX, ROLE_SITE_COUNT_MAX};
use crate::site::is_removal;
use crate::validation::check_range;
use crate::{
    Command, EntryError, Operator, Registry, Rejection, RobotAction, RobotChange, RobotRecord,
    Role, SignedDecision, ValidationError,
};

/// How long a robot counts against a key, and a refusal raises an alert.
const LIMIT_WINDOW: Duration = Duration::from_hours(1);

/// What restricts a key beyond its role. The default restricts nothing.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct OperatorLimits {
    /// The first instant at which the key can neither sign nor read.
    pub end: Option<WallTime>,
    /// The most robots from which the key can take trust in any hour.
    pub robots_per_hour: Option<u32>,
    /// The only sites that the key can read.
    pub read_sites: Option<Vec<SiteId>>,
}

/// What a key with an hourly limit has done lately.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HourlyUsage {
    /// When the key last took trust from each robot.
    robots: BTreeMap<RobotId, WallTime>,
    /// The refused entries since the last whole window without one.
    refused_count: u64,
    refused_at: WallTime,
}

/// The limit of one decision's author, while its entries apply.
#[derive(Debug)]
pub(crate) struct HourlyBudget {
    pub(crate) usage: HourlyUsage,
    robot_count_max: usize,
    time: WallTime,
    /// The robots that this decision has enrolled. Nobody has trusted them yet, and an import relies on
    /// the revocation that follows.
    enrolled_ids: BTreeSet<RobotId>,
}

impl OperatorLimits {
    /// Returns whether the key is not restricted.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether the key has ended at `time`.
    pub fn has_ended(&self, time: WallTime) -> bool {
        self.end.is_some_and(|end| end <= time)
    }

    /// Returns whether the key can read the site with `site_id`.
    pub fn can_read_site(&self, site_id: SiteId) -> bool {
        (self.read_sites.as_ref()).is_none_or(|site_ids| site_ids.contains(&site_id))
    }

    pub(crate) fn validate(&self) -> Result<(), ValidationError> {
        let site_count = self.read_sites.as_ref().map_or(0, Vec::len);
        check_range(
            "count of readable sites",
            site_count,
            0,
            ROLE_SITE_COUNT_MAX,
        )?;
        let robot_count = self.robots_per_hour.unwrap_or(1) as usize;
        check_range("robots per hour", robot_count, 1, HOURLY_ROBOT_COUNT_MAX)
    }

    /// An administrator can lift any limit but an end, and each role reads the sites that it changes.
    pub(crate) fn check_role(&self, role: &Role) -> Result<(), EntryError> {
        let is_valid = match role {
            Role::Administrator => self.robots_per_hour.is_none() && self.read_sites.is_none(),
            Role::SiteOperator(site_ids) | Role::Responder(site_ids) => {
                site_ids.iter().all(|site_id| self.can_read_site(*site_id))
            }
            Role::Viewer => self.robots_per_hour.is_none(),
        };
        is_valid.then_some(()).ok_or(EntryError::InvalidLimits)
    }
}

impl Operator {
    /// Returns whether the operator is an administrator without an end.
    pub fn is_permanent_administrator(&self) -> bool {
        self.role == Role::Administrator && self.limits.end.is_none()
    }
}

impl HourlyUsage {
    /// Counts the robots that count against the key at `time`.
    pub(crate) fn count_robots(&self, time: WallTime) -> u32 {
        self.robots
            .values()
            .filter(|other| is_in_window(**other, time))
            .count() as u32
    }

    /// Returns the number of refused entries, or 0 if none is in the window of `time`.
    pub(crate) fn count_refusals(&self, time: WallTime) -> u64 {
        self.refused_count * u64::from(is_in_window(self.refused_at, time))
    }
}

impl HourlyBudget {
    /// Checks that the key may apply `change` to `record`, and returns whether the robot then counts.
    pub(crate) fn check_change(
        &mut self,
        change: &RobotChange,
        record: &RobotRecord,
    ) -> Result<bool, EntryError> {
        let RobotChange { robot_id, action } = change;
        if !action.can_remove_trust()
            || record.enrolment.is_none()
            || self.enrolled_ids.contains(robot_id)
        {
            return Ok(false);
        }
        let mut result = record.clone();
        result.apply_action(action, Default::default(), || false);
        let (previous, current) = (record.enrolment.as_ref(), result.enrolment.as_ref());
        let ends_earlier = previous.zip(current).is_some_and(|(previous, current)| {
            let kept_zones = previous
                .zones
                .iter()
                .filter(|zone| current.zones.contains(*zone));
            current
                .terms
                .ends_before(&previous.terms, &kept_zones.collect())
        });
        // A revocation of a revoked robot counts, because it outlasts the lifting of the first.
        let takes_trust = action.is_revocation()
            || record.get_site_id() != result.get_site_id()
            || previous.zip(current).is_some_and(|(previous, current)| {
                is_removal(
                    &previous.create_grant(robot_id),
                    Some(&current.create_grant(robot_id)),
                )
            });
        let has_room = self.usage.robots.len() < self.robot_count_max
            || self.usage.robots.contains_key(robot_id);
        match (ends_earlier, takes_trust) {
            // Ends that are set over many hours could all name one instant.
            (true, _) => Err(self.record_refusal(EntryError::NeedsUnlimitedKey)),
            (_, true) if !has_room => {
                let robots_per_hour = self.robot_count_max as u32;
                Err(self.record_refusal(EntryError::HourlyLimit { robots_per_hour }))
            }
            _ => Ok(takes_trust),
        }
    }

    /// Records an applied `change`. `is_counted` is the result of [`Self::check_change`].
    pub(crate) fn record_change(&mut self, change: &RobotChange, is_counted: bool) {
        if is_counted {
            self.usage.robots.insert(change.robot_id.clone(), self.time);
        } else if matches!(change.action, RobotAction::Enrol { .. }) {
            self.enrolled_ids.insert(change.robot_id.clone());
        }
    }

    /// Counts a refused entry, and returns its `error`.
    pub(crate) fn record_refusal(&mut self, error: EntryError) -> EntryError {
        self.usage.refused_count = self.usage.count_refusals(self.time) + 1;
        self.usage.refused_at = self.time;
        error
    }
}

impl Command {
    /// Returns whether a site's operator can slow robots with it that no entry names.
    pub(crate) fn can_slow_whole_site(&self) -> bool {
        matches!(
            self,
            Self::SetGateways { .. } | Self::ReplaceGateways { .. }
        )
    }
}

impl Registry {
    /// Returns the operator whose key has `fingerprint`, unless it is removed or has ended at `time`.
    pub fn require_current_operator(
        &self,
        fingerprint: &Digest,
        time: WallTime,
    ) -> Result<&Operator, Rejection> {
        let operator = self.require_operator(fingerprint)?;
        match operator.limits.has_ended(time) {
            true => Err(Rejection::OperatorEnded(operator.name.clone())),
            false => Ok(operator),
        }
    }

    /// Checks that no signer of `signed` has ended at `time`.
    pub fn check_signer_ends(
        &self,
        signed: &SignedDecision,
        time: WallTime,
    ) -> Result<(), Rejection> {
        let mut signers =
            (signed.approvals.iter()).filter_map(|approval| self.find_operator(&approval.signer));
        match signers.find(|signer| signer.limits.has_ended(time)) {
            Some(signer) => Err(Rejection::OperatorEnded(signer.name.clone())),
            None => Ok(()),
        }
    }

    /// Takes the usage of `author` for a decision at `time`, if that key has an hourly limit.
    pub(crate) fn take_hourly_budget(
        &mut self,
        author: &Digest,
        time: WallTime,
    ) -> Option<HourlyBudget> {
        let robot_count_max = self.find_operator(author)?.limits.robots_per_hour? as usize;
        let mut usage = self.hourly_usage.remove(author).unwrap_or_default();
        usage.robots.retain(|_, other| is_in_window(*other, time));
        Some(HourlyBudget {
            usage,
            robot_count_max,
            time,
            enrolled_ids: BTreeSet::new(),
        })
    }
}

/// A time in the far future is from clocks that have since been corrected (R13), and must not block the key.
fn is_in_window(other: WallTime, time: WallTime) -> bool {
    time < other + LIMIT_WINDOW && other < time + LIMIT_WINDOW
}
