//! Operators, the approval threshold and the replica set.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Epoch, PublicKey, ReplicaId, ReplicaKeys, SignatureSuite, TrustBundle};

use crate::limits::OPERATOR_COUNT_MAX;
use crate::{
    ConfigurationChange, EntryError, Operator, Registry, Role, RulesVersion, SignedDecision,
};

/// The part of the state that only a threshold of administrators can change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Configuration {
    /// The number of configuration changes since genesis.
    pub version: u64,
    /// The bundle of the newest epoch in the log.
    pub trust_bundle: TrustBundle,
    /// How many administrators must approve a configuration change.
    pub approval_threshold: u8,
    /// The operators by key fingerprint.
    pub operators: BTreeMap<Digest, Operator>,
    /// The fingerprints of removed operators' keys, which cannot be added again. A rejected decision
    /// leaves no record, so a faulty replica could otherwise have it applied under the new role.
    pub removed_operator_keys: BTreeSet<Digest>,
    /// For each replica, its registration count in this epoch and its latest registered key (R11).
    pub next_attestation_keys: BTreeMap<ReplicaId, (u64, PublicKey)>,
}

impl Configuration {
    /// The expected version of an operator's removal that applies at any version. Needs rules version 5.
    pub const ANY_VERSION: u64 = u64::MAX;

    /// Counts the approvals of `signed` that name an administrator.
    pub fn count_approvals(&self, signed: &SignedDecision) -> u8 {
        let signers =
            (signed.approvals.iter()).filter_map(|approval| self.operators.get(&approval.signer));
        let count = signers
            .filter(|signer| signer.role == Role::Administrator)
            .count();
        count.try_into().unwrap_or(u8::MAX)
    }

    /// Returns the number of administrators without an end.
    fn count_administrators(&self) -> u32 {
        let operators = self.operators.values();
        operators
            .filter(|operator| operator.is_permanent_administrator())
            .count() as u32
    }

    pub(crate) fn check_version(&self, expected: u64) -> Result<(), EntryError> {
        let actual = self.version;
        if expected != actual {
            return Err(EntryError::VersionConflict { expected, actual });
        }
        Ok(())
    }

    /// Applies `change` without a version check. An error leaves the configuration unchanged.
    pub fn apply_change(&mut self, change: &ConfigurationChange) -> Result<(), EntryError> {
        match change {
            ConfigurationChange::AddOperator(operator) => self.add_operator(operator)?,
            ConfigurationChange::RemoveOperator(fingerprint) => {
                self.remove_operator(fingerprint)?
            }
            ConfigurationChange::SetOperatorLimits(fingerprint, limits) => {
                self.set_limits(fingerprint, limits)?
            }
            ConfigurationChange::SetApprovalThreshold(threshold) => {
                check_lockout(self.count_administrators(), *threshold)?;
                self.approval_threshold = *threshold;
            }
            ConfigurationChange::ReplaceReplica { replica_id, keys } => {
                self.start_next_epoch(self.trust_bundle.suite, Some((*replica_id, keys)))?;
            }
            ConfigurationChange::RotateAttestationKeys => {
                self.start_next_epoch(self.trust_bundle.suite, None)?
            }
            ConfigurationChange::ChangeSuite(suite) => self.start_next_epoch(*suite, None)?,
            // The registry holds the version, because clients of every release decode this type.
            ConfigurationChange::ActivateRules(_) => {}
            ConfigurationChange::SetPeerCells(_) => {}
            // The site holds its settings.
            ConfigurationChange::ChangeSiteSettings(..) => {}
            // The lineage holds the log's start.
            ConfigurationChange::PruneLog(_) => {}
        }
        self.version += 1;
        Ok(())
    }

    /// Returns whether a replica holds `key` now or has registered it.
    pub(crate) fn is_replica_key(&self, key: &PublicKey) -> bool {
        let mut replicas = self.trust_bundle.replicas.iter();
        replicas.any(|keys| keys.contains_key(key))
            || self
                .next_attestation_keys
                .values()
                .any(|(_, next_key)| next_key.has_same_root(key))
    }

    /// Lists the fingerprints of the root keys that replicas hold now or have registered.
    pub(crate) fn list_replica_keys(&self) -> BTreeSet<Digest> {
        let replicas = self.trust_bundle.replicas.iter();
        let held = replicas.flat_map(|keys| [&keys.identity_key, &keys.attestation_key]);
        let registered = self.next_attestation_keys.values().map(|(_, key)| key);
        held.chain(registered)
            .map(|key| key.get_root_key().compute_fingerprint())
            .collect()
    }

    fn add_operator(&mut self, operator: &Operator) -> Result<(), EntryError> {
        let fingerprint = operator.public_key.compute_fingerprint();
        let is_name_used = self
            .operators
            .values()
            .any(|other| other.name == operator.name);
        if is_name_used || self.operators.contains_key(&fingerprint) {
            return Err(EntryError::OperatorExists);
        }
        if self.removed_operator_keys.contains(&fingerprint) {
            return Err(EntryError::OperatorKeyRemoved);
        }
        if self.operators.len() == OPERATOR_COUNT_MAX {
            return Err(EntryError::TooManyOperators);
        }
        operator.limits.check_role(&operator.role)?;
        self.operators.insert(fingerprint, operator.clone());
        Ok(())
    }

    fn set_limits(
        &mut self,
        fingerprint: &Digest,
        limits: &crate::OperatorLimits,
    ) -> Result<(), EntryError> {
        let administrator_count = self.count_administrators();
        let operator = self
            .operators
            .get_mut(fingerprint)
            .ok_or(EntryError::UnknownOperator)?;
        limits.check_role(&operator.role)?;
        if operator.is_permanent_administrator() && limits.end.is_some() {
            check_lockout(administrator_count - 1, self.approval_threshold)?;
        }
        *operator.limits = limits.clone();
        Ok(())
    }

    fn remove_operator(&mut self, fingerprint: &Digest) -> Result<(), EntryError> {
        let operator = self
            .operators
            .get(fingerprint)
            .ok_or(EntryError::UnknownOperator)?;
        if operator.is_permanent_administrator() {
            check_lockout(self.count_administrators() - 1, self.approval_threshold)?;
        }
        self.operators.remove(fingerprint);
        self.removed_operator_keys.insert(*fingerprint);
        Ok(())
    }

    /// A replica without a registered key keeps its attestation key. Otherwise one faulty replica
    /// could block the replacement of another. A quorum of keys is always new, so the old keys that
    /// survive cannot certify anything in the closed epoch by themselves.
    fn start_next_epoch(
        &mut self,
        suite: SignatureSuite,
        replacement: Option<(ReplicaId, &ReplicaKeys)>,
    ) -> Result<(), EntryError> {
        let current = &self.trust_bundle;
        let mut next = current.clone();
        (next.epoch, next.suite) = (current.epoch.next(), suite);
        for (replica_id, (_, key)) in &self.next_attestation_keys {
            next.replicas[usize::from(replica_id.0)].attestation_key = key.clone();
        }
        if let Some((replica_id, keys)) = replacement {
            let replaced_keys = next
                .replicas
                .get_mut(usize::from(replica_id.0))
                .ok_or(EntryError::UnknownReplica)?;
            if self.is_replica_key(&keys.identity_key)
                || self.is_replica_key(&keys.attestation_key)
                || (suite == SignatureSuite::Delegated && keys.attestation_key.get_suite() != suite)
            {
                return Err(EntryError::InvalidReplicaKeys);
            }
            *replaced_keys = keys.clone();
        }
        if suite != SignatureSuite::Delegated {
            for keys in &mut next.replicas {
                keys.attestation_key = keys.attestation_key.get_root_key();
            }
        }
        next.validate()
            .map_err(|_| EntryError::InvalidReplicaKeys)?;

        let key_count = current
            .replicas
            .iter()
            .zip(&next.replicas)
            .map(|(old, new)| (&old.attestation_key, &new.attestation_key))
            .filter(|(old, new)| !old.has_same_root(new) && new.get_suite() == suite)
            .count();
        if key_count < current.get_quorum_size() {
            return Err(EntryError::MissingAttestationKeys {
                key_count: key_count as u8,
                quorum_size: current.get_quorum_size() as u8,
            });
        }
        self.trust_bundle = next;
        self.next_attestation_keys.clear();
        Ok(())
    }
}

impl Registry {
    /// Returns the fingerprints of the replica keys that were retired under rules version 4.
    pub fn get_retired_replica_keys(&self) -> &BTreeSet<Digest> {
        &self.retired_replica_keys
    }

    /// Returns whether `key` is of the first epoch or was retired under rules version 4, from which
    /// version on no replica can get such a key.
    pub(crate) fn is_retired_replica_key(&self, key: &PublicKey) -> bool {
        let mut first_keys = self.genesis.trust_bundle.replicas.iter();
        self.rules_version >= RulesVersion::V4
            && !self.configuration.is_replica_key(key)
            && (self
                .retired_replica_keys
                .contains(&key.get_root_key().compute_fingerprint())
                || first_keys.any(|keys| keys.contains_key(key)))
    }
}

fn check_lockout(administrator_count: u32, approval_threshold: u8) -> Result<(), EntryError> {
    if administrator_count < u32::from(approval_threshold) {
        return Err(EntryError::AdministratorLockout {
            administrator_count,
            approval_threshold,
        });
    }
    Ok(())
}

/// Fails if `change` would make a key valid again that a replica had in one of the `bundles` of the
/// cluster, and no longer has in `current`. The state lacks the keys that were retired before rules
/// version 4, so those who sign or accept the change check this.
/// Its expected version excludes a later change of the result.
pub fn check_retired_replica_keys<'a>(
    change: &ConfigurationChange,
    current: &TrustBundle,
    bundles: impl DoubleEndedIterator<Item = &'a TrustBundle>,
) -> Result<(), RetiredKeyError> {
    let ConfigurationChange::ReplaceReplica { keys, .. } = change else {
        return Ok(());
    };
    let find_holder = |bundle: &TrustBundle, key: &PublicKey| {
        let mut replicas = bundle.iter_replica_ids().zip(&bundle.replicas);
        let holder = replicas.find(|(_, held)| held.contains_key(key));
        holder.map(|(replica_id, _)| replica_id)
    };
    let new_keys = [&keys.identity_key, &keys.attestation_key];
    // Applying the change rejects it, which gives a repeated replacement a definite result.
    if new_keys
        .iter()
        .any(|key| find_holder(current, key).is_some())
    {
        return Ok(());
    }
    for bundle in bundles.rev() {
        if let Some(replica_id) = new_keys.iter().find_map(|key| find_holder(bundle, key)) {
            return Err(RetiredKeyError {
                replica_id,
                epoch: bundle.epoch,
            });
        }
    }
    Ok(())
}

/// A replacement has a key of an earlier epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "replica {replica_id} had one of these keys until epoch {epoch}, and a replaced key is never accepted again; generate new keys with `qlease keygen replica`"
)]
pub struct RetiredKeyError {
    replica_id: ReplicaId,
    epoch: Epoch,
}
