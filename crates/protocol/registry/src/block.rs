//! Applies the contents of one block.
//!
//! Execution is total and deterministic: it verifies each item against the state at that point of
//! the log and skips an invalid one, so a faulty proposer cannot make replicas diverge. The work is
//! proportional to the block's entries, never to the fleet.

mod commands;
mod configuration;

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::feed::SiteUpdate;
use qlease_core::{Digest, Height, RobotId, SiteId, TrustBundle, WallTime, codec};

use crate::records::StateRecord;
use crate::robot_change::EntryContext;
use crate::rules::format_replica_name;
use crate::{
    BlockTime, DecisionDigest, DecisionRecord, KeyRegistration, LimitScope, LimitUsage, LogEntry,
    LogHead, RecordChange, RecordSource, Registry, Revocations, RobotRecord, Role, RulesVersion,
    SignedDecision, Site, StorageError, Table, VerifiedDecision, encode_log_key,
    find_stored_decision,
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
}
