//! Continues the log of one cluster in another.
//!
//! A restore appends unsigned entries to a verified log: a [`Restore`], which replaces the cluster ID
//! and the replicas, and then ordinary commands that only remove trust. The new replicas start from the
//! result, so their state is the backup's except for those entries.
//!
//! No block can hold such an entry, because it has no approval and no operator is its author. A replay
//! accepts one only at the height of a `Restore`, which no block of either cluster has in the same log.
//! The quorum that signs the log's end authenticates it, as it does a genesis state. Decisions, blocks,
//! receipts and leases all name their cluster, so nothing that was signed before a restore is valid after it.
//!
//! A cell's backup may lack the departure of any robot. So a restored cell starts without an active robot,
//! and rejects reinstatements until [`Command::CompleteReconciliation`] (R14).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{ClusterId, Digest, RobotId, TrustBundle, WallTime};

use crate::records::StateRecord;
use crate::{
    Command, Configuration, ConfigurationChange, DECISION_ENTRY_COUNT_MAX, Decision,
    DecisionDigest, GatewayKeyChange, GenesisError, LogHead, LogStart, Operator, Registry,
    RobotAction, RobotChange, RobotStatus, RulesVersion,
};

/// The `author` of a restore's entries. No key has this fingerprint.
const RESTORE_AUTHOR: Digest = Digest([0xff; 32]);

/// The first entry of a restore.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restore {
    /// The first bundle of the new cluster.
    pub trust_bundle: TrustBundle,
    /// The operators that replace all others, and the new approval threshold.
    pub operators: Option<(Vec<Operator>, u8)>,
    /// The state at which the log starts, which this entry authenticates for later backups.
    pub log_start: Option<LogStart>,
    /// Absent in a single cluster.
    pub reconciliation: Option<Reconciliation>,
}

/// The comparison with the other cells that must follow a cell's restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reconciliation {
    /// The restore's revocations, if the client lifts them afterwards without a review.
    pub temporary_revocations: Vec<DecisionDigest>,
}

/// What the state keeps of a restore.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestoreRecord {
    /// The cluster that wrote the backup.
    pub source_cluster_id: ClusterId,
    /// The end of the backup.
    pub source_head: LogHead,
    /// The first bundle of the new cluster.
    pub trust_bundle: TrustBundle,
    /// Absent in a single cluster.
    pub reconciliation: Option<Reconciliation>,
}

/// Where a cluster's log comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The restores that led to the cluster, oldest first.
    pub restores: Vec<RestoreRecord>,
    /// The state from which the log replays, unless that is the genesis state.
    pub log_start: Option<LogStart>,
    /// The last decision that only archives hold.
    pub pruned: Option<crate::ArchiveEnd>,
    /// The length of `restores` at the last [`Command::CompleteReconciliation`].
    pub reconciled_restore_count: u64,
}

impl Lineage {
    /// Returns what the last restore requires, if it was that of a cell.
    pub fn get_reconciliation(&self) -> Option<&Reconciliation> {
        self.restores.last()?.reconciliation.as_ref()
    }

    /// Returns false from the restore of a cell until it has been compared with the other cells.
    pub fn is_reconciled(&self) -> bool {
        self.get_reconciliation().is_none()
            || self.reconciled_restore_count == self.restores.len() as u64
    }
}

/// The choices of a restore. Together with a backup, they determine the new cluster's first state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestoreOptions {
    /// The first bundle of the new cluster. The backup's timing replaces its own.
    pub trust_bundle: TrustBundle,
    /// The operators that replace all others, and the new approval threshold unless the backup's stays.
    pub operators: Option<(Vec<Operator>, Option<u8>)>,
    /// Whether active robots need no review, which undoes every revocation after the backup. They stay
    /// active in a single cluster, and a cell reinstates them after its reconciliation.
    pub keeps_active_robots: bool,
    /// Whether the cluster was one of several cells when it was lost. A backup can prove that, which
    /// overrides this value, but not the opposite.
    pub has_other_cells: Option<bool>,
    /// The creator's clock reading.
    pub created_at: WallTime,
}

impl Decision {
    /// Returns whether a restore, not an operator, is the author.
    pub fn is_by_restore(&self) -> bool {
        self.author == RESTORE_AUTHOR
    }
}

impl Registry {
    /// Returns where the log comes from.
    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Returns the bundle of this cluster's first epoch.
    pub fn get_first_bundle(&self) -> &TrustBundle {
        let restore = self.lineage.restores.last();
        restore.map_or(&self.genesis.trust_bundle, |restore| &restore.trust_bundle)
    }

    /// Lists the active robots in ID order.
    pub fn list_active_ids(&self) -> Vec<RobotId> {
        self.iter_robots()
            .filter(|(_, record)| record.status == RobotStatus::Active)
            .map(|(robot_id, _)| robot_id.clone())
            .collect()
    }

    /// Creates the decisions of a restore. `replica_keys` has the fingerprints of every key that a replica
    /// of this cluster has had, which a replay does not track.
    pub(crate) fn plan_restore(
        &self,
        options: &RestoreOptions,
        replica_keys: &BTreeSet<Digest>,
    ) -> Result<Vec<Decision>, GenesisError> {
        let source = &self.configuration;
        let has_other_cells = !self.peer_cells.is_empty()
            || !self.lineage.is_reconciled()
            || (options.has_other_cells).ok_or(GenesisError::UnknownCellMembership)?;
        let reason = format!(
            "restored from cluster {} at log sequence {}",
            source.trust_bundle.cluster, self.log_head.sequence
        );
        let create_decision = |command, reason_suffix: &str| Decision {
            cluster_id: options.trust_bundle.cluster,
            request_id: [0; 16],
            created_at: options.created_at,
            author: RESTORE_AUTHOR,
            reason: format!("{reason}{reason_suffix}"),
            command,
        };
        let plan_revocations = |reason_suffix| {
            let commands = self.plan_revocation_of_active_robots().into_iter();
            Vec::from_iter(commands.map(|command| create_decision(command, reason_suffix)))
        };
        let revocations = match (options.keeps_active_robots, has_other_cells) {
            (false, _) => plan_revocations("; revoked until confirmed"),
            (true, true) => plan_revocations("; revoked until the cell is reconciled"),
            (true, false) => Vec::new(),
        };
        let temporary_revocations = (revocations.iter()).filter(|_| options.keeps_active_robots);
        let restore = Restore {
            trust_bundle: TrustBundle {
                timing: source.trust_bundle.timing,
                ..options.trust_bundle.clone()
            },
            operators: options.operators.clone().map(|(operators, threshold)| {
                (operators, threshold.unwrap_or(source.approval_threshold))
            }),
            log_start: self.lineage.log_start,
            reconciliation: has_other_cells.then(|| Reconciliation {
                temporary_revocations: temporary_revocations
                    .map(Decision::compute_digest)
                    .collect(),
            }),
        };
        let new_keys = self.create_configuration(&restore)?.list_replica_keys();
        if !new_keys.is_disjoint(replica_keys) || !new_keys.is_disjoint(&self.retired_replica_keys)
        {
            return Err(GenesisError::UsedReplicaKey);
        }
        let mut commands = vec![Command::Restore(Box::new(restore))];
        if self.rules_version < RulesVersion::LATEST {
            commands.push(Command::Configure {
                expected_version: source.version,
                change: ConfigurationChange::ActivateRules(RulesVersion::LATEST),
            });
        }
        if !self.gateway_keys.is_required {
            commands.push(Command::ChangeGatewayKeys(GatewayKeyChange::Require));
        }
        let retired_keys = Vec::from_iter(replica_keys - &self.retired_replica_keys);
        let retired_keys = retired_keys.chunks(DECISION_ENTRY_COUNT_MAX);
        commands.extend(retired_keys.map(|keys| Command::RetireReplicaKeys(keys.into())));
        // A token may have been revoked or used up after the backup, and its file names the old cluster.
        let tokens = self.join_tokens.values();
        let usable_tokens = tokens.filter(|record| record.check_approval(WallTime(0), 1).is_ok());
        commands
            .extend(usable_tokens.map(|record| Command::RevokeJoinToken(record.token.get_key())));
        let decisions = (commands.into_iter()).map(|command| create_decision(command, ""));
        Ok(decisions.chain(revocations).collect())
    }

    fn plan_revocation_of_active_robots(&self) -> Vec<Command> {
        let create_revocation = |robot_id| RobotChange {
            robot_id,
            action: RobotAction::Revoke,
        };
        let revocations = Vec::from_iter(self.list_active_ids().into_iter().map(create_revocation));
        let batches = revocations.chunks(DECISION_ENTRY_COUNT_MAX);
        Vec::from_iter(batches.map(|changes| Command::ChangeRobots(changes.into())))
    }

    /// Applies `restore`, and returns the records to persist.
    pub(crate) fn apply_restore(
        &mut self,
        restore: &Restore,
    ) -> Result<Vec<StateRecord>, GenesisError> {
        let configuration = self.create_configuration(restore)?;
        let record = RestoreRecord {
            source_cluster_id: self.get_trust_bundle().cluster,
            source_head: self.log_head,
            trust_bundle: restore.trust_bundle.clone(),
            reconciliation: restore.reconciliation.clone(),
        };
        self.lineage.restores.push(record.clone());
        (self.configuration, self.operator_addition_count) = (configuration, 0);
        let mut records = vec![
            StateRecord::Restore(record),
            StateRecord::Configuration(self.configuration.clone()),
            StateRecord::OperatorAdditionCount(0),
        ];
        // The new cluster stores all of the backup's log, because its archives cannot continue the old ones.
        records.extend((self.lineage.pruned.take()).map(|_| StateRecord::PrunedLog(None, 0)));
        self.pruning_sequence = 0;
        Ok(records)
    }

    /// Applies [`Command::CompleteReconciliation`], and returns the record to persist.
    pub(crate) fn complete_reconciliation(&mut self) -> StateRecord {
        self.lineage.reconciled_restore_count = self.lineage.restores.len() as u64;
        StateRecord::ReconciledRestoreCount(self.lineage.reconciled_restore_count)
    }

    /// Creates the configuration after `restore`.
    fn create_configuration(&self, restore: &Restore) -> Result<Configuration, GenesisError> {
        let (source, bundle) = (&self.configuration, &restore.trust_bundle);
        bundle.validate().map_err(GenesisError::Bundle)?;
        let mut cluster_ids = (self.lineage.restores.iter())
            .map(|record| record.source_cluster_id)
            .chain([source.trust_bundle.cluster]);
        if cluster_ids.any(|cluster_id| cluster_id == bundle.cluster) {
            return Err(GenesisError::UsedClusterId(bundle.cluster));
        }
        let mut configuration = Configuration {
            trust_bundle: bundle.clone(),
            next_attestation_keys: BTreeMap::new(),
            ..source.clone()
        };
        if let Some((operators, approval_threshold)) = &restore.operators {
            configuration.operators.clear();
            configuration.add_first_operators(operators, *approval_threshold)?;
            let removed_keys = (source.operators.keys())
                .filter(|fingerprint| !configuration.operators.contains_key(fingerprint));
            configuration.removed_operator_keys.extend(removed_keys);
        }
        Ok(configuration)
    }
}
