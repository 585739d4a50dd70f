//! The replicated state: its creation, loading, and the execution of blocks.

use std::ops::ControlFlow;

use qlease_consensus::{CommittedBlock, Tip, ValidatorSet};
use qlease_core::feed::SiteUpdate;
use qlease_core::{Digest, Height, TrustBundle, codec};
use qlease_registry::{
    DecisionRecord, Genesis, Registry, RegistryLoader, RulesVersion, compute_parent_digest,
    encode_log_key,
};

use super::block_store::{BlockEncoder, create_block_deletion, find_first_height, read_blocks};
use super::context::Context;
use super::mempool::Mempool;
use super::records::{BUNDLES, DISK_STATUS, DiskStatus, RegistryRecords, TIP};
use crate::ReplicaError;
use crate::event::CommittedVersion;
use crate::message::Payload;
use crate::storage::{Storage, StorageError, Table, View, Write};

/// The attester hashes an update of up to this many changes itself, which takes about 1 ms.
const HASHED_CHANGE_COUNT_MAX: usize = 256;

/// The disk stores audit entries in portions of this size while later decisions execute. At 150 MB/s
/// one takes 7 ms, which is several times the fixed cost of its sync.
const STAGED_BYTES_MIN: usize = 1 << 20;

/// Writes the first state of a new cluster to `storage`, and returns false if it is not empty.
///
/// R6: this and a restore are the only ways for a replica to get state without its peers.
pub fn initialize_storage(
    storage: &mut dyn Storage,
    genesis: &Genesis,
) -> Result<bool, ReplicaError> {
    if is_initialized(storage)? {
        return Ok(false);
    }
    let view = storage.open_view()?;
    let mut writes = create_leftover_deletions(&*view)?;
    let changes = Registry::create(genesis)?.1.changes;
    writes.extend(RegistryRecords::new(view).create_writes(changes, genesis.rules_version)?);
    writes.extend(create_start_writes(
        &Tip::genesis(genesis.compute_hash()),
        &genesis.trust_bundle,
    ));
    storage.commit(writes)?;
    Ok(true)
}

/// Creates the writes that delete what an interrupted initialization has written.
pub(super) fn create_leftover_deletions(view: &dyn View) -> Result<Vec<Write>, StorageError> {
    let mut writes = Vec::new();
    for table in [
        Table::State,
        Table::Audit,
        Table::Results,
        Table::DigestIndex,
    ] {
        view.scan(table, &[], &mut |_, _| {
            writes.push(Write::Clear(table));
            ControlFlow::Break(())
        })?;
    }
    Ok(writes)
}

/// Creates the writes that complete the first state of the cluster with `bundle`.
pub(super) fn create_start_writes(tip: &Tip, bundle: &TrustBundle) -> [Write; 3] {
    let status = DiskStatus {
        has_state: true,
        has_audit_log: true,
        has_votes: true,
        ..DiskStatus::default()
    };
    [
        TIP.create_write(tip),
        BUNDLES.create_epoch_write(bundle.epoch, bundle),
        DISK_STATUS.create_write(&status),
    ]
}

/// Returns whether `storage` has a first state, or a replica has begun to fetch one.
pub(crate) fn is_initialized(storage: &dyn Storage) -> Result<bool, StorageError> {
    let status = DISK_STATUS.read_value::<DiskStatus>(&*storage.open_view()?)?;
    Ok(status.is_some())
}

pub(super) struct State {
    pub(super) registry: Registry,
    pub(super) tip: Tip,
    pub(super) validators: ValidatorSet,
    /// The lowest height whose block is stored, or the next height if none is.
    pub(super) first_block_height: Height,
}

/// The effects of blocks that are executed in memory and not yet durable.
pub(super) struct Batch {
    pub(super) registry_records: RegistryRecords,
    pub(super) writes: Vec<Write>,
    pub(super) versions: Vec<CommittedVersion>,
    pub(super) decisions: Vec<DecisionRecord>,
}

impl Batch {
    pub(super) fn new(view: Box<dyn View>) -> Self {
        Self {
            registry_records: RegistryRecords::new(view),
            writes: Vec::new(),
            versions: Vec::new(),
            decisions: Vec::new(),
        }
    }
}

impl State {
    pub(super) fn load(view: &dyn View) -> Result<Self, ReplicaError> {
        let tip: Tip = TIP
            .read_value(view)?
            .ok_or_else(|| StorageError::Corrupt("the tip of the log is missing".into()))?;
        let mut loader = RegistryLoader::new();
        let mut result = Ok(());
        view.scan(Table::State, &[], &mut |key, value| {
            result = loader.add_record(key, value);
            if result.is_ok() {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        let registry = result.and_then(|()| loader.finish())?;
        Ok(Self {
            validators: ValidatorSet::new(registry.get_trust_bundle()),
            first_block_height: find_first_height(view)?.unwrap_or(tip.next_height()),
            registry,
            tip,
        })
    }

    /// Executes the last block again if a build without its rules version applied it as empty.
    pub(super) fn complete_activation(
        &mut self,
        context: &mut Context,
    ) -> Result<(), ReplicaError> {
        let view = context.storage.open_view()?;
        // A block that was applied as empty refers to no audit entry, so a damaged one excludes it.
        let blocks = context.handle_audit_damage(read_blocks(&*view, self.tip.height))?;
        let Some(committed) = blocks.into_iter().next() else {
            return Ok(());
        };
        let payload = Payload::decode(&committed.block.payload).unwrap_or_default();
        let mut commands = payload
            .decisions
            .iter()
            .map(|signed| &signed.decision.command);
        if commands.all(|command| command.get_rules_version() <= self.registry.get_rules_version())
        {
            return Ok(());
        }
        let mut batch = Batch::new(view);
        self.execute_block(&committed, &Mempool::default(), &mut batch, context)?;
        Ok(context.storage.commit(batch.writes)?)
    }

    /// Executes a verified block that follows the tip, and returns its payload.
    pub(super) fn execute_block(
        &mut self,
        committed: &CommittedBlock,
        mempool: &Mempool,
        batch: &mut Batch,
        context: &mut Context,
    ) -> Result<Payload, ReplicaError> {
        let block = &committed.block;
        // Correct replicas vote only for payloads that decode.
        let payload = Payload::decode(&block.payload).unwrap_or_default();
        let rules_version = self.registry.get_rules_version();
        let mut executor = self.registry.begin_block(block.height);
        executor.set_time(payload.clock_reading);
        payload
            .key_registrations
            .iter()
            .for_each(|registration| executor.apply_key_registration(registration));
        // An activation goes first, in the state in which the voters found it valid.
        let mut decisions = Vec::from_iter(&payload.decisions);
        decisions.sort_by_key(|signed| !signed.decision.command.activates_rules());
        let mut encoder = BlockEncoder::new(committed, &payload.decisions);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for signed in decisions {
            let entry =
                executor.apply_verified_decision(signed, &batch.registry_records, |digest| {
                    Some(&mempool.get_decision(digest)?.decision)
                })?;
            if let Some(entry) = entry {
                let (sequence, value) = (entry.record.sequence, codec::encode(&entry));
                batch
                    .writes
                    .extend(context.search_index.add_entry(sequence, &entry));
                encoder.add_entry(sequence, &value);
                byte_count += value.len();
                entries.push(Write::Put(
                    Table::Audit,
                    encode_log_key(sequence).into(),
                    value,
                ));
            }
            if byte_count >= STAGED_BYTES_MIN {
                context.storage.stage_writes(std::mem::take(&mut entries))?;
                byte_count = 0;
            }
        }
        batch.writes.extend(entries);
        batch.writes.push(encoder.into_write());
        let effects = executor.finish();
        let mut digest = committed.certificate.block_digest;
        if self.registry.get_rules_version() >= RulesVersion::V3 {
            digest = compute_parent_digest(digest, self.registry.log_head().log_hash);
        } else if self.registry.get_rules_version() != rules_version {
            // A replica without the new rules has applied this block as an empty one. It expects
            // another parent digest, so it rejects every later block and only falls behind.
            digest = Digest::compute("qlease/activation", &digest);
        }
        self.tip = Tip {
            height: block.height,
            digest,
            author: block.author,
        };
        let records = &mut batch.registry_records;
        batch
            .writes
            .extend(records.create_writes(effects.changes, self.registry.get_rules_version())?);
        batch.decisions.extend(effects.records);
        batch.versions.extend(
            effects
                .site_updates
                .into_iter()
                .map(|update| self.create_version(update)),
        );
        batch.writes.push(TIP.create_write(&self.tip));
        if let Some(bundle) = effects.next_trust_bundle {
            self.validators = ValidatorSet::new(&bundle);
            batch
                .writes
                .push(BUNDLES.create_epoch_write(bundle.epoch, &bundle));
        }
        Ok(payload)
    }

    /// Deletes all but the last `retained_count` blocks. The audit table keeps their decisions.
    pub(super) fn prune_blocks(&mut self, retained_count: u64, batch: &mut Batch) {
        while self.tip.next_height().0 - self.first_block_height.0 > retained_count {
            batch
                .writes
                .push(create_block_deletion(self.first_block_height));
            self.first_block_height = self.first_block_height.next();
        }
    }

    pub(super) fn list_current_versions(&self) -> Vec<CommittedVersion> {
        let versions = self.registry.iter_sites().map(|site| {
            let changes = (site.iter_grants()).map(|grant| (grant.index, Some(grant.clone())));
            CommittedVersion {
                update: SiteUpdate {
                    header: site.get_header().clone(),
                    changes: changes.collect(),
                },
                is_loaded: true,
                tree: Some(site.get_tree().clone()),
            }
        });
        versions.collect()
    }

    fn create_version(&self, update: SiteUpdate) -> CommittedVersion {
        let site = self.registry.get_site(update.header.site);
        let site = site.filter(|_| update.changes.len() > HASHED_CHANGE_COUNT_MAX);
        CommittedVersion {
            tree: site.map(|site| site.get_tree().clone()),
            is_loaded: false,
            update,
        }
    }
}
