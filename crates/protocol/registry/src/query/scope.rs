//! What a key reads if it is limited to some sites (R16).
//!
//! Lists and the audit log have only the robots of those sites. A look-up or a change of another robot shows
//! only that its ID is taken, which tells it from a mistyped ID and prevents a duplicate in another cell.
//! The record of an ID without a robot stays readable: an enrolment needs its version, and a revocation
//! follows its departure to another cell.

use qlease_core::{Digest, RobotId, SiteId};

use crate::limits::{HISTORY_READ_SIZE_MAX, PAGE_SIZE_BYTES};
use crate::records::compute_encoded_size;
use crate::{
    Command, ConfigurationChange, GatewayKeyChange, LimitScope, LogEntry, Operator, OperatorLimits,
    Query, QueryResult, RecordSource, Registry, Revocations, RobotAction, RobotDetails,
    RobotRecord, RobotStatus, Role, SearchRow, StorageError, find_log_entry,
};

/// A reader with [`OperatorLimits::read_sites`].
pub(crate) struct ReadScope<'a> {
    pub(super) registry: &'a Registry,
    pub(super) caller: &'a Digest,
    pub(super) limits: &'a OperatorLimits,
}

impl OperatorLimits {
    /// Returns whether the key can see `operator`: an administrator, or one with a common site.
    pub(crate) fn can_read_operator(&self, operator: &Operator) -> bool {
        let own_sites = match &operator.role {
            Role::SiteOperator(site_ids) | Role::Responder(site_ids) => Some(site_ids),
            Role::Administrator | Role::Viewer => operator.limits.read_sites.as_ref(),
        };
        self.read_sites.is_none()
            || own_sites
                .is_none_or(|site_ids| site_ids.iter().any(|site_id| self.can_read_site(*site_id)))
    }
}

impl Registry {
    /// Returns whether the robot is in a site that `limits` can read, or has none and was last in one.
    fn is_in_readable_site(
        &self,
        limits: &OperatorLimits,
        robot_id: &RobotId,
        record: &RobotRecord,
    ) -> bool {
        let find_last_site = || Some(self.robot_facts.get(robot_id)?.former_sites.last()?.site_id);
        (record.get_site_id().or_else(find_last_site))
            .is_some_and(|site_id| limits.can_read_site(site_id))
    }

    /// Returns whether a key with `limits` may learn only that `robot_id` is taken.
    pub(crate) fn is_hidden_robot(
        &self,
        limits: &OperatorLimits,
        robot_id: &RobotId,
        record: &RobotRecord,
    ) -> bool {
        limits.read_sites.is_some()
            && is_taken(record)
            && !self.is_in_readable_site(limits, robot_id, record)
    }
}

impl ReadScope<'_> {
    /// Returns whether `query` may be answered, with [`Self::restrict_result`].
    pub(super) fn permits_query(&self, query: &Query) -> bool {
        match query {
            Query::JoinTokens(site_id) | Query::SiteSettings(site_id) | Query::ZoneNames(site_id) => self.limits.can_read_site(*site_id),
            Query::SiteRobots(query) => self.limits.can_read_site(query.site_id),
            Query::BasePage(_) | Query::BaseRobots(_) => false,
            // These name no robot, or only confirm a hash that the caller has.
            Query::Decision(_)
            | Query::LogHead
            | Query::Lineage
            | Query::RobotKeyUses(_)
            | Query::PeerCells
            | Query::MoveDocument(_)
            // These are computed within the scope.
            | Query::RobotPage { .. }
            | Query::LogEntries { .. }
            | Query::LogMatches(_)
            | Query::Alerts(_)
            | Query::Sites { .. }
            | Query::RetiredSites(_)
            // These are restricted afterwards.
            | Query::Genesis
            | Query::Configuration
            | Query::Robots(_)
            | Query::RobotHistory(_)
            | Query::Revocations(_)
            | Query::RobotDetails(_)
            | Query::ItineraryHashes(_)
            | Query::LimitUsage
            | Query::RetiredZones
            | Query::GatewayKeys
            | Query::GatewayDirectory
            | Query::UsedRobotKeys(_) => true,
        }
    }

    /// Removes from the `result` of `query` what belongs to other sites.
    pub(super) fn restrict_result(&self, query: &Query, result: &mut QueryResult) {
        let can_read = |site_id| self.limits.can_read_site(site_id);
        match (query, result) {
            (_, QueryResult::Genesis(genesis)) => {
                genesis
                    .operators
                    .retain(|operator| self.limits.can_read_operator(operator));
                genesis
                    .sites
                    .retain(|site| can_read(SiteId::from_name(&site.name)));
                genesis.gateway_keys.retain(|key| can_read(key.site_id));
            }
            (_, QueryResult::Configuration(configuration)) => {
                (configuration.operators).retain(|key, operator| {
                    key == self.caller || self.limits.can_read_operator(operator)
                })
            }
            (Query::Robots(ids), QueryResult::Robots(records)) => {
                self.restrict_robots(ids, records, |record| {
                    record.iter_mut().for_each(redact_record)
                });
            }
            (Query::RobotDetails(ids), QueryResult::RobotDetails(details)) => {
                self.restrict_robots(ids, details, redact_details);
            }
            (Query::Revocations(ids), QueryResult::Revocations(revocations)) => {
                for (id, entry) in ids
                    .iter()
                    .zip(revocations)
                    .filter(|(id, _)| !self.can_read_id(id))
                {
                    let mut record = self.registry.get_robot(id).cloned().unwrap_or_default();
                    redact_record(&mut record);
                    *entry = (record.version, Revocations::default());
                }
            }
            (Query::ItineraryHashes(ids), QueryResult::ItineraryHashes(hashes)) => {
                self.restrict_robots(ids, hashes, |hash| *hash = None);
            }
            (Query::RobotHistory(id), QueryResult::RobotHistory(events)) => {
                events.retain(|event| self.can_read_change(id, &event.action, event.sequence));
            }
            (_, QueryResult::SiteRobots { robots, .. }) => {
                robots.retain(|(_, robot)| robot.relation.is_some())
            }
            (_, QueryResult::LimitUsage(usages)) => usages.retain(|usage| match usage.scope {
                LimitScope::Site(site_id) => can_read(site_id),
                LimitScope::Operator(key) => key == *self.caller,
            }),
            (_, QueryResult::RetiredZones(zones)) => {
                zones.retain(|(site_id, _)| can_read(*site_id))
            }
            (_, QueryResult::GatewayKeys { records, .. }) => {
                records.retain(|record| can_read(record.key.site_id))
            }
            (_, QueryResult::GatewayDirectory(directory)) => {
                directory
                    .sites
                    .retain(|name, _| can_read(SiteId::from_name(name)));
            }
            // A retired key has no site.
            (_, QueryResult::UsedRobotKeys(keys)) => keys.clear(),
            _ => {}
        }
    }

    pub(super) fn can_read_robot(&self, robot_id: &RobotId, record: &RobotRecord) -> bool {
        self.registry
            .is_in_readable_site(self.limits, robot_id, record)
    }

    /// Reads the readable parts of the entries from `first_sequence` on. Returns `None` if one is missing.
    pub(super) fn read_log_entries(
        &self,
        first_sequence: u64,
        last_sequence: u64,
        source: &dyn RecordSource,
    ) -> Result<Option<QueryResult>, StorageError> {
        let (mut entries, mut next_sequence) = (Vec::new(), first_sequence);
        let (mut page_size, mut read_size) = (0, 0);
        while next_sequence <= last_sequence
            && page_size < PAGE_SIZE_BYTES
            && read_size < HISTORY_READ_SIZE_MAX
        {
            let Some(entry) = find_log_entry(source, next_sequence)? else {
                return Ok(None);
            };
            read_size += compute_encoded_size(&entry);
            let entry = self.restrict_entry(entry);
            page_size += entry.as_ref().map_or(0, compute_encoded_size);
            entries.extend(entry);
            next_sequence += 1;
        }
        Ok(Some(QueryResult::ReadableEntries {
            entries,
            next_sequence,
        }))
    }

    /// Returns the searchable fields of the readable part of `entry`.
    pub(crate) fn create_search_row(&self, entry: LogEntry) -> Option<SearchRow> {
        self.restrict_entry(entry).as_ref().map(SearchRow::from)
    }

    /// Returns the readable part of `entry`. Its hashes no longer verify, so a client needs a quorum for it.
    fn restrict_entry(&self, mut entry: LogEntry) -> Option<LogEntry> {
        let decision = &mut entry.signed.decision;
        let can_read = |site_id: &SiteId| self.limits.can_read_site(*site_id);
        let is_readable = match &mut decision.command {
            _ if decision.author == *self.caller => true,
            Command::ChangeRobots(changes) | Command::ApproveRobots(_, changes) => {
                let pairs = std::mem::take(changes)
                    .into_iter()
                    .zip(&entry.record.outcomes);
                let sequence = entry.record.sequence;
                let readable = pairs.filter(|(change, _)| {
                    self.can_read_change(&change.robot_id, &change.action, sequence)
                });
                (*changes, entry.record.outcomes) =
                    readable.map(|(change, outcome)| (change, *outcome)).unzip();
                !changes.is_empty()
            }
            Command::CreateSite(definition) => can_read(&SiteId::from_name(&definition.name)),
            Command::CreateJoinToken(token) => can_read(&token.site_id),
            Command::RevokeJoinToken(key) => can_read(&key.site_id),
            Command::AddZones { site_id, .. }
            | Command::RetireZones { site_id, .. }
            | Command::RenameZone { site_id, .. }
            | Command::SetGateways { site_id, .. }
            | Command::ReplaceGateways { site_id, .. }
            | Command::RetireSite(site_id)
            | Command::ResetLimit(LimitScope::Site(site_id))
            | Command::Configure {
                change: ConfigurationChange::ChangeSiteSettings(site_id, _),
                ..
            } => can_read(site_id),
            Command::ChangeGatewayKeys(GatewayKeyChange::Add(keys)) => {
                keys.retain(|key| can_read(&key.site_id));
                !keys.is_empty()
            }
            _ => false,
        };
        is_readable.then_some(entry)
    }

    /// A robot's past in another site stays hidden, except for the revocations that still cover it.
    fn can_read_change(&self, robot_id: &RobotId, action: &RobotAction, sequence: u64) -> bool {
        let is_in_force = || {
            let revocations = self.registry.get_revocations(robot_id).recorded;
            (revocations.iter()).any(|revocation| revocation.sequence == sequence)
        };
        action
            .get_site_id()
            .is_none_or(|site_id| self.limits.can_read_site(site_id))
            && self.can_read_id(robot_id)
            && (sequence >= self.find_arrival_sequence(robot_id) || is_in_force())
    }

    /// Returns the sequence at which the robot last left an unreadable site, or 0.
    fn find_arrival_sequence(&self, robot_id: &RobotId) -> u64 {
        let facts = self.registry.robot_facts.get(robot_id);
        let mut sites = facts.into_iter().flat_map(|facts| &facts.former_sites);
        (sites.rfind(|site| !self.limits.can_read_site(site.site_id)))
            .map_or(0, |site| site.sequence)
    }

    fn can_read_id(&self, robot_id: &RobotId) -> bool {
        (self.registry.get_robot(robot_id))
            .is_some_and(|record| self.can_read_robot(robot_id, record))
    }

    /// Applies `redact` to each of `values` whose robot is not readable.
    fn restrict_robots<T>(&self, robot_ids: &[RobotId], values: &mut [T], redact: impl Fn(&mut T)) {
        let pairs = robot_ids.iter().zip(values);
        pairs
            .filter(|(id, _)| !self.can_read_id(id))
            .for_each(|(_, value)| redact(value));
    }
}

fn is_taken(record: &RobotRecord) -> bool {
    record.enrolment.is_some() || record.status == RobotStatus::Retired
}

fn redact_record(record: &mut RobotRecord) {
    if is_taken(record) {
        *record = RobotRecord {
            status: RobotStatus::Unreadable,
            ..RobotRecord::default()
        };
    }
}

/// Keeps a departure, which a client follows to the robot's cell.
fn redact_details(details: &mut RobotDetails) {
    let RobotDetails {
        mut record, facts, ..
    } = std::mem::take(details);
    redact_record(&mut record);
    details.facts.transfer = facts
        .transfer
        .filter(|_| record.status == RobotStatus::Departed);
    details.record = record;
}
