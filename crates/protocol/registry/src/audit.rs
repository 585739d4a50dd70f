//! The audit log: a hash chain over every applied decision, starting at the genesis hash.
//!
//! A receipt signs the chain's hash, so the acknowledgement of one decision authenticates the whole
//! log before it, and no commit certificate has to be kept for audit. From rules version 3 on, the
//! chain covers only a hash of each decision's signatures, so that a backup can omit them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{ClusterId, Digest, Epoch, Height, Signature, WallTime};

use crate::{
    BlockExecutor, Command, DecisionRecord, EntryError, Genesis, GenesisError, LogHead, LogOrigin,
    Outcome, RecordChange, Registry, Rejection, RestoreOptions, Role, SignedDecision, StateRecords,
};

/// One applied decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    /// The `log_hash` of the previous entry, or the genesis hash.
    pub previous_log_hash: Digest,
    /// The decision as its block held it.
    pub signed: SignedDecision,
    /// The operator name of each approval at the time.
    pub signer_names: Vec<String>,
    /// The result.
    pub record: DecisionRecord,
}

/// Why an audit log is invalid. Each variant holds the sequence of the first invalid entry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum AuditError {
    #[error("log entry {0} does not match its hashes")]
    HashMismatch(u64),
    #[error("log entry {0} is missing or does not follow its predecessor")]
    BrokenChain(u64),
    #[error("log entry {0} is not authorized: {1}")]
    Unauthorized(u64, Rejection),
    #[error("log entry {0} has a result that differs from its replay")]
    ResultMismatch(u64),
}

impl LogEntry {
    /// Returns the name of the decision's author.
    pub fn get_author_name(&self) -> &str {
        if self.signed.decision.is_by_replicas() {
            return "(replicas)";
        }
        if self.signed.decision.is_by_restore() {
            return "(restore)";
        }
        let mut signers = self.signed.approvals.iter().zip(&self.signer_names);
        let author = signers.find(|(approval, _)| approval.signer == self.signed.decision.author);
        author.map_or("", |(_, name)| name)
    }

    /// Returns the time of this entry (R13). An entry from before rules version 5 has only its
    /// author's clock reading. Those, and times across a step of all clocks, need not be in order.
    pub fn get_time(&self) -> WallTime {
        self.record
            .time
            .map_or(self.signed.decision.created_at, |time| {
                time.get_decision_time()
            })
    }

    /// Checks that `record.log_hash` covers every other field. An entry that passes is authentic if
    /// that hash is, and then so is its `previous_log_hash`.
    pub fn verify_hashes(&self) -> Result<(), AuditError> {
        if self.signed.compute_digest() != self.record.digest
            || self.find_signature_hash().is_none()
                && self.compute_log_hash(None) != self.record.log_hash
        {
            return Err(AuditError::HashMismatch(self.record.sequence));
        }
        Ok(())
    }

    /// Checks the entry's hashes, and that it directly follows `head`.
    pub fn verify_successor(&self, head: &LogHead) -> Result<(), AuditError> {
        self.check_predecessor(head)?;
        self.verify_hashes()
    }

    fn check_predecessor(&self, head: &LogHead) -> Result<(), AuditError> {
        let expected_sequence = head.sequence.saturating_add(1);
        if self.previous_log_hash != head.log_hash || self.record.sequence != expected_sequence {
            return Err(AuditError::BrokenChain(expected_sequence));
        }
        Ok(())
    }

    /// Returns the hash of the approvals' signatures, if `record.log_hash` covers it in their place.
    pub fn find_signature_hash(&self) -> Option<Digest> {
        let hash =
            (self.find_omitted_hash()).unwrap_or_else(|| self.signed.compute_signature_hash());
        Some(hash).filter(|hash| self.compute_log_hash(Some(*hash)) == self.record.log_hash)
    }

    /// Replaces the signatures by their `hash`, as a backup does. A restored cluster stores its
    /// inherited entries in this form.
    pub fn omit_signatures(&mut self, hash: Digest) {
        for approval in &mut self.signed.approvals {
            approval.signature = Signature::from_bytes(&hash.0);
        }
    }

    /// Returns false after [`Self::omit_signatures`].
    pub fn has_signatures(&self) -> bool {
        self.find_omitted_hash().is_none()
    }

    /// Returns whether a correct replica of `cluster_id` can store the entry in this form. Otherwise a
    /// faulty one could strip the signatures of a decision without changing the log hash.
    pub fn is_storable_in(&self, cluster_id: ClusterId) -> bool {
        self.has_signatures() || self.signed.decision.cluster_id != cluster_id
    }

    /// No signature is as short as a hash.
    fn find_omitted_hash(&self) -> Option<Digest> {
        let signature = &self.signed.approvals.first()?.signature;
        signature.as_bytes().try_into().ok().map(Digest)
    }

    /// Computes the value of `record.log_hash`. A `signature_hash` replaces the signatures.
    pub fn compute_log_hash(&self, signature_hash: Option<Digest>) -> Digest {
        let DecisionRecord {
            digest,
            epoch,
            height: _,
            time: _,
            sequence,
            log_hash: _,
            outcomes,
        } = &self.record;
        let result = (
            digest,
            epoch,
            self.record.get_block_stamp(),
            sequence,
            outcomes,
        );
        if let Some(signature_hash) = signature_hash {
            let signers =
                Vec::from_iter(self.signed.approvals.iter().map(|approval| approval.signer));
            let approvals = (signers, signature_hash);
            return Digest::compute(
                "qlease/log/3",
                &(
                    self.previous_log_hash,
                    approvals,
                    &self.signer_names,
                    result,
                ),
            );
        }
        Digest::compute(
            "qlease/log",
            &(
                self.previous_log_hash,
                &self.signed.approvals,
                &self.signer_names,
                result,
            ),
        )
    }
}

/// Computes the parent digest, under rules version 3, of the block after the one with `block_digest`.
///
/// It covers the `log_hash` after that block, so one commit certificate authenticates the whole log.
pub fn compute_parent_digest(block_digest: Digest, log_hash: Digest) -> Digest {
    Digest::compute("qlease/parent", &(block_digest, log_hash))
}

/// Replays an audit log: checks the hash chain, every signature and role, and every outcome.
///
/// The caller authenticates the end of the log, with an [`Acknowledgement`](crate::Acknowledgement).
#[derive(Debug)]
pub struct LogVerifier {
    registry: Registry,
    /// The registry's state records by key, if the caller needs them.
    records: Option<StateRecords>,
    /// The height of the last restore.
    restore_height: Option<Height>,
}

impl LogVerifier {
    /// Starts at `genesis`.
    pub fn new(genesis: &Genesis) -> Result<Self, GenesisError> {
        Self::from_origin(&LogOrigin::Genesis(genesis.clone()), false)
    }

    /// Starts at `origin`. With `keeps_records`, [`Self::into_state`] has the state's records.
    pub fn from_origin(origin: &LogOrigin, keeps_records: bool) -> Result<Self, GenesisError> {
        let (registry, records) = origin.create_state()?;
        Ok(Self {
            registry,
            records: keeps_records.then_some(records),
            restore_height: None,
        })
    }

    /// Appends and returns the entries of a restore. `replica_keys` has the fingerprints of every key
    /// that a replica of the log's cluster has had.
    pub fn append_restore(
        &mut self,
        options: &RestoreOptions,
        replica_keys: &BTreeSet<Digest>,
    ) -> Result<Vec<LogEntry>, GenesisError> {
        let (height, mut entries) = (self.registry.height.next(), Vec::new());
        for decision in self.registry.plan_restore(options, replica_keys)? {
            let approvals = Vec::new();
            let signed = SignedDecision {
                decision,
                approvals,
            };
            // No replica has checked the creator's clock, so the entries must not advance the log's time.
            let mut entry = self.execute_block(height, false, |block| {
                block.execute_decision(&signed, signed.compute_digest(), &Role::Administrator)
            });
            if let Some(Outcome::Rejected(error)) = entry
                .record
                .outcomes
                .iter()
                .find(|outcome| !outcome.is_applied())
            {
                return Err((*error).into());
            }
            entry.record.log_hash = entry.compute_log_hash(Some(signed.compute_signature_hash()));
            self.registry.log_head = LogHead::from(&entry.record);
            entries.push(entry);
        }
        // An empty block stores the head with the last entry's hash.
        let changes = self.registry.begin_block(height).finish().changes;
        self.store_records(changes);
        Ok(entries)
    }

    /// Verifies and replays the next entry. After an error the verifier must be discarded.
    pub fn add_entry(&mut self, entry: &LogEntry) -> Result<(), AuditError> {
        entry.verify_successor(&self.registry.log_head)?;
        self.replay_entry(entry, true)
    }

    /// Does [`Self::add_entry`] without signatures. The caller has verified the entry's own hashes.
    pub fn add_unsigned_entry(&mut self, entry: &LogEntry) -> Result<(), AuditError> {
        entry.check_predecessor(&self.registry.log_head)?;
        self.replay_entry(entry, false)
    }

    /// Returns the end of the entries so far.
    pub fn get_head(&self) -> LogHead {
        self.registry.log_head
    }

    /// Returns the state after the entries so far, with the limits of [`Self::into_registry`].
    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    /// Returns whether a block of `epoch` would apply `signed` next, unless it was applied before.
    pub fn is_authorized(&self, signed: &SignedDecision, epoch: Epoch) -> bool {
        self.find_role(signed, epoch, true).is_ok()
    }

    fn find_role(
        &self,
        signed: &SignedDecision,
        epoch: Epoch,
        has_signatures: bool,
    ) -> Result<&Role, Rejection> {
        // The replay knows only the replicas of the genesis state. Their successors' approvals are
        // authenticated by the log's end, like the epochs.
        let has_unknown_signers =
            signed.decision.is_by_replicas() && epoch > self.registry.get_trust_bundle().epoch;
        if has_signatures && !has_unknown_signers {
            return self
                .registry
                .authenticate_decision(signed, signed.compute_digest(), false);
        }
        signed
            .validate()
            .map_err(|error| Rejection::Invalid(error.to_string()))?;
        self.registry.authorize_decision(signed)
    }

    fn replay_entry(&mut self, entry: &LogEntry, has_signatures: bool) -> Result<(), AuditError> {
        let record = &entry.record;
        // A log that predates the cluster-wide limits may exceed them, and must still restore.
        let is_growth_limited = record.outcomes.iter().any(|outcome| {
            matches!(
                outcome,
                Outcome::Rejected(
                    EntryError::TooManyUnenrolledIds | EntryError::TooManyRetiredKeys
                )
            )
        });
        let role = if entry.signed.decision.is_by_restore() {
            self.authorize_restore(entry)
        } else {
            self.find_role(&entry.signed, record.epoch, has_signatures)
                .cloned()
        };
        let check_ends = |time: crate::BlockTime| {
            self.registry
                .check_signer_ends(&entry.signed, time.clock_reading)
        };
        let role = record.time.map_or(Ok(()), check_ends).and(role);
        let role =
            role.map_err(|rejection| AuditError::Unauthorized(record.sequence, rejection))?;
        let replayed = self.execute_block(record.height, is_growth_limited, |block| {
            block.set_time(record.time.map(|time| time.clock_reading));
            // A replay keeps no earlier records. The log's end authenticates this outcome.
            block.is_archive_end_unknown =
                record.outcomes == [Outcome::Rejected(EntryError::UnknownArchiveEnd)];
            block.execute_decision(&entry.signed, record.digest, &role)
        });

        let command = &entry.signed.decision.command;
        if matches!(command, Command::Configure { change, .. } if change.changes_epoch()) {
            // Key registrations are not decisions, so the replay cannot start an epoch. The
            // closings of R11 authenticate each epoch instead.
            if let [Outcome::Applied { .. }] = record.outcomes[..] {
                self.registry.configuration.version += 1;
                self.registry.operator_addition_count = 0;
            }
        } else if replayed.record.outcomes != record.outcomes {
            return Err(AuditError::ResultMismatch(record.sequence));
        }
        if replayed.signer_names != entry.signer_names || replayed.record.time != record.time {
            return Err(AuditError::ResultMismatch(record.sequence));
        }
        self.registry.log_head = LogHead::from(record);
        Ok(())
    }

    /// The entries of a restore have no approval. They start with a `Restore`, and share its height.
    fn authorize_restore(&mut self, entry: &LogEntry) -> Result<Role, Rejection> {
        let height = Some(entry.record.height);
        if let Command::Restore(restore) = &entry.signed.decision.command
            && restore.log_start == self.registry.lineage.log_start
        {
            self.restore_height = height;
        } else if self.restore_height != height
            || matches!(entry.signed.decision.command, Command::Restore(_))
        {
            return Err(Rejection::UnknownOperator(entry.signed.decision.author));
        }
        Ok(Role::Administrator)
    }

    fn execute_block(
        &mut self,
        height: Height,
        is_growth_limited: bool,
        execute_entry: impl FnOnce(&mut BlockExecutor<'_>) -> LogEntry,
    ) -> LogEntry {
        let mut block = BlockExecutor::new(&mut self.registry, height, is_growth_limited);
        let entry = execute_entry(&mut block);
        let changes = block.finish().changes;
        self.store_records(changes);
        entry
    }

    fn store_records(&mut self, changes: impl IntoIterator<Item = RecordChange>) {
        if let Some(records) = &mut self.records {
            records.extend(changes.into_iter().map(|change| (change.key, change.value)));
        }
    }

    /// Returns the robots, sites and operators after the last entry. The trust bundle is that of the
    /// origin or the last restore, and site versions count decisions instead of blocks.
    pub fn into_registry(self) -> Registry {
        self.registry
    }

    /// Returns the state and its records. They agree only after [`Self::append_restore`].
    pub fn into_state(self) -> (Registry, StateRecords) {
        (self.registry, self.records.unwrap_or_default())
    }
}
