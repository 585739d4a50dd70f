//! Reads the cluster's rules version and the usage of its growth limits.

use std::time::Duration;

use futures::future::join_all;
use qlease_core::ReplicaId;
use qlease_registry::{LimitUsage, Query, QueryResult, Request, Response, RulesVersion};

use crate::read::read_result;
use crate::transport::CallEvent;
use crate::{Client, ClientError};

/// The time after which a replica's supported version counts as unknown.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// One replica's unverified claims.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaRules {
    pub(crate) supported: RulesVersion,
    pub(crate) active: RulesVersion,
}

impl Client {
    /// Returns the active rules version, which never decreases. Check it before sending a command or
    /// query of a later version: a replica of an earlier release closes the connection on one.
    pub async fn get_rules_version(&self) -> Result<RulesVersion, ClientError> {
        let result = self.run_query(Query::create_rules_version_query()).await?;
        extract_version(&result).ok_or(ClientError::UnexpectedResult)
    }

    /// Returns the newest rules version that each replica claims to support, if it answers.
    pub async fn list_supported_rules(&self) -> Vec<Option<RulesVersion>> {
        let replica_ids = self.get_trust_bundle().iter_replica_ids();
        join_all(replica_ids.map(|replica_id| self.probe_supported_rules(replica_id))).await
    }

    pub(crate) async fn probe_supported_rules(
        &self,
        replica_id: ReplicaId,
    ) -> Option<RulesVersion> {
        let query = Query::create_supported_rules_query();
        self.probe_rules_version(replica_id, query, self.timeout.min(PROBE_TIMEOUT))
            .await
    }

    /// Returns the versions that `replica_id` claims, if it answers within the client's timeout.
    pub(crate) async fn probe_replica_rules(&self, replica_id: ReplicaId) -> Option<ReplicaRules> {
        let probe_version = |query| self.probe_rules_version(replica_id, query, self.timeout);
        let (supported, active) = tokio::join!(
            probe_version(Query::create_supported_rules_query()),
            probe_version(Query::create_rules_version_query())
        );
        Some(ReplicaRules {
            supported: supported?,
            active: active?,
        })
    }

    async fn probe_rules_version(
        &self,
        replica_id: ReplicaId,
        query: Query,
        timeout: Duration,
    ) -> Option<RulesVersion> {
        let request = Request::Query(query);
        let mut call =
            self.transport
                .call_on_lane(self.status_lane, [replica_id], request, timeout);
        loop {
            if let CallEvent::Reply(reply) = call.receive_event().await.ok()?
                && let Response::Answer(answer) = reply.response
            {
                return extract_version(&answer.result);
            }
        }
    }

    /// Fails if the active rules version is below `required`. Reads nothing for version 1.
    pub async fn require_rules_version(&self, required: RulesVersion) -> Result<(), ClientError> {
        if required == RulesVersion::V1 {
            return Ok(());
        }
        let active = self.get_rules_version().await?;
        if active < required {
            return Err(ClientError::RulesVersion { active, required });
        }
        Ok(())
    }

    /// Returns the growth limits whose usage is not zero.
    pub async fn list_limit_usage(&self) -> Result<Vec<LimitUsage>, ClientError> {
        self.require_rules_version(RulesVersion::V2).await?;
        read_result!(self, Query::LimitUsage, QueryResult::LimitUsage(usage) => usage)
    }
}

fn extract_version(result: &QueryResult) -> Option<RulesVersion> {
    match result {
        QueryResult::Decision(None) => Some(RulesVersion::V1),
        QueryResult::RulesVersion(version) => Some(*version),
        _ => None,
    }
}
