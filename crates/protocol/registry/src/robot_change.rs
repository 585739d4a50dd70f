//! The state transitions of a robot (R5).
//!
//! An entry works on a copy of the robot's record, so a rejected entry changes nothing. An action
//! has at most one side effect that can fail, index allocation or lifting a revocation, and it is last.

use qlease_core::{Digest, GrantIndex, GrantTerms, RobotId, SiteId, WallTime, ZoneSet};

use crate::block::PendingChanges;
use crate::limits::{EARLIER_REVOCATION_COUNT_MAX, RECORDED_REVOCATION_COUNT_MAX};
use crate::transfer::check_transfer_status;
use crate::{
    DecisionDigest, Enrolment, EntryError, Outcome, Registry, RemovalGuard, Revocation,
    Revocations, RobotAction, RobotChange, RobotFacts, RobotRecord, RobotStatus, Role,
    RulesVersion, Site,
};

/// What the entries of one decision have in common.
pub(crate) struct EntryContext<'a> {
    pub(crate) author: Digest,
    pub(crate) role: &'a Role,
    pub(crate) digest: DecisionDigest,
    /// The time by which an expiry is checked: the block's, or before rules version 5 the author's.
    pub(crate) time: WallTime,
    pub(crate) guard: Option<RemovalGuard>,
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
        index: usize,
        change: &RobotChange,
        context: &EntryContext<'_>,
        pending: &mut PendingChanges,
    ) -> Result<Outcome, EntryError> {
        let mut record = self
            .get_robot(&change.robot_id)
            .cloned()
            .unwrap_or_default();
        // Any other outcome would describe the robot.
        if (self.find_operator(&context.author))
            .is_some_and(|author| self.is_hidden_robot(&author.limits, &change.robot_id, &record))
        {
            return Err(EntryError::UnreadableRobot);
        }
        change.action.check_entry(context.role, &record)?;
        if self.rules_version >= RulesVersion::V2 {
            check_removal(context, &record, &change.action)?;
        }
        self.check_growth(context, &record, &change.action)?;
        let charged_limit = self.find_charged_limit(context, &record, &change.action);
        let mut facts = self.get_robot_facts(&change.robot_id, &record);
        if let Some(guard) = &context.guard
            && guard.rejects_entry(index, facts.get_last_trust_sequence())
        {
            return Err(EntryError::TrustAdded);
        }
        facts.check_transfer(&record, &change.action)?;
        self.check_itinerary(change)?;
        let is_counted = (pending.budget.as_mut())
            .map_or(Ok(false), |budget| budget.check_change(change, &record))?;
        let grant_index = self.prepare_action(&record, &facts, &change.action, context.role)?;
        let base = self.create_robot_base(&change.robot_id, &record);
        facts.add_change(&record, &change.action, self.log_head.sequence + 1);
        let has_revocations = || self.get_revocations(&change.robot_id) != Revocations::default();
        record.apply_action(&change.action, grant_index, has_revocations);
        if self.rules_version >= RulesVersion::V2 {
            self.update_revocations(change, record.status, context.digest, pending)?;
        }
        if let Some(budget) = &mut pending.budget {
            budget.record_change(change, is_counted);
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
        if self.rules_version >= RulesVersion::V5
            && facts != self.get_robot_facts(&change.robot_id, &record)
        {
            self.robot_facts.insert(change.robot_id.clone(), facts);
            pending.fact_robot_ids.insert(change.robot_id.clone());
        }
        pending.robot_bases.extend(base);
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
        if matches!(status, RobotStatus::Revoked | RobotStatus::Incoming) {
            revocations = self.get_revocations(robot_id);
            let sequence = self.log_head.sequence + 1;
            match change.action {
                RobotAction::Receive(ref arrival) if !arrival.revocations.is_empty() => {
                    revocations = arrival.create_revocations(sequence)
                }
                _ if change.action.is_revocation() => {
                    let count_max = if self.rules_version >= RulesVersion::V5 {
                        RECORDED_REVOCATION_COUNT_MAX
                    } else {
                        EARLIER_REVOCATION_COUNT_MAX
                    };
                    revocations.add_revocation(Revocation { sequence, digest }, count_max)
                }
                RobotAction::LiftRevocation { digest, .. } => {
                    match revocations.lift_revocation(digest) {
                        // The robot stays revoked in any case, and the log records which one is lifted.
                        Err(EntryError::UnknownRevocation)
                            if revocations.has_unrecorded
                                && self.rules_version >= RulesVersion::V5 => {}
                        result => result?,
                    }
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

    /// Checks `action` against the sites and keys, and returns the robot's leaf after it.
    fn prepare_action(
        &mut self,
        record: &RobotRecord,
        facts: &RobotFacts,
        action: &RobotAction,
        role: &Role,
    ) -> Result<GrantIndex, EntryError> {
        let rules_version = self.rules_version;
        let enrolment = record.enrolment.as_ref().ok_or(EntryError::NotEnrolled);
        match action {
            RobotAction::Enrol {
                key_hash,
                site_id,
                admission,
                ..
            }
            | RobotAction::EnrolRevoked {
                key_hash,
                site_id,
                admission,
                ..
            } => {
                self.check_key_unused(key_hash)?;
                return self
                    .check_destination(*site_id, &admission.zones, role)?
                    .allocate_index(rules_version);
            }
            RobotAction::Receive(arrival) => {
                let key_hash = arrival.transfer.key_hash;
                if (facts.transfer.as_ref()).is_none_or(|earlier| earlier.key_hash != key_hash) {
                    self.check_key_unused(&key_hash)?;
                }
                return (self.check_destination(arrival.site_id, &arrival.zones, role)?)
                    .allocate_index(rules_version);
            }
            RobotAction::Admit {
                site_id, admission, ..
            }
            | RobotAction::SetAdmission {
                site_id, admission, ..
            } => {
                if enrolment?.site_id != *site_id {
                    return Err(EntryError::WrongSite);
                }
                self.check_destination(*site_id, &admission.zones, role)?;
            }
            RobotAction::Move { site_id, zones, .. } => {
                let is_other_site = enrolment?.site_id != *site_id;
                let site = self.check_destination(*site_id, zones, role)?;
                if is_other_site {
                    return site.allocate_index(rules_version);
                }
            }
            RobotAction::RotateKey { key_hash, .. } => {
                self.check_key_unused(key_hash)?;
                enrolment?;
            }
            RobotAction::SetLabels { .. } => {
                enrolment?;
            }
            RobotAction::Reinstate { .. } if enrolment.is_ok() && !self.lineage.is_reconciled() => {
                return Err(EntryError::UnreconciledCell);
            }
            _ => {}
        }
        Ok(enrolment.map_or(GrantIndex(0), |enrolment| enrolment.grant_index))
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
        if record.status == RobotStatus::Unreadable {
            return Err(EntryError::UnreadableRobot);
        }
        // The cause tells even a responder to look in another cell.
        check_transfer_status(record, self)?;
        check_permission(role, record, self)?;
        check_precondition(record, self)?;
        match (self, &record.enrolment) {
            (Self::Admit { admission, .. }, Some(enrolment)) => {
                // These would be ignored: they are not terms of single zones.
                if admission.terms.get_end().is_some() || admission.terms.is_proxied() {
                    return Err(EntryError::InvalidTerms);
                }
                check_terms(&admission.terms, &admission.zones)?;
                let result = enrolment.to_admission().add_zones(admission);
                check_terms(&result.terms, &result.zones)
            }
            (Self::Receive(arrival), _) => check_terms(&arrival.terms, &arrival.zones),
            _ => (self.get_admission()).map_or(Ok(()), |admission| {
                check_terms(&admission.terms, &admission.zones)
            }),
        }
    }
}

pub(crate) fn check_terms(terms: &GrantTerms, zones: &ZoneSet) -> Result<(), EntryError> {
    if !(terms.get_zone_ends().iter()).all(|(_, ending)| ending.is_subset(zones)) {
        return Err(EntryError::InvalidTerms);
    }
    if terms.is_too_large() {
        return Err(EntryError::TooManyZoneEnds);
    }
    Ok(())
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
            RobotAction::Revoke
            | RobotAction::RevokeIncoming { .. }
            | RobotAction::RemoveZones { .. },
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
            if status == RobotStatus::Unenrolled
                || record.enrolment.is_some() && status != RobotStatus::Incoming =>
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
