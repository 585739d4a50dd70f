//! Verified reads. [`crate::read_quorum`] has the argument for their correctness.
//!
//! A read of several pages is not a snapshot, but each page reflects every decision that was
//! acknowledged before the read began.

use std::sync::atomic::Ordering;

use qlease_core::{ReplicaId, RobotId, TrustBundle};
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::{
    Configuration, DecisionDigest, DecisionRecord, Genesis, LogHead, Query, QueryAnswer,
    QueryResult, Request, Response, RobotEvent, RobotFilter, RobotPage, RobotRecord, Role,
    SiteSummary, StoredDecision,
};

use crate::read_quorum::{AnswerCollector, RejectionCollector, ReplicatedHeadCollector};
use crate::transport::CallEvent;
use crate::{Client, ClientError};

/// Runs `query` and extracts the value of the expected result variant.
macro_rules! read_result {
    ($client:expr, $query:expr, $pattern:pat => $value:expr) => {
        match $client.run_query($query).await? {
            $pattern => Ok($value),
            _ => Err(ClientError::UnexpectedResult),
        }
    };
}
pub(crate) use read_result;

impl Client {
    /// Returns the cluster's initial state.
    pub async fn get_genesis(&self) -> Result<Genesis, ClientError> {
        read_result!(self, Query::Genesis, QueryResult::Genesis(genesis) => genesis)
    }

    /// Returns the operators and the replica set.
    pub async fn get_configuration(&self) -> Result<Configuration, ClientError> {
        read_result!(self, Query::Configuration, QueryResult::Configuration(value) => value)
    }

    /// Returns the role if [`Self::get_role`] has read it.
    pub fn get_known_role(&self) -> Option<&Role> {
        self.role.get()
    }

    /// Returns the role of the operator's key. Only the first call reads it.
    pub async fn get_role(&self) -> Result<Role, ClientError> {
        if let Some(role) = self.role.get() {
            return Ok(role.clone());
        }
        let mut operators = self.get_configuration().await?.operators;
        let operator = operators.remove(&self.compute_key_fingerprint());
        let role = operator.ok_or(ClientError::UnexpectedResult)?.role;
        Ok(self.role.get_or_init(|| role).clone())
    }

    /// Returns the policy and the map of a site.
    pub async fn get_site_settings(
        &self,
        site_id: qlease_core::SiteId,
    ) -> Result<qlease_registry::SiteSettings, ClientError> {
        read_result!(self, Query::SiteSettings(site_id), QueryResult::SiteSettings(value) => value)
    }

    /// Returns all sites in name order.
    pub async fn list_sites(&self) -> Result<Vec<SiteSummary>, ClientError> {
        self.read_sites(|after| Query::Sites { after }).await
    }

    pub(crate) async fn read_sites(
        &self,
        create_query: fn(Option<qlease_core::SiteId>) -> Query,
    ) -> Result<Vec<SiteSummary>, ClientError> {
        let mut all_sites: Vec<SiteSummary> = Vec::new();
        loop {
            let query = create_query(all_sites.last().map(|site| site.id));
            let (sites, has_more) = read_result!(self, query, QueryResult::Sites { sites, has_more } => (sites, has_more))?;
            all_sites.extend(sites);
            if !has_more {
                all_sites.sort_by(|left, right| left.name.cmp(&right.name));
                return Ok(all_sites);
            }
        }
    }

    /// Returns the record of `robot_id`, which is the default value for an unknown ID.
    pub async fn get_robot(&self, robot_id: &RobotId) -> Result<RobotRecord, ClientError> {
        let mut records = self.get_robots(std::slice::from_ref(robot_id)).await?;
        Ok(records.pop().flatten().unwrap_or_default())
    }

    /// Returns the record of each of `robot_ids`, or `None` for an unknown ID.
    pub async fn get_robots(
        &self,
        robot_ids: &[RobotId],
    ) -> Result<Vec<Option<RobotRecord>>, ClientError> {
        // Replicas look up IDs several times faster in order, because neighbours share tree nodes.
        let mut records = vec![None; robot_ids.len()];
        let mut lookups = Vec::from_iter(robot_ids.iter().zip(&mut records));
        lookups.sort_by_key(|(robot_id, _)| *robot_id);
        for chunk in lookups.chunks_mut(PAGE_ROBOT_COUNT_MAX) {
            let query = Query::Robots(chunk.iter().map(|(id, _)| (*id).clone()).collect());
            let page = read_result!(self, query, QueryResult::Robots(page) => page)?;
            for ((_, result), record) in chunk.iter_mut().zip(page) {
                **result = record;
            }
        }
        Ok(records)
    }

    /// Returns at most `limit` robots that match `filter` and follow `cursor`.
    pub async fn get_robot_page(
        &self,
        filter: &RobotFilter,
        cursor: Option<RobotId>,
        limit: usize,
    ) -> Result<RobotPage, ClientError> {
        let mut result = RobotPage {
            robots: Vec::new(),
            next_cursor: cursor,
        };
        loop {
            let query = Query::RobotPage {
                filter: filter.clone(),
                cursor: result.next_cursor,
                limit: (limit - result.robots.len()).min(PAGE_ROBOT_COUNT_MAX) as u32,
            };
            let page = read_result!(self, query, QueryResult::RobotPage(page) => page)?;
            result.robots.extend(page.robots);
            result.next_cursor = page.next_cursor;
            if result.next_cursor.is_none() || result.robots.len() >= limit {
                return Ok(result);
            }
        }
    }

    /// Returns all robots that match `filter`, in ID order.
    pub async fn list_robots(
        &self,
        filter: &RobotFilter,
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        Ok(self.get_robot_page(filter, None, usize::MAX).await?.robots)
    }

    /// Returns the latest changes of a robot, newest first. The history is complete if its last
    /// event has version 1.
    pub(crate) async fn get_robot_history(
        &self,
        robot_id: &RobotId,
    ) -> Result<Vec<RobotEvent>, ClientError> {
        let query = Query::RobotHistory(robot_id.clone());
        read_result!(self, query, QueryResult::RobotHistory(events) => events)
    }

    /// Finds a committed decision, which may be pruned.
    pub(crate) async fn find_stored_decision(
        &self,
        digest: DecisionDigest,
    ) -> Result<Option<StoredDecision>, ClientError> {
        match self.run_query(Query::Decision(digest)).await? {
            QueryResult::Decision(record) => Ok(record.map(StoredDecision::Record)),
            QueryResult::PrunedDecision(sequence) => Ok(Some(StoredDecision::Pruned(sequence))),
            _ => Err(ClientError::UnexpectedResult),
        }
    }

    /// Returns the result of a committed decision, or fails if it is pruned. It is not an acknowledgement (R3).
    pub(crate) async fn find_decision(
        &self,
        digest: DecisionDigest,
    ) -> Result<Option<DecisionRecord>, ClientError> {
        match self.find_stored_decision(digest).await? {
            Some(StoredDecision::Pruned(sequence)) => {
                Err(ClientError::DecisionPruned { digest, sequence })
            }
            Some(StoredDecision::Record(record)) => Ok(Some(record)),
            None => Ok(None),
        }
    }

    /// Returns the end of the audit log.
    pub async fn get_log_head(&self) -> Result<LogHead, ClientError> {
        let head = read_result!(self, Query::LogHead, QueryResult::LogHead(head) => head)?;
        self.record_log_position(&head);
        Ok(head)
    }

    /// Returns the end of the audit log once a quorum has reached it, so that every later read
    /// reflects its decisions. [`Self::get_log_head`] ensures that only for acknowledged ones.
    pub async fn get_replicated_log_head(&self) -> Result<LogHead, ClientError> {
        let head = self
            .collect_answers(
                Query::LogHead,
                ReplicatedHeadCollector::default,
                ReplicatedHeadCollector::add_answer,
            )
            .await?;
        self.record_log_position(&head);
        Ok(head)
    }

    fn record_log_position(&self, head: &LogHead) {
        if let Some(store) = &self.pending_store {
            store.record_sequence(self.get_trust_bundle().cluster, head.sequence);
        }
    }

    pub(crate) async fn run_query(&self, query: Query) -> Result<QueryResult, ClientError> {
        let create_collector = || AnswerCollector::new(self.allows_stale_reads);
        self.collect_answers(query, create_collector, AnswerCollector::add_answer)
            .await
    }

    /// Repeats `query` until `add_answer` returns a result. Each epoch has a new collector.
    async fn collect_answers<C, T>(
        &self,
        query: Query,
        create_collector: impl Fn() -> C,
        add_answer: fn(&mut C, ReplicaId, QueryAnswer, &TrustBundle) -> Option<T>,
    ) -> Result<T, ClientError> {
        let mut call = self
            .transport
            .call_all(Request::Query(query), self.timeout)
            .with_deadline_extension(self.extends_read_deadlines);
        let create_collectors = || (create_collector(), RejectionCollector::default());
        let (mut answers, mut rejections) = create_collectors();
        loop {
            let CallEvent::Reply(reply) =
                call.receive_event().await.map_err(ClientError::NoQuorum)?
            else {
                (answers, rejections) = create_collectors();
                continue;
            };
            match reply.response {
                Response::Answer(answer) => {
                    if let Some(result) = add_answer(
                        &mut answers,
                        reply.replica_id,
                        answer,
                        call.get_trust_bundle(),
                    ) {
                        self.is_key_confirmed.store(true, Ordering::Relaxed);
                        return Ok(result);
                    }
                }
                Response::Rejected(rejection) => rejections
                    .add_rejection(reply.replica_id, rejection, call.get_trust_bundle())
                    .map_err(ClientError::Rejected)?,
                _ => {}
            }
        }
    }
}
