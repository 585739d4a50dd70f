//! Bounds the permanent records that site operators can add to the state, which replicas hold in
//! memory. Each site and each operator has a limit of its own, so none can use up another's.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, SiteId};

use crate::block::PendingChanges;
use crate::limits::{
    OPERATOR_BLOCKED_ID_COUNT_MAX, RETIRED_KEY_COUNT_MAX, SITE_RETIRED_KEY_COUNT_MAX,
    UNENROLLED_ID_COUNT_MAX,
};
use crate::robot_change::EntryContext;
use crate::{EntryError, Registry, RobotAction, RobotRecord, RobotStatus, Role, RulesVersion};

/// What a growth limit counts. Entries of administrators are neither counted nor limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LimitScope {
    /// The keys that rotation and retirement have retired in a site.
    Site(SiteId),
    /// The unenrolled IDs that the operator with this key fingerprint has blocked.
    Operator(Digest),
}

impl LimitScope {
    /// Returns the count at which the limit rejects entries.
    pub fn get_count_max(self) -> u64 {
        match self {
            Self::Site(_) => SITE_RETIRED_KEY_COUNT_MAX,
            Self::Operator(_) => OPERATOR_BLOCKED_ID_COUNT_MAX,
        }
    }
}

/// The usage of one growth limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitUsage {
    /// The limit.
    pub scope: LimitScope,
    /// The count since the last reset.
    pub count: u64,
}

/// The cluster-wide counts that rules version 1 limits. They follow from the robot records, so they
/// are not stored.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecordCounts {
    enrolled: usize,
    /// IDs that are neither enrolled nor retired.
    unenrolled: usize,
    retired: usize,
}

impl RecordCounts {
    /// Returns the count that includes `record`.
    pub(crate) fn get_count_mut(&mut self, record: &RobotRecord) -> &mut usize {
        match (&record.enrolment, record.status) {
            (Some(_), _) => &mut self.enrolled,
            (None, RobotStatus::Retired) => &mut self.retired,
            (None, _) => &mut self.unenrolled,
        }
    }
}

impl Registry {
    /// Never rejects an entry that removes trust from an enrolled robot (R5).
    pub(crate) fn check_growth(
        &self,
        context: &EntryContext<'_>,
        record: &RobotRecord,
        action: &RobotAction,
    ) -> Result<(), EntryError> {
        match self.rules_version {
            _ if *context.role == Role::Administrator => Ok(()),
            RulesVersion::V1 if !context.is_growth_limited => Ok(()),
            RulesVersion::V1 => self.check_cluster_limits(record, action),
            RulesVersion::V2 | RulesVersion::V3 | RulesVersion::V4 | RulesVersion::V5 => {
                self.check_scoped_limits(context.author, record, action)
            }
        }
    }

    /// Returns the limit that `action` counts toward if it applies to `record`.
    pub(crate) fn find_charged_limit(
        &self,
        context: &EntryContext<'_>,
        record: &RobotRecord,
        action: &RobotAction,
    ) -> Option<LimitScope> {
        if *context.role == Role::Administrator || self.rules_version == RulesVersion::V1 {
            return None;
        }
        match action {
            RobotAction::RotateKey { .. }
            | RobotAction::Depart(_)
            | RobotAction::CancelTransfer { .. }
            | RobotAction::Retire
            | RobotAction::RetireInactive { .. } => record.get_site_id().map(LimitScope::Site),
            RobotAction::Block if record.status == RobotStatus::Unenrolled => {
                Some(LimitScope::Operator(context.author))
            }
            _ => None,
        }
    }

    pub(crate) fn get_limit_usage(&self, scope: LimitScope) -> u64 {
        self.limit_usage.get(&scope).copied().unwrap_or(0)
    }

    /// Omits removed operators, so the limits on sites and operators bound the list.
    pub(crate) fn list_limit_usage(&self) -> Vec<LimitUsage> {
        self.limit_usage
            .iter()
            .map(|(&scope, &count)| LimitUsage { scope, count })
            .filter(|usage| usage.count > 0 && self.check_scope(usage.scope).is_ok())
            .collect()
    }

    pub(crate) fn reset_limit(
        &mut self,
        scope: LimitScope,
        pending: &mut PendingChanges,
    ) -> Result<(), EntryError> {
        self.check_scope(scope)?;
        self.limit_usage.remove(&scope);
        pending.limit_scopes.insert(scope);
        if let LimitScope::Operator(key) = scope
            && let Some(usage) = self.hourly_usage.get_mut(&key)
        {
            *usage = Default::default();
            pending.hourly_keys.insert(key);
        }
        Ok(())
    }

    fn check_scope(&self, scope: LimitScope) -> Result<(), EntryError> {
        match scope {
            LimitScope::Site(site_id) if self.get_site(site_id).is_none() => {
                Err(EntryError::UnknownSite { site_id })
            }
            LimitScope::Operator(fingerprint) if self.find_operator(&fingerprint).is_none() => {
                Err(EntryError::UnknownOperator)
            }
            _ => Ok(()),
        }
    }

    /// A retirement is never rejected, so every entry that brings a key into the site must be.
    fn check_scoped_limits(
        &self,
        author: Digest,
        record: &RobotRecord,
        action: &RobotAction,
    ) -> Result<(), EntryError> {
        let scope = match *action {
            RobotAction::Enrol { site_id, .. } | RobotAction::Move { site_id, .. }
                if record.get_site_id() != Some(site_id) =>
            {
                Some(LimitScope::Site(site_id))
            }
            RobotAction::Receive(ref arrival) => Some(LimitScope::Site(arrival.site_id)),
            RobotAction::RotateKey { .. } => record.get_site_id().map(LimitScope::Site),
            RobotAction::Block if record.status == RobotStatus::Unenrolled => {
                Some(LimitScope::Operator(author))
            }
            _ => None,
        };
        match scope.filter(|&scope| self.get_limit_usage(scope) >= scope.get_count_max()) {
            Some(LimitScope::Site(site_id)) => Err(EntryError::SiteKeyLimit { site_id }),
            Some(LimitScope::Operator(_)) => Err(EntryError::BlockedIdLimit),
            None => Ok(()),
        }
    }

    fn check_cluster_limits(
        &self,
        record: &RobotRecord,
        action: &RobotAction,
    ) -> Result<(), EntryError> {
        let counts = self.record_counts;
        if let RobotAction::Enrol { .. } | RobotAction::RotateKey { .. } = action {
            if self.used_robot_keys.len() >= counts.enrolled + RETIRED_KEY_COUNT_MAX {
                return Err(EntryError::TooManyRetiredKeys);
            }
        } else if record.version == 0 && counts.unenrolled >= UNENROLLED_ID_COUNT_MAX {
            return Err(EntryError::TooManyUnenrolledIds);
        }
        Ok(())
    }
}
