//! Executes the command of an authenticated decision.

use std::collections::BTreeMap;

use qlease_core::feed::SiteUpdate;
use qlease_core::{Digest, SiteHeader, SiteId};

use super::BlockExecutor;
use crate::records::StateRecord;
use crate::robot_change::EntryContext;
use crate::{
    Command, EntryError, JoinTokenKey, Outcome, RecordChange, Registry, RobotChange, RulesVersion,
    Site, SiteDefinition,
};

impl BlockExecutor<'_> {
    pub(crate) fn create_site(&mut self, definition: &SiteDefinition) -> Result<(), EntryError> {
        let site_id = SiteId::from_name(&definition.name);
        let site_count = self.registry.sites.len();
        match self.registry.sites.get_mut(&site_id) {
            Some(site) if site.get_definition().name != definition.name => {
                return Err(EntryError::SiteIdCollision { site_id });
            }
            Some(site) if site.is_retired() => {
                let mut zone_names = definition.zone_names.clone();
                zone_names.retain(|name| {
                    !site.get_definition().zone_names.contains(name)
                        || site.find_retired_zone(name).is_some()
                });
                let record = site.open_zones(&zone_names)?;
                self.effects.changes.extend(record.map(RecordChange::from));
                site.status.is_retired = false;
                self.effects
                    .changes
                    .push(StateRecord::SiteStatus(site_id, site.status).into());
                self.pending.definition_site_ids.insert(site_id);
                return Ok(());
            }
            Some(_) => return Err(EntryError::SiteExists),
            None if site_count == crate::limits::SITE_COUNT_MAX => {
                return Err(EntryError::TooManySites);
            }
            None => {}
        }
        let header = SiteHeader::create_initial(site_id);
        self.registry
            .sites
            .insert(site_id, Site::new(definition.clone(), header.clone()));
        self.effects.site_updates.push(SiteUpdate {
            header,
            changes: Vec::new(),
        });
        self.pending.definition_site_ids.insert(site_id);
        Ok(())
    }

    /// Does [`Self::execute_command`] within the author's hourly limit.
    pub(super) fn execute_limited_command(
        &mut self,
        command: &Command,
        context: &EntryContext<'_>,
    ) -> Vec<Outcome> {
        self.pending.budget = self
            .registry
            .take_hourly_budget(&context.author, context.time);
        let outcomes = match &mut self.pending.budget {
            Some(budget) if command.can_slow_whole_site() => {
                vec![Outcome::Rejected(
                    budget.record_refusal(EntryError::NeedsUnlimitedKey),
                )]
            }
            _ => self.execute_command(command, context),
        };
        if let Some(budget) = self.pending.budget.take() {
            self.registry
                .hourly_usage
                .insert(context.author, budget.usage);
            self.pending.hourly_keys.insert(context.author);
        }
        outcomes
    }

    fn execute_command(&mut self, command: &Command, context: &EntryContext<'_>) -> Vec<Outcome> {
        let result = match command {
            Command::ChangeRobots(changes) => return self.change_robots(changes, context),
            Command::ApproveRobots(key, changes) => {
                return self.approve_robots(*key, changes, context);
            }
            Command::CreateJoinToken(token) => {
                self.change_record(|registry| registry.create_join_token(token, context.time))
            }
            Command::RevokeJoinToken(key) => self.change_record(|registry| {
                registry.update_join_token(*key, |record| record.is_revoked = true)
            }),
            Command::SetGateways { site_id, addresses } => {
                self.change_records(|registry| registry.set_gateways(*site_id, addresses, None))
            }
            Command::ReplaceGateways {
                site_id,
                addresses,
                known_version,
            } => self.change_records(|registry| {
                registry.set_gateways(*site_id, addresses, Some(*known_version))
            }),
            Command::GuardRemoval(guard) => self.change_records(|registry| {
                Ok(registry.removal_guards.add_guard(context.author, guard))
            }),
            Command::Restore(restore) => self.change_records(|registry| {
                // A restore checks this first, and a replay of any other such entry has another outcome.
                (registry.apply_restore(restore)).map_err(|_| EntryError::InvalidReplicaKeys)
            }),
            Command::CompleteReconciliation => {
                self.change_record(|registry| Ok(registry.complete_reconciliation()))
            }
            Command::StoreItinerary(upload) => {
                self.change_records(|registry| registry.store_itinerary(upload, context.role))
            }
            Command::RetireZones { site_id, zones } => {
                self.change_record(|registry| registry.retire_zones(*site_id, zones, context.time))
            }
            Command::RenameZone {
                site_id,
                name,
                new_name,
            } => {
                let result = self.change_record(|registry| {
                    registry.get_site_mut(*site_id)?.rename_zone(name, new_name)
                });
                result.inspect(|_| _ = self.pending.definition_site_ids.insert(*site_id))
            }
            Command::RetireSite(site_id) => {
                self.change_records(|registry| registry.retire_site(*site_id))
            }
            Command::ChangeGatewayKeys(change) => self
                .change_gateway_keys(change, self.registry.log_head.sequence + 1)
                .map(|()| 0),
            Command::ResetLimit(scope) => self
                .registry
                .reset_limit(*scope, &mut self.pending)
                .map(|()| 0),
            Command::CreateSite(definition) => self.create_site(definition).map(|()| 0),
            Command::RetireRobotKeys(key_hashes) => {
                self.retire_robot_keys(key_hashes);
                Ok(0)
            }
            Command::RetireReplicaKeys(fingerprints) => {
                self.retire_replica_keys(fingerprints.iter().copied());
                Ok(0)
            }
            Command::RetireAccessKeys {
                operator_keys,
                gateway_keys,
            } => self
                .retire_access_keys(operator_keys, gateway_keys)
                .map(|()| 0),
            Command::AddZones {
                site_id,
                zone_names,
            } => self.add_zones(*site_id, zone_names).map(|()| 0),
            Command::Configure {
                expected_version,
                change,
            } => self.change_configuration(*expected_version, change),
        };
        vec![
            result.map_or_else(Outcome::Rejected, |version| Outcome::Applied {
                version,
                previous_sequence: 0,
            }),
        ]
    }

    /// Persists the record that `change` returns. The outcome has version 0.
    fn change_record(
        &mut self,
        change: impl FnOnce(&mut Registry) -> Result<StateRecord, EntryError>,
    ) -> Result<u64, EntryError> {
        self.change_records(|registry| Ok(vec![change(registry)?]))
    }

    pub(super) fn change_records(
        &mut self,
        change: impl FnOnce(&mut Registry) -> Result<Vec<StateRecord>, EntryError>,
    ) -> Result<u64, EntryError> {
        let records = change(self.registry)?.into_iter();
        self.effects.changes.extend(records.map(RecordChange::from));
        Ok(0)
    }

    fn approve_robots(
        &mut self,
        key: JoinTokenKey,
        changes: &[RobotChange],
        context: &EntryContext<'_>,
    ) -> Vec<Outcome> {
        if let Err(error) = self.registry.check_approval(key, changes, context.time) {
            return vec![Outcome::Rejected(error); changes.len()];
        }
        let outcomes = self.change_robots(changes, context);
        let applied_count = outcomes
            .iter()
            .filter(|outcome| outcome.is_applied())
            .count();
        self.change_record(|registry| {
            registry.update_join_token(key, |record| record.used_count += applied_count as u32)
        })
        .expect("check_approval found the token");
        outcomes
    }

    /// Consecutive entries for one robot expect consecutive versions. If a concurrent removal makes
    /// the first fail, the second would find its version and undo that removal, so it fails too (R5).
    /// From rules version 5 on, one that expects the same version as the first does not depend on it.
    fn change_robots(
        &mut self,
        changes: &[RobotChange],
        context: &EntryContext<'_>,
    ) -> Vec<Outcome> {
        let mut rejected_versions = BTreeMap::new();
        let mut outcomes = Vec::with_capacity(changes.len());
        for (index, change) in changes.iter().enumerate() {
            let expected_version = change.action.get_expected_version();
            let is_dependent = rejected_versions
                .get(&change.robot_id)
                .is_some_and(|rejected| {
                    *rejected != expected_version || self.registry.rules_version < RulesVersion::V5
                });
            let result = if expected_version.is_some() && is_dependent {
                Err(EntryError::EarlierEntryRejected)
            } else {
                self.registry
                    .apply_robot_change(index, change, context, &mut self.pending)
            };
            if result.is_err() {
                rejected_versions
                    .entry(&change.robot_id)
                    .or_insert(expected_version);
            } else if expected_version.is_some() {
                rejected_versions.remove(&change.robot_id);
            }
            outcomes.push(result.unwrap_or_else(Outcome::Rejected));
        }
        outcomes
    }

    fn retire_robot_keys(&mut self, key_hashes: &[Digest]) {
        for &key_hash in key_hashes {
            if self.registry.used_robot_keys.insert(key_hash) {
                self.pending.retired_keys.push(key_hash);
            }
        }
    }

    fn add_zones(&mut self, site_id: SiteId, zone_names: &[String]) -> Result<(), EntryError> {
        let record = self
            .registry
            .get_site_mut(site_id)?
            .open_zones(zone_names)?;
        self.effects.changes.extend(record.map(RecordChange::from));
        self.pending.definition_site_ids.insert(site_id);
        Ok(())
    }
}
