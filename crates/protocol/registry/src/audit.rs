//! The audit log: a hash chain over every applied decision, starting at the genesis hash.
//!
//! A receipt signs the chain's hash, so the acknowledgement of one decision authenticates the whole
//! log before it, and no commit certificate has to be kept for audit. From rules version 3 on, the
//! chain covers only a hash of each decision's signatures, so that a backup can omit them.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Epoch, WallTime};

use crate::{
    BlockExecutor, Command, DecisionRecord, EntryError, Genesis, GenesisError, LogHead, Outcome,
    Registry, Rejection, Role, SignedDecision,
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
        let mut signers = self.signed.approvals.iter().zip(&self.signer_names);
        let author = signers.find(|(approval, _)| approval.signer == self.signed.decision.author);
        author.map_or("", |(_, name)| name)
    }

    /// Returns the log's time at this entry (R13). An entry from before rules version 5 has only its
    /// author's clock reading, which need not be in order.
    pub fn get_time(&self) -> WallTime {
        self.record
            .time
            .map_or(self.signed.decision.created_at, |time| time.log_time)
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
        Some(self.signed.compute_signature_hash())
            .filter(|hash| self.compute_log_hash(Some(*hash)) == self.record.log_hash)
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
}

impl LogVerifier {
    /// Starts at `genesis`.
    pub fn new(genesis: &Genesis) -> Result<Self, GenesisError> {
        Ok(Self {
            registry: Registry::create(genesis)?.0,
        })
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
        let role = self
            .find_role(&entry.signed, record.epoch, has_signatures)
            .cloned();
        let mut block = BlockExecutor::new(&mut self.registry, record.height, is_growth_limited);
        block.set_time(record.time.map(|time| time.clock_reading));
        let replayed = role.map(|role| block.execute_decision(&entry.signed, record.digest, &role));
        block.finish();
        let replayed =
            replayed.map_err(|rejection| AuditError::Unauthorized(record.sequence, rejection))?;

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

    /// Returns the robots, sites and operators after the last entry. The trust bundle is that of
    /// genesis, and site versions count decisions instead of blocks.
    pub fn into_registry(self) -> Registry {
        self.registry
    }
}
