//! Reads the cluster's rules version and the usage of its growth limits.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use qlease_core::ReplicaId;
use qlease_registry::{
    Command, ConfigurationChange, GatewayKeyChange, LimitUsage, Query, QueryResult, Request,
    Response, RulesVersion,
};

use crate::read::read_result;
use crate::transport::CallEvent;
use crate::{Client, ClientError};

/// The time after which a replica's supported version counts as unknown.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The interval at which a change checks whether the replicas have activated the latest rules.
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// One replica's unverified claims.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaRules {
    pub(crate) supported: RulesVersion,
    pub(crate) active: RulesVersion,
}

impl Client {
    /// Returns the active rules version, which never decreases.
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

    /// Returns whether the latest rules are active. Check it before sending a query that they add: a
    /// replica of the previous release closes the connection on one.
    pub(crate) async fn has_latest_rules(&self) -> Result<bool, ClientError> {
        if !self.has_latest_rules.load(Ordering::Relaxed)
            && self.get_rules_version().await? == RulesVersion::LATEST
        {
            self.has_latest_rules.store(true, Ordering::Relaxed);
        }
        Ok(self.has_latest_rules.load(Ordering::Relaxed))
    }

    /// Fails unless the latest rules are active. If every replica supports them, it waits for that.
    pub async fn require_latest_rules(&self) -> Result<(), ClientError> {
        let deadline = tokio::time::Instant::now() + self.timeout;
        while !self.has_latest_rules().await? {
            let supported = self.list_supported_rules().await;
            if supported
                .iter()
                .flatten()
                .any(|version| *version < RulesVersion::LATEST)
                || tokio::time::Instant::now() >= deadline
            {
                return Err(ClientError::UpgradeIncomplete);
            }
            tokio::time::sleep(ACTIVATION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Permits only removals of trust and the activation itself until the latest rules are active.
    pub(crate) async fn check_rules_version(&self, command: &Command) -> Result<(), ClientError> {
        match command {
            Command::ChangeRobots(changes)
                if changes
                    .iter()
                    .all(|change| change.action.only_removes_trust()) =>
            {
                Ok(())
            }
            Command::RevokeJoinToken(_)
            | Command::ChangeGatewayKeys(GatewayKeyChange::Withdraw(_))
            | Command::Configure {
                change:
                    ConfigurationChange::RemoveOperator(_) | ConfigurationChange::ActivateRules(_),
                ..
            } => Ok(()),
            _ => self.require_latest_rules().await,
        }
    }

    /// Returns the growth limits whose usage is not zero.
    pub async fn list_limit_usage(&self) -> Result<Vec<LimitUsage>, ClientError> {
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
