//! The state transitions of a robot (R5).
//!
//! An entry works on a copy of the robot's record, so a rejected entry changes nothing. An action
//! has at most one side effect that can fail, index allocation or lifting a revocation, and it is last.

use qlease_core::{Digest, RobotId, SiteId, WallTime, ZoneSet};

use crate::block::PendingChanges;
use crate::{
    DecisionDigest, Enrolment, EntryError, Outcome, Registry, Revocation, Revocations, RobotAction,
    RobotChange, RobotRecord, RobotStatus, Role, RulesVersion, Site,
};

/// What the entries of one decision have in common.
pub(crate) struct EntryContext<'a> {
    pub(crate) author: Digest,
    pub(crate) role: &'a Role,
    pub(crate) digest: DecisionDigest,
    /// The time by which an expiry is checked: the block's, or before rules version 5 the author's.
    pub(crate) time: WallTime,
    pub(crate) is_bulk_retirement: bool,
    pub(crate) is_growth_limited: bool,
}

impl Registry {
    /// Returns whether `changes` retire several IDs, in which case they retire no active robot.
    pub(crate) fn is_bulk_retirement(&self, changes: &[RobotChange]) -> bool {
        let mut retirements = changes
            .iter()
            .filter(|change| change.action == RobotAction::Retire);
        self.rules_version >= RulesVersion::V2
            && retirements
                .next()
                .is_some_and(|first| retirements.any(|other| other.robot_id != first.robot_id))
    }

    pub(crate) fn apply_robot_change(
        &mut self,
        change: &RobotChange,
        context: &EntryContext<'_>,
        pending: &mut PendingChanges,
    ) -> Result<Outcome, EntryError> {
        let mut record = self
            .get_robot(&change.robot_id)
            .cloned()
            .unwrap_or_default();
        change.action.check_entry(context.role, &record)?;
        if self.rules_version >= RulesVersion::V2 {
            check_removal(context, &record, &change.action)?;
        }
        self.check_growth(context, &record, &change.action)?;
        let charged_limit = self.find_charged_limit(context, &record, &change.action);
        self.apply_action(&mut record, &change.action, context.role)?;
        if self.rules_version >= RulesVersion::V2 {
            self.update_revocations(change, record.status, context.digest, pending)?;
        }
        if let Some(scope) = charged_limit {
            *self.limit_usage.entry(scope).or_default() += 1;
            pending.limit_scopes.insert(scope);
        }

        let previous_sequence = record.last_sequence;
        let version = record.version + 1;
        record.version = version;
        record.last_sequence = self.log_head.sequence + 1;
        if let Some(enrolment) = &mut record.enrolment
            && !matches!(change.action, RobotAction::SetLabels { .. })
        {
            enrolment.grant_version = version;
        }
        self.store_robot(&change.robot_id, record, pending);
        Ok(Outcome::Applied {
            version,
            previous_sequence,
        })
    }

    /// `status` is the robot's status after `change`. Only `LiftRevocation` can fail.
    fn update_revocations(
        &mut self,
        change: &RobotChange,
        status: RobotStatus,
        digest: DecisionDigest,
        pending: &mut PendingChanges,
    ) -> Result<(), EntryError> {
        let robot_id = &change.robot_id;
        let mut revocations = Revocations::default();
        if status == RobotStatus::Revoked {
            revocations = self.get_revocations(robot_id);
            let sequence = self.log_head.sequence + 1;
            match change.action {
                RobotAction::Revoke | RobotAction::Block => {
                    revocations.add_revocation(Revocation { sequence, digest })
                }
                RobotAction::LiftRevocation { digest, .. } => {
                    revocations.lift_revocation(digest)?
                }
                _ => return Ok(()),
            }
            self.revocations
                .insert(robot_id.clone(), revocations.clone());
        } else if self.revocations.remove(robot_id).is_none() {
            return Ok(());
        }
        pending.revocations.insert(robot_id.clone(), revocations);
        Ok(())
    }

    fn apply_action(
        &mut self,
        record: &mut RobotRecord,
        action: &RobotAction,
        role: &Role,
    ) -> Result<(), EntryError> {
        match action {
            RobotAction::Enrol {
                key_hash,
                site_id,
                zones,
                labels,
                ..
            }
            | RobotAction::EnrolRevoked {
                key_hash,
                site_id,
                zones,
                labels,
                ..
            } => {
                self.check_key_unused(key_hash)?;
                let grant_index = self
                    .check_destination(*site_id, zones, role)?
                    .allocate_index()?;
                if record.status == RobotStatus::Unenrolled {
                    record.status = RobotStatus::Active;
                }
                record.enrolment = Some(Enrolment {
                    key_hash: *key_hash,
                    site_id: *site_id,
                    grant_index,
                    grant_version: record.version,
                    zones: zones.clone(),
                    labels: labels.clone(),
                });
            }
            RobotAction::Admit { site_id, zones, .. } => {
                let enrolment = get_enrolment(record)?;
                if enrolment.site_id != *site_id {
                    return Err(EntryError::WrongSite);
                }
                self.check_destination(*site_id, zones, role)?;
                enrolment.zones.extend(zones.iter());
            }
            RobotAction::RemoveZones { site_id, zones } => {
                if let Some(enrolment) = &mut record.enrolment
                    && enrolment.site_id == *site_id
                {
                    zones
                        .iter()
                        .for_each(|zone_id| enrolment.zones.remove(zone_id));
                }
            }
            RobotAction::Revoke | RobotAction::Block if record.status == RobotStatus::Retired => {}
            RobotAction::Revoke | RobotAction::Block => record.status = RobotStatus::Revoked,
            RobotAction::LiftRevocation { .. } => {}
            RobotAction::Release { .. } => record.status = RobotStatus::Unenrolled,
            RobotAction::Reinstate { .. } if record.enrolment.is_none() => {
                record.status = RobotStatus::Unenrolled;
            }
            RobotAction::Reinstate { .. } => record.status = RobotStatus::Active,
            RobotAction::Move { site_id, zones, .. } => {
                let enrolment = get_enrolment(record)?;
                let site = self.check_destination(*site_id, zones, role)?;
                if enrolment.site_id != *site_id {
                    enrolment.grant_index = site.allocate_index()?;
                    enrolment.site_id = *site_id;
                }
                enrolment.zones = zones.clone();
            }
            RobotAction::Retire | RobotAction::RetireInactive { .. } => {
                record.status = RobotStatus::Retired;
                record.enrolment = None;
            }
            RobotAction::RotateKey { key_hash, .. } => {
                self.check_key_unused(key_hash)?;
                get_enrolment(record)?.key_hash = *key_hash;
            }
            RobotAction::SetLabels { labels, .. } => get_enrolment(record)?.labels = labels.clone(),
        }
        Ok(())
    }

    /// Stores `record`, and brings the sites and the key index in line with it.
    fn store_robot(
        &mut self,
        robot_id: &RobotId,
        record: RobotRecord,
        pending: &mut PendingChanges,
    ) {
        let site_id = record.get_site_id();
        let key_hash = record
            .enrolment
            .as_ref()
            .map(|enrolment| enrolment.key_hash);
        if let Some(enrolment) = &record.enrolment {
            self.get_site_for_update(enrolment, pending)
                .set_grant(enrolment.grant_index, record.create_grant(robot_id));
        }
        pending.robots.insert(robot_id.clone(), record.clone());
        *self.record_counts.get_count_mut(&record) += 1;
        let previous_record = self.robots.insert(robot_id.clone(), record);
        if let Some(previous) = &previous_record {
            *self.record_counts.get_count_mut(previous) -= 1;
        }
        let previous = previous_record.and_then(|record| record.enrolment);
        let previous_key_hash = previous.as_ref().map(|previous| previous.key_hash);
        if key_hash != previous_key_hash {
            self.used_robot_keys.extend(key_hash);
            pending.retired_keys.extend(previous_key_hash);
        }
        if let Some(previous) = previous
            && site_id != Some(previous.site_id)
        {
            self.get_site_for_update(&previous, pending)
                .release_index(previous.grant_index);
        }
    }

    fn get_site_for_update(
        &mut self,
        enrolment: &Enrolment,
        pending: &mut PendingChanges,
    ) -> &mut Site {
        pending.grant_site_ids.insert(enrolment.site_id);
        self.sites
            .get_mut(&enrolment.site_id)
            .expect("an enrolment names a site, and sites are never deleted")
    }

    fn check_destination(
        &mut self,
        site_id: SiteId,
        zones: &ZoneSet,
        role: &Role,
    ) -> Result<&mut Site, EntryError> {
        if !role.can_change_site(site_id) {
            return Err(EntryError::SiteNotPermitted { site_id });
        }
        let site = self.get_site_mut(site_id)?;
        site.check_zones(zones)?;
        Ok(site)
    }

    fn check_key_unused(&self, key_hash: &Digest) -> Result<(), EntryError> {
        if self.used_robot_keys.contains(key_hash) {
            return Err(EntryError::RobotKeyInUse);
        }
        Ok(())
    }
}

impl RobotAction {
    /// Checks that `role` may apply the action to `record`, and that its precondition holds.
    pub fn check_entry(&self, role: &Role, record: &RobotRecord) -> Result<(), EntryError> {
        check_permission(role, record, self)?;
        check_precondition(record, self)
    }
}

/// A robot belongs to the operators of its site. An ID without a site can be blocked by any
/// site operator, who must not lift another's revocation or retire the ID.
fn check_permission(
    role: &Role,
    record: &RobotRecord,
    action: &RobotAction,
) -> Result<(), EntryError> {
    let needs_administrator = matches!(
        action,
        RobotAction::Reinstate { .. }
            | RobotAction::LiftRevocation { .. }
            | RobotAction::Retire
            | RobotAction::RetireInactive { .. }
    ) && record.status != RobotStatus::Retired
        || matches!(
            action,
            RobotAction::Release { .. } | RobotAction::EnrolRevoked { .. }
        );
    match &record.enrolment {
        _ if !role.permits_action(action) => Err(EntryError::ActionNotPermitted),
        None if !role.can_add_trust() => Err(EntryError::NotEnrolled),
        Some(Enrolment { site_id, .. }) if !role.can_change_site(*site_id) => {
            Err(EntryError::SiteNotPermitted { site_id: *site_id })
        }
        None if needs_administrator && *role != Role::Administrator => {
            Err(EntryError::AdministratorRequired)
        }
        _ => Ok(()),
    }
}

/// A removal from an ID that no robot has is probably a typing error, so it must not be acknowledged.
fn check_removal(
    context: &EntryContext<'_>,
    record: &RobotRecord,
    action: &RobotAction,
) -> Result<(), EntryError> {
    match (action, record.status) {
        (
            RobotAction::Revoke | RobotAction::RemoveZones { .. },
            RobotStatus::Unenrolled | RobotStatus::Revoked,
        )
        | (RobotAction::Retire, RobotStatus::Unenrolled)
            if record.enrolment.is_none() =>
        {
            Err(EntryError::NotEnrolled)
        }
        (RobotAction::Retire, RobotStatus::Active) if context.is_bulk_retirement => {
            Err(EntryError::ActiveInBulkRetirement)
        }
        _ => Ok(()),
    }
}

fn check_precondition(record: &RobotRecord, action: &RobotAction) -> Result<(), EntryError> {
    let Some(expected) = action.get_expected_version() else {
        return Ok(());
    };
    match (action, record.status) {
        (RobotAction::Release { .. }, status)
            if status == RobotStatus::Unenrolled || record.enrolment.is_some() =>
        {
            Err(EntryError::NotReleasable)
        }
        (_, RobotStatus::Retired)
            if !matches!(
                action,
                RobotAction::Release { .. } | RobotAction::RetireInactive { .. }
            ) =>
        {
            Err(EntryError::Retired)
        }
        (RobotAction::Enrol { .. } | RobotAction::Admit { .. }, RobotStatus::Revoked) => {
            Err(EntryError::Revoked)
        }
        (RobotAction::Enrol { .. }, RobotStatus::Active) => Err(EntryError::AlreadyEnrolled),
        (RobotAction::EnrolRevoked { .. }, _) if record.enrolment.is_some() => {
            Err(EntryError::AlreadyEnrolled)
        }
        (
            RobotAction::Reinstate { .. }
            | RobotAction::LiftRevocation { .. }
            | RobotAction::EnrolRevoked { .. }
            | RobotAction::RetireInactive { .. },
            RobotStatus::Active | RobotStatus::Unenrolled,
        ) => Err(EntryError::NotRevoked),
        _ if expected != record.version => Err(EntryError::VersionConflict {
            expected,
            actual: record.version,
        }),
        _ => Ok(()),
    }
}

fn get_enrolment(record: &mut RobotRecord) -> Result<&mut Enrolment, EntryError> {
    record.enrolment.as_mut().ok_or(EntryError::NotEnrolled)
}
