//! Executes changes of the configuration, and of the keys of operators, replicas and gateways.

use std::sync::Arc;

use qlease_core::Digest;

use super::BlockExecutor;
use crate::records::StateRecord;
use crate::{ConfigurationChange, EntryError, GatewayKeyChange, RecordChange, RulesVersion};

impl BlockExecutor<'_> {
    /// Returns the new configuration version.
    pub(super) fn change_configuration(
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

    pub(super) fn retire_replica_keys(&mut self, fingerprints: impl IntoIterator<Item = Digest>) {
        for fingerprint in fingerprints {
            self.registry.retired_replica_keys.insert(fingerprint);
            self.effects
                .changes
                .push(StateRecord::RetiredReplicaKey(fingerprint).into());
        }
    }

    /// Removing an operator needs the approval threshold, so this never does that.
    pub(super) fn retire_access_keys(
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
}
