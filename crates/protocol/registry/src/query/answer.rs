//! Computes the result of a query on a replica.

use std::collections::BinaryHeap;
use std::ops::Bound;

use qlease_core::{Digest, RobotId, SiteId};

use super::scope::ReadScope;
use crate::base_state::read_base_page;
use crate::limits::{
    HISTORY_EVENT_COUNT_MAX, HISTORY_READ_SIZE_MAX, PAGE_KEY_COUNT_MAX, PAGE_ROBOT_COUNT_MAX,
    PAGE_SIZE_BYTES, SCANNED_ROBOT_COUNT_MAX,
};
use crate::records::compute_encoded_size;
use crate::{
    OperatorLimits, Outcome, Query, QueryAnswer, QueryResult, RecordSource, Registry, Rejection,
    Response, RobotEvent, RobotFilter, RobotPage, RulesVersion, StorageError, StoredDecision,
    find_log_entry, find_stored_decision,
};

impl Registry {
    /// Answers `query` for the operator whose key has the fingerprint `caller`.
    pub fn answer_query(
        &self,
        caller: &Digest,
        query: &Query,
        source: &dyn RecordSource,
    ) -> Result<Response, StorageError> {
        let limits = match self.require_operator(caller) {
            Ok(operator) => &operator.limits,
            Err(rejection) => return Ok(Response::Rejected(rejection)),
        };
        let scope = (limits.read_sites.as_ref()).map(|_| ReadScope {
            registry: self,
            caller,
            limits,
        });
        let scope = scope.as_ref();
        if scope.is_some_and(|scope| !scope.permits_query(query)) {
            return Ok(Response::Rejected(Rejection::OutsideSites));
        }
        let mut result = match self.compute_result(query, limits, scope, source)? {
            Ok(Some(result)) => result,
            Ok(None) => {
                return Ok(Response::Unavailable(
                    "replica lacks this part of the audit log".into(),
                ));
            }
            Err(rejection) => return Ok(Response::Rejected(rejection)),
        };
        if let Some(scope) = scope {
            scope.restrict_result(query, &mut result);
        }
        Ok(Response::Answer(QueryAnswer {
            epoch: self.get_trust_bundle().epoch,
            height: self.height,
            result,
        }))
    }

    /// The result is `None` if a log entry is missing.
    fn compute_result(
        &self,
        query: &Query,
        limits: &OperatorLimits,
        scope: Option<&ReadScope>,
        source: &dyn RecordSource,
    ) -> Result<Result<Option<QueryResult>, Rejection>, StorageError> {
        let result = match query {
            Query::Genesis => Some(QueryResult::Genesis(self.genesis.clone())),
            Query::Configuration => Some(QueryResult::Configuration(self.configuration.clone())),
            Query::Sites { after } => Some(self.list_sites(*after, false, limits)),
            Query::RetiredSites(after) => Some(self.list_sites(*after, true, limits)),
            Query::Robots(robot_ids)
            | Query::Revocations(robot_ids)
            | Query::RobotDetails(robot_ids)
                if robot_ids.len() > PAGE_ROBOT_COUNT_MAX =>
            {
                let cause = format!(
                    "robot ID count is {}, the limit is {PAGE_ROBOT_COUNT_MAX}",
                    robot_ids.len()
                );
                return Ok(Err(Rejection::Invalid(cause)));
            }
            Query::Robots(robot_ids) => Some(self.list_records(robot_ids)),
            Query::RobotPage {
                filter,
                cursor,
                limit,
            } => Some(QueryResult::RobotPage(self.list_robots(
                filter,
                cursor.as_ref(),
                *limit,
                scope,
            ))),
            Query::RobotHistory(robot_id) => self.read_robot_history(robot_id, source)?,
            Query::Revocations(robot_ids) => Some(self.list_revocations(robot_ids)),
            Query::RobotDetails(robot_ids) => Some(self.list_robot_details(robot_ids)),
            Query::SiteRobots(query) => Some(self.list_site_robots(query)),
            Query::GatewayKeys => Some(QueryResult::GatewayKeys {
                is_required: self.gateway_keys.is_required,
                records: self.gateway_keys.records.values().cloned().collect(),
            }),
            Query::JoinTokens(site_id) => Some(self.list_join_tokens(*site_id)),
            Query::GatewayDirectory => Some(QueryResult::GatewayDirectory(
                self.gateway_directory.clone(),
            )),
            Query::UsedRobotKeys(after) => Some(QueryResult::UsedRobotKeys(
                self.list_used_robot_keys(*after),
            )),
            Query::RobotKeyUses(keys) => Some(QueryResult::RobotKeyUses(Vec::from_iter(
                keys.iter().map(|key| self.used_robot_keys.contains(key)),
            ))),
            Query::SiteSettings(site_id) => {
                let settings = self
                    .get_site(*site_id)
                    .map(|site| site.get_settings().clone());
                Some(QueryResult::SiteSettings(settings.unwrap_or_default()))
            }
            Query::PeerCells => Some(QueryResult::PeerCells(self.peer_cells.clone())),
            Query::ItineraryHashes(robot_ids) => Some(self.list_itinerary_hashes(robot_ids)),
            Query::MoveDocument(hash) => Some(self.read_move_document(hash)),
            Query::Alerts(time) => Some(QueryResult::Alerts(self.list_alerts(*time, limits))),
            Query::LimitUsage => Some(QueryResult::LimitUsage(self.list_limit_usage())),
            Query::Decision(_)
                if self.rules_version > RulesVersion::V1
                    && *query == Query::create_rules_version_query() =>
            {
                Some(QueryResult::RulesVersion(self.rules_version))
            }
            Query::Decision(_) if *query == Query::create_supported_rules_query() => {
                Some(QueryResult::RulesVersion(RulesVersion::LATEST))
            }
            Query::Decision(digest) => {
                let stored = find_stored_decision(source, digest)?
                    .map(|stored| stored.omit_pruned_result(self.get_pruned_sequence()));
                Some(match stored {
                    Some(StoredDecision::Pruned(sequence)) => QueryResult::PrunedDecision(sequence),
                    Some(StoredDecision::Record(record)) => QueryResult::Decision(Some(record)),
                    None => QueryResult::Decision(None),
                })
            }
            Query::LogMatches(search) => match search.filter.validate() {
                Ok(()) => search
                    .find_matches(
                        self.get_start_sequence(),
                        self.log_head.sequence,
                        source,
                        scope,
                    )?
                    .map(QueryResult::LogMatches),
                Err(error) => return Ok(Err(Rejection::Invalid(error.to_string()))),
            },
            Query::BaseRobots(cursor) => Some(QueryResult::BaseRobots(
                self.list_base_robots(cursor.as_ref(), source)?,
            )),
            Query::RetiredZones => Some(QueryResult::RetiredZones(self.list_retired_zones())),
            Query::ZoneNames(site_id) => Some(self.list_zone_names(*site_id)),
            Query::Lineage => Some(QueryResult::Lineage(self.lineage.clone())),
            Query::BasePage(index) => Some(QueryResult::BasePage(read_base_page(source, *index)?)),
            Query::LogHead => Some(QueryResult::LogHead(self.log_head)),
            Query::LogEntries {
                first_sequence,
                last_sequence,
            } => self.read_log_entries(*first_sequence, *last_sequence, scope, source)?,
        };
        Ok(Ok(result))
    }

    fn list_records(&self, robot_ids: &[RobotId]) -> QueryResult {
        let records = robot_ids.iter().map(|id| self.get_robot(id).cloned());
        QueryResult::Robots(records.collect())
    }

    /// A retired site keeps its zones.
    fn list_zone_names(&self, site_id: SiteId) -> QueryResult {
        let names = self.sites.get(&site_id).map(crate::Site::list_zone_names);
        QueryResult::ZoneNames(names.unwrap_or_default())
    }

    fn list_join_tokens(&self, site_id: SiteId) -> QueryResult {
        let records = self.iter_join_tokens(site_id);
        QueryResult::JoinTokens(records.map(|(_, record)| record.clone()).collect())
    }

    fn list_itinerary_hashes(&self, robot_ids: &[RobotId]) -> QueryResult {
        let hashes = robot_ids.iter().map(|id| self.find_itinerary_hash(id));
        QueryResult::ItineraryHashes(hashes.collect())
    }

    fn read_move_document(&self, hash: &Digest) -> QueryResult {
        QueryResult::MoveDocument(self.find_move_document(hash))
    }

    fn list_revocations(&self, robot_ids: &[RobotId]) -> QueryResult {
        QueryResult::Revocations(collect_response(robot_ids.iter().map(|id| {
            let version = self.get_robot(id).map_or(0, |record| record.version);
            (version, self.get_revocations(id))
        })))
    }

    fn list_robot_details(&self, robot_ids: &[RobotId]) -> QueryResult {
        let details = robot_ids.iter().map(|id| self.get_robot_details(id));
        QueryResult::RobotDetails(collect_response(details))
    }

    /// The set has no order, so each page scans all of it.
    fn list_used_robot_keys(&self, after: Option<Digest>) -> Vec<Digest> {
        let mut keys = self
            .used_robot_keys
            .iter()
            .copied()
            .filter(|key| Some(*key) > after);
        let mut page = BinaryHeap::from_iter(keys.by_ref().take(PAGE_KEY_COUNT_MAX));
        for key in keys {
            if let Some(mut largest) = page.peek_mut()
                && key < *largest
            {
                *largest = key;
            }
        }
        page.into_sorted_vec()
    }

    fn list_sites(
        &self,
        after: Option<SiteId>,
        is_retired: bool,
        limits: &OperatorLimits,
    ) -> QueryResult {
        let mut remaining =
            self.sites
                .range(create_range_after(after.as_ref()))
                .filter(|(_, site)| {
                    site.is_retired() == is_retired && limits.can_read_site(site.get_id())
                });
        let mut sites = Vec::new();
        let mut page_bytes = 0;
        while page_bytes < PAGE_SIZE_BYTES
            && let Some((_, site)) = remaining.next()
        {
            let summary = site.create_summary();
            page_bytes += compute_encoded_size(&summary);
            sites.push(summary);
        }
        QueryResult::Sites {
            sites,
            has_more: remaining.next().is_some(),
        }
    }

    fn list_robots(
        &self,
        filter: &RobotFilter,
        cursor: Option<&RobotId>,
        limit: u32,
        scope: Option<&ReadScope>,
    ) -> RobotPage {
        let limit = (limit as usize).clamp(1, PAGE_ROBOT_COUNT_MAX);
        let is_match = filter.create_predicate();
        // The cursor of a page is a robot's ID, so it must be a readable one.
        let mut remaining = (self.robots.range::<RobotId, _>(create_range_after(cursor)))
            .filter(|(id, record)| scope.is_none_or(|scope| scope.can_read_robot(id, record)));
        let mut robots = Vec::new();
        let mut last_id = None;
        for (robot_id, record) in remaining.by_ref().take(SCANNED_ROBOT_COUNT_MAX) {
            last_id = Some(robot_id);
            if is_match(robot_id, record) {
                robots.push((robot_id.clone(), record.clone()));
            }
            if robots.len() == limit {
                break;
            }
        }
        RobotPage {
            robots,
            next_cursor: remaining.next().and(last_id.cloned()),
        }
    }

    /// Follows `previous_sequence` backwards. Returns `None` if a log entry is missing.
    fn read_robot_history(
        &self,
        robot_id: &RobotId,
        source: &dyn RecordSource,
    ) -> Result<Option<QueryResult>, StorageError> {
        let mut sequence = self
            .get_robot(robot_id)
            .map_or(0, |record| record.last_sequence);
        let mut events = Vec::new();
        let mut read_bytes = 0;
        while sequence > self.get_start_sequence()
            && events.len() < HISTORY_EVENT_COUNT_MAX
            && read_bytes < HISTORY_READ_SIZE_MAX
        {
            let Some(entry) = find_log_entry(source, sequence)? else {
                return Ok(None);
            };
            read_bytes += compute_encoded_size(&entry);
            let decision = &entry.signed.decision;
            let changes = decision
                .command
                .get_robot_changes()
                .iter()
                .zip(&entry.record.outcomes);
            for (change, outcome) in changes
                .rev()
                .filter(|(change, _)| change.robot_id == *robot_id)
            {
                if let &Outcome::Applied {
                    version,
                    previous_sequence,
                } = outcome
                {
                    sequence = previous_sequence;
                    events.push(RobotEvent {
                        version,
                        action: change.action.clone(),
                        sequence: entry.record.sequence,
                        digest: entry.record.digest,
                        created_at: entry.get_time(),
                        author: entry.get_author_name().into(),
                        reason: decision.reason.clone(),
                    });
                }
            }
        }
        events.truncate(HISTORY_EVENT_COUNT_MAX);
        Ok(Some(QueryResult::RobotHistory(events)))
    }

    /// Returns `None` if a log entry is missing.
    fn read_log_entries(
        &self,
        first_sequence: u64,
        last_sequence: u64,
        scope: Option<&ReadScope>,
        source: &dyn RecordSource,
    ) -> Result<Option<QueryResult>, StorageError> {
        if first_sequence.max(1) <= self.get_start_sequence() {
            return Ok(Some(QueryResult::LogStart(self.get_start_sequence())));
        }
        let mut sequences = first_sequence.max(1)..=last_sequence.min(self.log_head.sequence);
        if let Some(scope) = scope {
            return scope.read_log_entries(*sequences.start(), *sequences.end(), source);
        }
        let mut entries = Vec::new();
        let mut page_bytes = 0;
        while page_bytes < PAGE_SIZE_BYTES
            && let Some(sequence) = sequences.next()
        {
            let Some(entry) = find_log_entry(source, sequence)? else {
                return Ok(None);
            };
            page_bytes += compute_encoded_size(&entry);
            entries.push(entry);
        }
        Ok(Some(QueryResult::LogEntries(entries)))
    }
}

/// Collects the first `items` that fit one response.
fn collect_response<T: borsh::BorshSerialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut size = 0;
    Vec::from_iter(items.take_while(|item| {
        size += compute_encoded_size(item);
        size <= crate::RESPONSE_SIZE_MAX - PAGE_SIZE_BYTES
    }))
}

pub(crate) fn create_range_after<T>(cursor: Option<&T>) -> (Bound<&T>, Bound<&T>) {
    (
        cursor.map_or(Bound::Unbounded, Bound::Excluded),
        Bound::Unbounded,
    )
}
