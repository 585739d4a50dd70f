//! The state transitions of a robot (R5).
//!
//! An entry works on a copy of the robot's record, so a rejected entry changes nothing. The one
//! side effect before the record is stored, index allocation, is the last step that can fail.

use qlease_core::{Digest, RobotId, SiteId, ZoneSet};

use crate::block::PendingChanges;
use crate::{
    Enrolment, EntryError, Outcome, Registry, RobotAction, RobotChange, RobotRecord, RobotStatus,
    Role, Site,
};

impl Registry {
    pub(crate) fn apply_robot_change(
        &mut self,
        change: &RobotChange,
        role: &Role,
        pending: &mut PendingChanges,
    ) -> Result<Outcome, EntryError> {
        let mut record = self
            .get_robot(&change.robot_id)
            .cloned()
            .unwrap_or_default();
        check_permission(role, &record, &change.action)?;
        check_precondition(&record, &change.action)?;
        self.check_growth(role, &record, &change.action)?;
        self.apply_action(&mut record, &change.action, role)?;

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
            } => {
                self.check_key_unused(key_hash)?;
                let grant_index = self
                    .check_destination(*site_id, zones, role)?
                    .allocate_index()?;
                record.status = RobotStatus::Active;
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
            RobotAction::Revoke if record.status == RobotStatus::Retired => {}
            RobotAction::Revoke => record.status = RobotStatus::Revoked,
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
            RobotAction::Retire => {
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
        let site_id = record.enrolment.as_ref().map(|enrolment| enrolment.site_id);
        let key_hash = record
            .enrolment
            .as_ref()
            .map(|enrolment| enrolment.key_hash);
        if let Some(enrolment) = &record.enrolment {
            self.used_robot_keys.insert(enrolment.key_hash);
            self.get_site_for_update(enrolment, pending)
                .set_grant(enrolment.grant_index, record.create_grant(robot_id));
        }
        pending.robot_ids.insert(robot_id.clone());
        *self.record_counts.get_count_mut(&record) += 1;
        let previous_record = self.robots.insert(robot_id.clone(), record);
        if let Some(previous) = &previous_record {
            *self.record_counts.get_count_mut(previous) -= 1;
        }
        let Some(previous) = previous_record.and_then(|record| record.enrolment) else {
            return;
        };
        if site_id != Some(previous.site_id) {
            self.get_site_for_update(&previous, pending)
                .release_index(previous.grant_index);
        }
        if key_hash != Some(previous.key_hash) {
            pending.retired_keys.push(previous.key_hash);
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
        let site = self
            .sites
            .get_mut(&site_id)
            .ok_or(EntryError::UnknownSite { site_id })?;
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

/// A robot belongs to the operators of its site. An ID without a site can be revoked by any
/// operator, but a site operator must not lift another's revocation or block the ID forever.
fn check_permission(
    role: &Role,
    record: &RobotRecord,
    action: &RobotAction,
) -> Result<(), EntryError> {
    let needs_administrator = matches!(action, RobotAction::Reinstate { .. } | RobotAction::Retire)
        && record.status != RobotStatus::Retired;
    match &record.enrolment {
        Some(Enrolment { site_id, .. }) if !role.can_change_site(*site_id) => {
            Err(EntryError::SiteNotPermitted { site_id: *site_id })
        }
        None if needs_administrator && *role != Role::Administrator => {
            Err(EntryError::AdministratorRequired)
        }
        _ => Ok(()),
    }
}

fn check_precondition(record: &RobotRecord, action: &RobotAction) -> Result<(), EntryError> {
    let Some(expected) = action.get_expected_version() else {
        return Ok(());
    };
    match (action, record.status) {
        (_, RobotStatus::Retired) => Err(EntryError::Retired),
        (RobotAction::Enrol { .. } | RobotAction::Admit { .. }, RobotStatus::Revoked) => {
            Err(EntryError::Revoked)
        }
        (RobotAction::Enrol { .. }, RobotStatus::Active) => Err(EntryError::AlreadyEnrolled),
        (RobotAction::Reinstate { .. }, RobotStatus::Active | RobotStatus::Unenrolled) => {
            Err(EntryError::NotRevoked)
        }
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
