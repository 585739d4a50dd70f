//! Reads the cluster's rules version and the usage of its growth limits.

use qlease_registry::{LimitUsage, Query, QueryResult, RulesVersion};

use crate::{Client, ClientError};

impl Client {
    /// Returns the active rules version, which never decreases. Check it before sending a command or
    /// query of a later version: a replica of an earlier release closes the connection on one.
    pub async fn get_rules_version(&self) -> Result<RulesVersion, ClientError> {
        match self.run_query(Query::create_rules_version_query()).await? {
            QueryResult::Decision(None) => Ok(RulesVersion::V1),
            QueryResult::RulesVersion(version) => Ok(version),
            _ => Err(ClientError::UnexpectedResult),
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
        match self.run_query(Query::LimitUsage).await? {
            QueryResult::LimitUsage(usage) => Ok(usage),
            _ => Err(ClientError::UnexpectedResult),
        }
    }
}
