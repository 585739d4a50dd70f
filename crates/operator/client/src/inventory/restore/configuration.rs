//! The part of a restore that concerns operators, sites and keys instead of robots.

use std::collections::BTreeSet;

use qlease_core::{Digest, SiteId};
use qlease_registry::{
    Command, DECISION_ENTRY_COUNT_MAX, Genesis, Registry, RulesVersion, SiteDefinition,
};

use super::{Omission, RestoreError, RestoreHistory};
use crate::archive::VerifiedArchive;
use crate::feed_access::list_genesis_keys;
use crate::{Client, ClientError, SiteDirectory};

/// Gives `genesis` the timing, operators, approval threshold, gateway keys and sites of `backup`.
/// That includes the retired sites, which reserves their zone IDs until the restore retires them.
pub fn copy_configuration(backup: &Registry, genesis: &mut Genesis) {
    let configuration = backup.get_configuration();
    genesis.trust_bundle.timing = configuration.trust_bundle.timing;
    genesis.operators = configuration.operators.values().cloned().collect();
    genesis.approval_threshold = configuration.approval_threshold;
    genesis.gateway_keys = list_genesis_keys(backup);
    genesis.sites = backup
        .iter_sites()
        .map(|site| site.get_definition().clone())
        .collect();
}

impl Client {
    /// Checks that this is another cluster, that it trusts no operator or replica key whose removal
    /// `archive` records, and that it keeps the approval threshold and the zone IDs.
    pub async fn check_restore(&self, archive: &VerifiedArchive) -> Result<(), RestoreError> {
        let (backup, current) = (
            archive.registry.get_configuration(),
            self.get_configuration().await?,
        );
        let bundle = &current.trust_bundle;
        if backup.trust_bundle.cluster == bundle.cluster {
            return Err(RestoreError::SameCluster);
        }
        let retired_keys = list_retired_replica_keys(archive);
        for (replica_id, keys) in bundle.iter_replica_ids().zip(&bundle.replicas) {
            if retired_keys.contains(&keys.identity_key.compute_fingerprint()) {
                return Err(RestoreError::ReplacedReplica(replica_id));
            }
        }
        let removed = current
            .operators
            .into_iter()
            .filter(|(fingerprint, operator)| {
                backup.removed_operator_keys.contains(fingerprint)
                    || backup
                        .operators
                        .get(fingerprint)
                        .is_some_and(|former| former.role != operator.role)
            });
        let names = Vec::from_iter(removed.map(|(_, operator)| operator.name));
        if !names.is_empty() {
            return Err(RestoreError::RemovedOperators(names));
        }
        if current.approval_threshold < backup.approval_threshold {
            return Err(RestoreError::LowerThreshold {
                expected: backup.approval_threshold,
                actual: current.approval_threshold,
            });
        }
        check_zone_ids(&archive.registry, &self.get_site_directory().await?)
    }

    /// Opens the restorable sites of `backup`, and retires its removed operator keys and withdrawn gateway keys.
    pub(super) async fn restore_sites_and_access_keys(
        &self,
        backup: &Registry,
        history: &RestoreHistory,
        reason: &str,
    ) -> Result<(), RestoreError> {
        let sites = self.get_site_directory().await?;
        let site_commands = iter_restorable_sites(backup, &sites, history)
            .filter_map(|definition| sites.plan_site(definition));
        let operator_commands =
            split_keys(&backup.get_configuration().removed_operator_keys).map(|operator_keys| {
                Command::RetireAccessKeys {
                    operator_keys,
                    gateway_keys: Vec::new(),
                }
            });
        let gateway_commands =
            split_keys(backup.gateway_keys().get_withdrawn_keys()).map(|gateway_keys| {
                Command::RetireAccessKeys {
                    operator_keys: Vec::new(),
                    gateway_keys,
                }
            });
        let commands = site_commands
            .chain(operator_commands)
            .chain(gateway_commands);
        self.apply_commands(commands.collect(), reason).await?;
        // A site that this cluster had retired shows its zones only now.
        check_zone_ids(backup, &self.get_site_directory().await?)
    }

    /// Retires the retired robot keys (R5) and the retired sites of `backup`. A site stays open if an
    /// operator has changed it, or if it has a robot or a gateway key.
    pub(super) async fn retire_robot_keys_and_sites(
        &self,
        backup: &Registry,
        history: &RestoreHistory,
        reason: &str,
    ) -> Result<(), RestoreError> {
        let (sites, (_, gateway_keys)) =
            futures::try_join!(self.get_site_directory(), self.get_gateway_keys())?;
        let unused_sites = backup
            .iter_sites()
            .filter(|site| site.is_retired())
            .filter_map(|site| sites.find_site(&site.get_definition().name).ok())
            .filter(|site| site.active_count + site.revoked_count == 0)
            .filter(|site| !history.operator_site_ids.contains(&site.id))
            .filter(|site| {
                gateway_keys
                    .iter()
                    .all(|record| record.key.site_id != site.id)
            });
        let commands = split_keys(&backup.list_retired_robot_keys())
            .map(Command::RetireRobotKeys)
            .chain(unused_sites.map(|site| Command::RetireSite(site.id)));
        self.apply_commands(commands.collect(), reason).await
    }

    /// Retires the replica keys that `archive` retired. Before rules version 4 they are an [`Omission`].
    pub(super) async fn retire_replica_keys(
        &self,
        archive: &VerifiedArchive,
        reason: &str,
    ) -> Result<(), RestoreError> {
        if self.get_rules_version().await? < RulesVersion::V4 {
            return Ok(());
        }
        let commands =
            split_keys(&list_retired_replica_keys(archive)).map(Command::RetireReplicaKeys);
        self.apply_commands(commands.collect(), reason).await
    }

    /// Lists the operators and keys of `archive` that this cluster lacks and a restore does not add,
    /// and the sites that only one of `archive` and `sites` has open.
    pub(super) async fn list_configuration_omissions(
        &self,
        archive: &VerifiedArchive,
        sites: &SiteDirectory,
    ) -> Result<Vec<Omission>, ClientError> {
        let (current, (_, gateway_keys), rules_version) = futures::try_join!(
            self.get_configuration(),
            self.get_gateway_keys(),
            self.get_rules_version()
        )?;
        let backup = &archive.registry;
        let mut omissions = Vec::new();
        for (fingerprint, operator) in &backup.get_configuration().operators {
            if !current.operators.contains_key(fingerprint)
                && !current.removed_operator_keys.contains(fingerprint)
            {
                omissions.push(Omission::Operator(operator.name.clone()));
            }
        }
        let fingerprints =
            BTreeSet::from_iter(gateway_keys.iter().map(|record| record.key.fingerprint));
        for key in backup.gateway_keys().iter_keys() {
            if !fingerprints.contains(&key.fingerprint) {
                omissions.push(Omission::GatewayKey(key.name.clone()));
            }
        }
        for site in backup.iter_sites() {
            let name = &site.get_definition().name;
            if site.is_retired() == sites.find_site(name).is_ok() {
                omissions.push(Omission::Site(name.clone()));
            }
        }
        if rules_version < RulesVersion::V4 && !list_retired_replica_keys(archive).is_empty() {
            omissions.push(Omission::RetiredReplicaKeys);
        }
        Ok(omissions)
    }

    async fn apply_commands(
        &self,
        commands: Vec<Command>,
        reason: &str,
    ) -> Result<(), RestoreError> {
        let decisions = commands
            .into_iter()
            .map(|command| self.sign_decision(command, reason).decision);
        self.apply_decisions(decisions.collect()).await
    }
}

/// Iterates over the sites of `backup`, except those that an operator of the new cluster has retired.
pub(super) fn iter_restorable_sites<'a>(
    backup: &'a Registry,
    sites: &SiteDirectory,
    history: &RestoreHistory,
) -> impl Iterator<Item = &'a SiteDefinition> {
    let definitions = backup.iter_sites().map(|site| site.get_definition());
    definitions.filter(|SiteDefinition { name, .. }| {
        sites.find_site(name).is_ok()
            || !history.operator_site_ids.contains(&SiteId::from_name(name))
    })
}

/// The registry lacks the keys that were replaced before rules version 4, and the log's replacements
/// lack those of an earlier restore.
fn list_retired_replica_keys(archive: &VerifiedArchive) -> BTreeSet<Digest> {
    archive.registry.get_retired_replica_keys() | archive.removals.get_replaced_replica_keys()
}

/// Applications store zone IDs, and no decision can reorder a site's zones.
fn check_zone_ids(backup: &Registry, sites: &SiteDirectory) -> Result<(), RestoreError> {
    for definition in backup.iter_sites().map(|site| site.get_definition()) {
        if let Ok(site) = sites.find_site(&definition.name)
            && std::iter::zip(&site.zone_names, &definition.zone_names)
                .any(|(actual, expected)| actual != expected)
        {
            return Err(RestoreError::ReorderedZones {
                site: site.name.clone(),
                expected: definition.zone_names.clone(),
                actual: site.zone_names.clone(),
            });
        }
    }
    Ok(())
}

/// Splits `keys` into groups that each fit one decision.
fn split_keys(keys: &BTreeSet<Digest>) -> impl Iterator<Item = Vec<Digest>> + use<> {
    let keys = Vec::from_iter(keys.iter().copied());
    Vec::from_iter(keys.chunks(DECISION_ENTRY_COUNT_MAX).map(Vec::from)).into_iter()
}
