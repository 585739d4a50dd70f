//! Rebuilds a registry from the records of [`Table::State`](crate::Table::State).

use std::collections::{BTreeMap, BTreeSet, HashSet};

use qlease_core::directory::GatewayDirectory;
use qlease_core::site_map::SiteMap;
use qlease_core::{Digest, Height, RobotId, SiteHeader, SiteId, WallTime};

use crate::growth::RecordCounts;
use crate::records::{StateRecord, decode_record};
use crate::site::SiteStatus;
use crate::{
    Configuration, GatewayKeys, Genesis, JoinTokenRecord, LimitScope, LogHead, Registry,
    Revocations, RobotRecord, RulesVersion, Site, SiteDefinition, StorageError,
};

/// Collects state records. Any order is correct, and key order is fastest.
#[derive(Debug, Default)]
pub struct RegistryLoader {
    genesis: Option<Genesis>,
    lineage: crate::Lineage,
    pruning_sequence: u64,
    head: Option<(Height, LogHead)>,
    log_time: Option<WallTime>,
    configuration: Option<Configuration>,
    operator_addition_count: u64,
    definitions: Vec<SiteDefinition>,
    headers: BTreeMap<SiteId, SiteHeader>,
    site_statuses: Vec<(SiteId, SiteStatus)>,
    site_maps: BTreeMap<SiteId, SiteMap>,
    retired_zones: BTreeMap<SiteId, qlease_core::ZoneSet>,
    former_zone_names: BTreeMap<SiteId, Vec<(String, qlease_core::ZoneId)>>,
    robots: Vec<(RobotId, RobotRecord)>,
    used_robot_keys: HashSet<Digest>,
    rules_version: Option<RulesVersion>,
    revocations: BTreeMap<RobotId, Revocations>,
    robot_facts: Vec<(RobotId, crate::RobotFacts)>,
    removal_guards: crate::removal_guard::RemovalGuards,
    gateway_keys: GatewayKeys,
    requires_gateway_keys: Option<bool>,
    limit_usage: BTreeMap<LimitScope, u64>,
    hourly_usage: BTreeMap<Digest, crate::operator_limits::HourlyUsage>,
    join_tokens: BTreeMap<(SiteId, u16), JoinTokenRecord>,
    gateway_directory: GatewayDirectory,
    peer_cells: Vec<crate::PeerCell>,
    itineraries: crate::itineraries::ItineraryStore,
    retired_replica_keys: BTreeSet<Digest>,
}

impl Registry {
    /// Rebuilds a registry from all `(key, value)` records of the state table.
    pub fn restore<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        records: impl IntoIterator<Item = (K, V)>,
    ) -> Result<Self, StorageError> {
        let mut loader = RegistryLoader::new();
        for (key, value) in records {
            loader.add_record(key.as_ref(), value.as_ref())?;
        }
        loader.finish()
    }
}

impl RegistryLoader {
    /// Creates a loader without records.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes one record.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let record: StateRecord = decode_record(value)?;
        if record.encode_key() != key {
            return Err(StorageError::Inconsistent(format!(
                "value of key \"{}\" belongs to another key",
                key.escape_ascii()
            )));
        }
        match record {
            StateRecord::Genesis(genesis) => self.genesis = Some(genesis),
            StateRecord::Restore(record) => self.lineage.restores.push(record),
            StateRecord::ReconciledRestoreCount(count) => {
                self.lineage.reconciled_restore_count = count
            }
            StateRecord::LogStart(start) => self.lineage.log_start = Some(start),
            StateRecord::BasePage(..) | StateRecord::RobotBase(..) => {}
            StateRecord::PrunedLog(end, sequence) => {
                (self.lineage.pruned, self.pruning_sequence) = (end, sequence)
            }
            StateRecord::Head(height, log_head) => self.head = Some((height, log_head)),
            StateRecord::TimedHead(height, log_head, time) => {
                (self.head, self.log_time) = (Some((height, log_head)), Some(time));
            }
            StateRecord::Configuration(configuration) => self.configuration = Some(configuration),
            StateRecord::SiteDefinition(definition) => self.definitions.push(definition),
            StateRecord::SiteHeader(header) => {
                self.headers.insert(header.site, header);
            }
            StateRecord::SiteMap(site_id, map) => {
                self.site_maps.insert(site_id, map);
            }
            StateRecord::RetiredZones(site_id, zones) => {
                self.retired_zones.insert(site_id, zones);
            }
            StateRecord::FormerZoneNames(site_id, names) => {
                self.former_zone_names.insert(site_id, names);
            }
            StateRecord::SiteStatus(site_id, status) => self.site_statuses.push((site_id, status)),
            StateRecord::Robot(robot_id, record) => self.robots.push((robot_id, record)),
            StateRecord::RetiredRobotKey(key_hash) => {
                self.used_robot_keys.insert(key_hash);
            }
            StateRecord::RetiredReplicaKey(fingerprint) => {
                self.retired_replica_keys.insert(fingerprint);
            }
            StateRecord::OperatorAdditionCount(count) => self.operator_addition_count = count,
            StateRecord::RulesVersion(version) => self.rules_version = Some(version),
            StateRecord::Revocations(robot_id, revocations) => {
                if revocations != Revocations::default() {
                    self.revocations.insert(robot_id, revocations);
                }
            }
            StateRecord::RobotFacts(robot_id, facts) => self.robot_facts.push((robot_id, facts)),
            StateRecord::RemovalGuard(author, digest, guard) => {
                self.removal_guards.set_guard(author, digest, guard);
            }
            StateRecord::GatewayKey(fingerprint, record) => {
                self.gateway_keys.set_record(fingerprint, record)
            }
            StateRecord::GatewayKeysRequired => self.requires_gateway_keys = Some(true),
            StateRecord::GatewayKeysOptional => self.requires_gateway_keys = Some(false),
            StateRecord::JoinToken(index, record) => {
                self.join_tokens
                    .insert((record.token.site_id, index), record);
            }
            StateRecord::PeerCells(cells) => self.peer_cells = cells,
            StateRecord::Itinerary(hash, Some(record)) => {
                self.itineraries.insert_record(hash, record)
            }
            StateRecord::MoveDocument(hash, Some(bytes)) => {
                self.itineraries.insert_document(hash, &bytes)
            }
            StateRecord::Itinerary(_, None) | StateRecord::MoveDocument(_, None) => {}
            StateRecord::GatewayDirectory(directory) => self.gateway_directory = directory,
            StateRecord::HourlyUsage(key, usage) => _ = self.hourly_usage.insert(key, usage),
            StateRecord::LimitUsage(usage) => {
                self.limit_usage.insert(usage.scope, usage.count);
            }
        }
        Ok(())
    }

    /// Builds the grant trees and checks each against its stored header.
    pub fn finish(mut self) -> Result<Registry, StorageError> {
        let mut record_counts = RecordCounts::default();
        // Indexing 1,000,000 keys takes about as long as building the trees, so both run at once.
        let mut sites = std::thread::scope(|scope| {
            scope.spawn(|| {
                for (_, record) in &self.robots {
                    *record_counts.get_count_mut(record) += 1;
                }
                let enrolments = self
                    .robots
                    .iter()
                    .filter_map(|(_, record)| record.enrolment.as_ref());
                self.used_robot_keys.reserve(self.robots.len());
                self.used_robot_keys
                    .extend(enrolments.map(|enrolment| enrolment.key_hash));
            });
            restore_sites(self.definitions, self.headers, &self.robots)
        })?;
        for (site_id, status) in self.site_statuses {
            let site = sites.get_mut(&site_id);
            site.ok_or_else(|| create_missing_error("site definition"))?
                .status = status;
        }
        for (site_id, site) in &mut sites {
            site.retired_zones = self.retired_zones.remove(site_id).unwrap_or_default();
            site.former_zone_names = self.former_zone_names.remove(site_id).unwrap_or_default();
            site.settings.map = self.site_maps.remove(site_id).unwrap_or_default();
            if site.settings.compute_map_hash() != site.settings.policy.map_hash {
                return Err(create_missing_error("current site map"));
            }
        }
        let (height, log_head) = self.head.ok_or_else(|| create_missing_error("head"))?;
        let genesis = self
            .genesis
            .ok_or_else(|| create_missing_error("genesis"))?;
        let rules_version = self.rules_version.unwrap_or(genesis.rules_version);
        self.gateway_keys.is_required = match (rules_version, self.requires_gateway_keys) {
            (RulesVersion::V1, None) => false,
            (RulesVersion::V1, Some(_)) => return Err(create_missing_error("rules version")),
            (_, None) => return Err(create_missing_error("gateway key requirement")),
            (_, Some(is_required)) => is_required,
        };
        (self.lineage.restores).sort_by_key(|record| record.source_head.sequence);
        Ok(Registry {
            lineage: self.lineage,
            pruning_sequence: self.pruning_sequence,
            rules_version,
            genesis,
            height,
            log_head,
            log_time: self.log_time,
            configuration: self
                .configuration
                .ok_or_else(|| create_missing_error("configuration"))?,
            sites,
            robots: self.robots.into_iter().collect(),
            used_robot_keys: self.used_robot_keys,
            record_counts,
            revocations: self.revocations,
            robot_facts: self.robot_facts.into_iter().collect(),
            removal_guards: self.removal_guards,
            operator_addition_count: self.operator_addition_count,
            limit_usage: self.limit_usage,
            hourly_usage: self.hourly_usage,
            join_tokens: self.join_tokens,
            gateway_directory: self.gateway_directory,
            peer_cells: self.peer_cells,
            itineraries: self.itineraries,
            retired_replica_keys: self.retired_replica_keys,
            gateway_keys: self.gateway_keys.into(),
        })
    }
}

fn restore_sites(
    definitions: Vec<SiteDefinition>,
    mut headers: BTreeMap<SiteId, SiteHeader>,
    robots: &[(RobotId, RobotRecord)],
) -> Result<BTreeMap<SiteId, Site>, StorageError> {
    let mut allocations: BTreeMap<SiteId, Vec<_>> = BTreeMap::new();
    for (robot_id, record) in robots {
        if let Some(enrolment) = &record.enrolment {
            let allocation = (enrolment.grant_index, record.create_grant(robot_id));
            allocations
                .entry(enrolment.site_id)
                .or_default()
                .push(allocation);
        }
    }
    let mut sites = BTreeMap::new();
    for definition in definitions {
        let site_id = SiteId::from_name(&definition.name);
        let header = headers
            .remove(&site_id)
            .ok_or_else(|| create_missing_error("site header"))?;
        let mut site = Site::new(definition, header);
        site.restore_grants(allocations.remove(&site_id).unwrap_or_default())?;
        sites.insert(site_id, site);
    }
    if !allocations.is_empty() || !headers.is_empty() {
        return Err(create_missing_error("site definition"));
    }
    Ok(sites)
}

fn create_missing_error(record_name: &str) -> StorageError {
    StorageError::Inconsistent(format!("{record_name} record is missing"))
}
