//! Applies the contents of one block.
//!
//! Execution is total and deterministic: it verifies each item against the state at that point of
//! the log and skips an invalid one, so a faulty proposer cannot make replicas diverge. The work is
//! proportional to the block's entries, never to the fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qlease_core::feed::SiteUpdate;
use qlease_core::{Digest, Height, RobotId, SiteHeader, SiteId, TrustBundle, WallTime, codec};

use crate::records::StateRecord;
use crate::robot_change::EntryContext;
use crate::rules::format_replica_name;
use crate::{
    BlockTime, Command, ConfigurationChange, DecisionDigest, DecisionRecord, EntryError,
    GatewayKeyChange, JoinTokenKey, KeyRegistration, LimitScope, LimitUsage, LogEntry, LogHead,
    Outcome, RecordChange, RecordSource, Registry, Revocations, RobotChange, RobotRecord, Role,
    RulesVersion, SignedDecision, Site, SiteDefinition, StorageError, Table, VerifiedDecision,
    encode_log_key, find_stored_decision,
};

/// What a block changed.
#[derive(Clone, Debug, Default)]
pub struct BlockEffects {
    /// The records to persist in one transaction, before the next block begins.
    pub changes: Vec<RecordChange>,
    /// The results of the applied decisions, in order.
    pub records: Vec<DecisionRecord>,
    /// The new site versions. A new site has an update for version 0, which an update for version 1
    /// follows if the same block enrols robots there.
    pub site_updates: Vec<SiteUpdate>,
    /// The new bundle, if the block starts an epoch (R11).
    pub next_trust_bundle: Option<TrustBundle>,
}

/// A block in progress. The registry is consistent again only after [`BlockExecutor::finish`].
#[derive(Debug)]
#[must_use = "call finish to create the site headers and records"]
pub struct BlockExecutor<'a> {
    registry: &'a mut Registry,
    pending: PendingChanges,
    effects: BlockEffects,
    applied_digests: BTreeSet<DecisionDigest>,
    /// Whether the cluster-wide limits of rules version 1 apply.
    is_growth_limited: bool,
    time: Option<BlockTime>,
    /// Whether the next decision prunes up to a record that the log lacks.
    pub(crate) is_archive_end_unknown: bool,
}

/// The parts of the state that a block has changed so far.
#[derive(Debug, Default)]
pub(crate) struct PendingChanges {
    /// Copies, which spare a second search of the fleet.
    pub(crate) robots: BTreeMap<RobotId, RobotRecord>,
    pub(crate) robot_bases: Vec<StateRecord>,
    pub(crate) retired_keys: Vec<Digest>,
    pub(crate) grant_site_ids: BTreeSet<SiteId>,
    definition_site_ids: BTreeSet<SiteId>,
    is_configuration_changed: bool,
    is_rules_version_changed: bool,
    log_time: Option<WallTime>,
    pub(crate) revocations: BTreeMap<RobotId, Revocations>,
    pub(crate) fact_robot_ids: BTreeSet<RobotId>,
    pub(crate) limit_scopes: BTreeSet<LimitScope>,
    pub(crate) hourly_keys: BTreeSet<Digest>,
    /// The limit of the current decision's author.
    pub(crate) budget: Option<crate::operator_limits::HourlyBudget>,
}

impl Registry {
    /// Starts applying the block at `height`.
    pub fn begin_block(&mut self, height: Height) -> BlockExecutor<'_> {
        BlockExecutor::new(self, height, true)
    }
}

impl<'a> BlockExecutor<'a> {
    pub(crate) fn new(registry: &'a mut Registry, height: Height, is_growth_limited: bool) -> Self {
        registry.height = height;
        Self {
            registry,
            pending: PendingChanges::default(),
            effects: BlockEffects::default(),
            applied_digests: BTreeSet::new(),
            is_growth_limited,
            time: None,
            is_archive_end_unknown: false,
        }
    }

    /// Sets the `clock_reading` of the block's payload. Call it before applying a decision.
    pub fn set_time(&mut self, clock_reading: Option<WallTime>) {
        self.time = clock_reading.map(|clock_reading| BlockTime {
            log_time: clock_reading.max(self.registry.log_time.unwrap_or_default()),
            clock_reading,
        });
    }

    /// Applies `signed`, unless it is unauthorized or was applied before (R5).
    ///
    /// An unauthorized decision leaves no record. Otherwise a faulty proposer could strip an
    /// approval and so prevent the complete decision, which has the same digest, from applying.
    pub fn apply_decision(
        &mut self,
        signed: &SignedDecision,
        source: &dyn RecordSource,
    ) -> Result<(), StorageError> {
        if let Some(entry) = self.apply_verified_decision(signed, source, |_| None)? {
            self.effects.changes.push(RecordChange {
                table: Table::Audit,
                key: encode_log_key(entry.record.sequence).to_vec(),
                value: codec::encode(&entry),
            });
        }
        Ok(())
    }

    /// Does [`Self::apply_decision`] without hashing or verifying signatures, if `find_verified` has
    /// an equal decision. Returns the entry for [`Table::Audit`], which is not among the block's effects.
    pub fn apply_verified_decision<'v>(
        &mut self,
        signed: &SignedDecision,
        source: &dyn RecordSource,
        find_verified: impl FnOnce(&DecisionDigest) -> Option<&'v VerifiedDecision>,
    ) -> Result<Option<LogEntry>, StorageError> {
        let digest = signed.compute_digest();
        if self.applied_digests.contains(&digest)
            || find_stored_decision(source, &digest)?.is_some()
        {
            return Ok(None);
        }
        let verified = find_verified(&digest).filter(|verified| verified.get_signed() == signed);
        let role = self
            .registry
            .authenticate_decision(signed, digest, verified.is_some());
        let Ok(role) = role.cloned() else {
            return Ok(None);
        };
        if self.time.is_some_and(|time| {
            self.registry
                .check_signer_ends(signed, time.clock_reading)
                .is_err()
        }) {
            return Ok(None);
        }
        self.applied_digests.insert(digest);
        self.is_archive_end_unknown = signed.decision.command.has_unknown_archive_end(source)?;
        let mut entry = self.execute_decision(signed, digest, &role);
        let signature_hash = (self.registry.rules_version >= RulesVersion::V3).then(|| {
            verified.map_or_else(
                || signed.compute_signature_hash(),
                |verified| verified.signature_hash,
            )
        });
        entry.record.log_hash = entry.compute_log_hash(signature_hash);
        self.registry.log_head = LogHead::from(&entry.record);
        self.effects.changes.push(RecordChange {
            table: Table::Decisions,
            key: digest.0.to_vec(),
            value: codec::encode(&entry.record),
        });
        self.effects.records.push(entry.record.clone());
        Ok(Some(entry))
    }

    /// Applies `registration` if it is valid (R11).
    pub fn apply_key_registration(&mut self, registration: &KeyRegistration) {
        if self.registry.verify_key_registration(registration).is_ok() {
            let registered = (
                registration.registration_index + 1,
                registration.attestation_key.clone(),
            );
            self.registry
                .configuration
                .next_attestation_keys
                .insert(registration.replica_id, registered);
            self.pending.is_configuration_changed = true;
        }
    }

    /// Creates one new version of each site whose grants changed, and the records to persist.
    pub fn finish(self) -> BlockEffects {
        let Self {
            registry,
            pending,
            mut effects,
            ..
        } = self;
        for site_id in &pending.grant_site_ids {
            effects.site_updates.extend(
                registry
                    .sites
                    .get_mut(site_id)
                    .and_then(Site::commit_version),
            );
        }
        let mut add_record = |record: StateRecord| effects.changes.push(record.into());
        registry.log_time = registry.log_time.max(pending.log_time);
        add_record(match registry.log_time {
            Some(time) => StateRecord::TimedHead(registry.height, registry.log_head, time),
            None => StateRecord::Head(registry.height, registry.log_head),
        });
        if pending.is_configuration_changed {
            add_record(StateRecord::Configuration(registry.configuration.clone()));
        }
        for site_id in &pending.definition_site_ids {
            add_record(StateRecord::SiteDefinition(
                registry.sites[site_id].get_definition().clone(),
            ));
        }
        for site_id in pending.grant_site_ids.union(&pending.definition_site_ids) {
            add_record(StateRecord::SiteHeader(
                registry.sites[site_id].get_header().clone(),
            ));
        }
        if pending.is_rules_version_changed {
            add_record(StateRecord::RulesVersion(registry.rules_version));
            if !registry.gateway_keys.is_required {
                add_record(StateRecord::GatewayKeysOptional);
            }
        }
        for scope in pending.limit_scopes {
            let count = registry.get_limit_usage(scope);
            add_record(StateRecord::LimitUsage(LimitUsage { scope, count }));
        }
        for key in pending.hourly_keys {
            add_record(StateRecord::HourlyUsage(
                key,
                registry.hourly_usage[&key].clone(),
            ));
        }
        for (robot_id, revocations) in pending.revocations {
            add_record(StateRecord::Revocations(robot_id, revocations));
        }
        for robot_id in pending.fact_robot_ids {
            let facts = registry.robot_facts[&robot_id].clone();
            add_record(StateRecord::RobotFacts(robot_id, facts));
        }
        pending.robot_bases.into_iter().for_each(&mut add_record);
        for (robot_id, record) in pending.robots {
            add_record(StateRecord::Robot(robot_id, record));
        }
        pending
            .retired_keys
            .into_iter()
            .map(StateRecord::RetiredRobotKey)
            .for_each(add_record);
        effects
    }

    /// Executes the authenticated decision `signed`, and returns its log entry without its hash.
    pub(crate) fn execute_decision(
        &mut self,
        signed: &SignedDecision,
        digest: DecisionDigest,
        role: &Role,
    ) -> LogEntry {
        let signer_names = if signed.decision.is_by_replicas() {
            self.registry
                .get_trust_bundle()
                .iter_replica_ids()
                .map(format_replica_name)
                .collect()
        } else {
            signed
                .approvals
                .iter()
                .filter_map(|approval| self.registry.find_operator(&approval.signer))
                .map(|signer| signer.name.clone())
                .collect()
        };
        // Only log entries advance the time, so that a replay of the log arrives at the same one.
        self.pending.log_time = self.time.map(|time| time.log_time);
        let command = &signed.decision.command;
        let author = signed.decision.author;
        let guard = self.registry.removal_guards.set_guard(author, digest, None);
        if guard.is_some() {
            let record = StateRecord::RemovalGuard(author, digest, None);
            self.effects.changes.push(record.into());
        }
        let context = EntryContext {
            author,
            guard,
            role,
            digest,
            time: self
                .time
                .map_or(signed.decision.created_at, |time| time.clock_reading),
            is_bulk_retirement: self
                .registry
                .is_bulk_retirement(command.get_robot_changes()),
            is_growth_limited: self.is_growth_limited,
        };
        let outcomes = self.execute_limited_command(command, &context);
        LogEntry {
            previous_log_hash: self.registry.log_head.log_hash,
            signed: signed.clone(),
            signer_names,
            record: DecisionRecord {
                digest,
                epoch: self.registry.get_trust_bundle().epoch,
                height: self.registry.height,
                time: self.time,
                sequence: self.registry.log_head.sequence + 1,
                log_hash: Digest::ZERO,
                outcomes,
            },
        }
    }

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

    pub(crate) fn change_gateway_keys(
        &mut self,
        change: &GatewayKeyChange,
        sequence: u64,
    ) -> Result<(), EntryError> {
        let (keys, records) = self.registry.gateway_keys.apply_change(change, sequence)?;
        self.registry.gateway_keys = keys.into();
        self.effects
            .changes
            .extend(records.into_iter().map(RecordChange::from));
        Ok(())
    }

    /// Does [`Self::execute_command`] within the author's hourly limit.
    fn execute_limited_command(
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

    fn change_records(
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

    fn retire_replica_keys(&mut self, fingerprints: impl IntoIterator<Item = Digest>) {
        for fingerprint in fingerprints {
            self.registry.retired_replica_keys.insert(fingerprint);
            self.effects
                .changes
                .push(StateRecord::RetiredReplicaKey(fingerprint).into());
        }
    }

    /// Removing an operator needs the approval threshold, so this never does that.
    fn retire_access_keys(
        &mut self,
        operator_keys: &[Digest],
        gateway_keys: &[Digest],
    ) -> Result<(), EntryError> {
        let configuration = &mut self.registry.configuration;
        if operator_keys
            .iter()
            .any(|key| configuration.operators.contains_key(key))
        {
            return Err(EntryError::OperatorExists);
        }
        let mut removed_keys = configuration.removed_operator_keys.clone();
        removed_keys.extend(operator_keys);
        if removed_keys.len() > crate::limits::RETIRED_OPERATOR_KEY_COUNT_MAX {
            return Err(EntryError::TooManyOperators);
        }
        configuration.removed_operator_keys = removed_keys;
        self.pending.is_configuration_changed = true;
        for &fingerprint in gateway_keys {
            Arc::make_mut(&mut self.registry.gateway_keys).set_record(fingerprint, None);
            self.effects
                .changes
                .push(StateRecord::GatewayKey(fingerprint, None).into());
        }
        Ok(())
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

    /// Returns the new configuration version.
    fn change_configuration(
        &mut self,
        expected: u64,
        change: &ConfigurationChange,
    ) -> Result<u64, EntryError> {
        let has_retired_key = matches!(change, ConfigurationChange::ReplaceReplica { keys, .. }
            if [&keys.identity_key, &keys.attestation_key].into_iter().any(|key| self.registry.is_retired_replica_key(key)));
        let configuration = &mut self.registry.configuration;
        // Additions commute, so one may have been approved before other additions applied.
        let is_addition = matches!(change, ConfigurationChange::AddOperator(_))
            && self.registry.rules_version >= RulesVersion::V2;
        let addition_count = self.registry.operator_addition_count;
        let valid_versions = configuration.version - addition_count..=configuration.version;
        let is_unconditional = expected == crate::Configuration::ANY_VERSION
            && matches!(change, ConfigurationChange::RemoveOperator(_))
            && self.registry.rules_version >= RulesVersion::V5;
        if !(is_unconditional || is_addition && valid_versions.contains(&expected)) {
            configuration.check_version(expected)?;
        }
        if change.changes_epoch() && self.effects.next_trust_bundle.is_some() {
            return Err(EntryError::EpochAlreadyChanged);
        }
        if has_retired_key {
            return Err(EntryError::InvalidReplicaKeys);
        }
        if let ConfigurationChange::SetPeerCells(cells) = change {
            self.change_records(|registry| registry.set_peer_cells(cells))?;
        }
        if let ConfigurationChange::PruneLog(end) = change {
            let record = self.registry.prune_log(end, self.is_archive_end_unknown)?;
            self.effects.changes.push(record.into());
        }
        if let ConfigurationChange::ChangeSiteSettings(site_id, change) = change {
            let site = self.registry.get_site_mut(*site_id)?;
            change.check_site(site)?;
            let record = site.settings.apply_change(*site_id, change);
            self.effects.changes.extend(record.map(RecordChange::from));
            self.pending.grant_site_ids.insert(*site_id);
        }
        let configuration = &mut self.registry.configuration;
        let previous_keys = change
            .changes_epoch()
            .then(|| configuration.list_replica_keys());
        configuration.apply_change(change)?;
        if change.changes_epoch() {
            self.effects.next_trust_bundle = Some(configuration.trust_bundle.clone());
        }
        if let Some(previous_keys) = previous_keys
            && self.registry.rules_version >= RulesVersion::V4
        {
            let retired_keys = &previous_keys - &configuration.list_replica_keys();
            self.retire_replica_keys(retired_keys);
        }
        if let ConfigurationChange::ActivateRules(version) = change {
            self.registry.rules_version = *version;
            self.pending.is_rules_version_changed = true;
        }
        self.pending.is_configuration_changed = true;
        let next_count = if is_addition { addition_count + 1 } else { 0 };
        if next_count != addition_count {
            self.registry.operator_addition_count = next_count;
            self.effects
                .changes
                .push(StateRecord::OperatorAdditionCount(next_count).into());
        }
        Ok(self.registry.configuration.version)
    }
}
