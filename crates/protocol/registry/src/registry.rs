//! The replicated state in memory.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use qlease_core::directory::GatewayDirectory;
use qlease_core::{Digest, Height, RobotId, SiteId, TrustBundle, WallTime};

use crate::growth::RecordCounts;
use crate::{
    Configuration, EntryError, GatewayKeys, Genesis, JoinTokenRecord, LimitScope, LogHead,
    Operator, Revocations, RobotRecord, RulesVersion, Site,
};

/// The state that the log determines. Its size depends on the fleet, not on the history.
///
/// It comes from [`Registry::create`] or [`Registry::restore`], and changes only through
/// [`Registry::begin_block`].
#[derive(Clone, Debug)]
pub struct Registry {
    pub(crate) genesis: Genesis,
    pub(crate) lineage: crate::Lineage,
    /// The decision that last pruned the log, or 0.
    pub(crate) pruning_sequence: u64,
    pub(crate) height: Height,
    pub(crate) log_head: LogHead,
    pub(crate) log_time: Option<WallTime>,
    pub(crate) configuration: Configuration,
    /// How many of the latest configuration changes added an operator under rules version 2.
    pub(crate) operator_addition_count: u64,
    pub(crate) sites: BTreeMap<SiteId, Site>,
    pub(crate) robots: BTreeMap<RobotId, RobotRecord>,
    /// Every key that was ever bound to a robot (R5). No result depends on its order.
    pub(crate) used_robot_keys: HashSet<Digest>,
    pub(crate) record_counts: RecordCounts,
    pub(crate) rules_version: RulesVersion,
    /// Holds only revoked robots, and not those that only rules version 1 revoked.
    pub(crate) revocations: BTreeMap<RobotId, Revocations>,
    /// Holds only the facts that differ from [`crate::RobotFacts::from_record`].
    pub(crate) robot_facts: BTreeMap<RobotId, crate::RobotFacts>,
    pub(crate) removal_guards: crate::removal_guard::RemovalGuards,
    pub(crate) limit_usage: BTreeMap<LimitScope, u64>,
    pub(crate) hourly_usage: BTreeMap<Digest, crate::operator_limits::HourlyUsage>,
    pub(crate) gateway_keys: Arc<GatewayKeys>,
    /// The indexes of a site are consecutive from 0.
    pub(crate) join_tokens: BTreeMap<(SiteId, u16), JoinTokenRecord>,
    pub(crate) gateway_directory: GatewayDirectory,
    pub(crate) peer_cells: Vec<crate::PeerCell>,
    pub(crate) itineraries: crate::itineraries::ItineraryStore,
    /// The fingerprints of the replicas' keys that an epoch change under rules version 4 removed.
    pub(crate) retired_replica_keys: BTreeSet<Digest>,
}

impl Registry {
    /// Returns the initial state of the first cluster in the [`Lineage`](crate::Lineage).
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the height of the last finished block.
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns the end of the audit log.
    pub fn log_head(&self) -> LogHead {
        self.log_head
    }

    /// Returns the log's time at its last entry (R13), or `None` if no entry has a block time.
    pub fn get_log_time(&self) -> Option<WallTime> {
        self.log_time
    }

    /// Returns the operators and the replica set.
    pub fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Returns the bundle of the newest epoch in the log.
    pub fn get_trust_bundle(&self) -> &TrustBundle {
        &self.configuration.trust_bundle
    }

    /// Returns the gateway keys. A change replaces the allocation.
    pub fn gateway_keys(&self) -> &Arc<GatewayKeys> {
        &self.gateway_keys
    }

    /// Finds the operator whose key has `fingerprint`.
    pub fn find_operator(&self, fingerprint: &Digest) -> Option<&Operator> {
        self.configuration.operators.get(fingerprint)
    }

    /// Returns the site with `site_id`, unless it is retired.
    pub fn get_site(&self, site_id: SiteId) -> Option<&Site> {
        self.sites.get(&site_id).filter(|site| !site.is_retired())
    }

    pub(crate) fn get_site_mut(&mut self, site_id: SiteId) -> Result<&mut Site, EntryError> {
        let site = self
            .sites
            .get_mut(&site_id)
            .filter(|site| !site.is_retired());
        site.ok_or(EntryError::UnknownSite { site_id })
    }

    /// Iterates over the sites in ID order, including retired ones.
    pub fn iter_sites(&self) -> impl ExactSizeIterator<Item = &Site> {
        self.sites.values()
    }

    /// Returns the record of `robot_id`.
    pub fn get_robot(&self, robot_id: &RobotId) -> Option<&RobotRecord> {
        self.robots.get(robot_id)
    }

    /// Lists the keys that cannot be used again and that no robot holds (R5).
    pub fn list_retired_robot_keys(&self) -> BTreeSet<Digest> {
        let enrolments = self
            .robots
            .values()
            .filter_map(|record| record.enrolment.as_ref());
        let held_keys = enrolments.map(|enrolment| enrolment.key_hash).collect();
        self.used_robot_keys
            .difference(&held_keys)
            .copied()
            .collect()
    }

    /// Iterates over the robots in ID order.
    pub fn iter_robots(&self) -> impl ExactSizeIterator<Item = (&RobotId, &RobotRecord)> {
        self.robots.iter()
    }
}
