//! Reads and publishes the addresses at which robots reach the gateways.

use qlease_config::HostAddress;
use qlease_core::SiteId;
use qlease_core::directory::GatewayDirectory;
use qlease_registry::{Command, Query, QueryResult, RulesVersion};

use crate::{Client, ClientError, EntryResult};

impl Client {
    /// Returns the published gateway addresses. Rules version 1 has none.
    pub async fn get_gateway_directory(&self) -> Result<GatewayDirectory, ClientError> {
        if self.get_rules_version().await? < RulesVersion::V2 {
            return Ok(GatewayDirectory::default());
        }
        match self.run_query(Query::GatewayDirectory).await? {
            QueryResult::GatewayDirectory(directory) => Ok(directory),
            _ => Err(ClientError::UnexpectedResult),
        }
    }

    /// Plans the commands that publish the operator configuration's gateways, where they differ.
    pub async fn plan_gateway_publication(&self) -> Result<Vec<Command>, ClientError> {
        let (sites, directory) = tokio::try_join!(self.list_sites(), self.get_gateway_directory())?;
        let commands = sites.iter().filter_map(|site| {
            let gateways = self.gateways.get(&site.name)?;
            (*gateways != HostAddress::list_published(&directory, &site.name))
                .then(|| create_gateway_command(site.id, gateways))
        });
        Ok(commands.collect())
    }

    /// Submits independent `commands` concurrently, and returns the results of all their entries.
    pub async fn submit_commands(
        &self,
        commands: Vec<Command>,
        reason: &str,
    ) -> Result<Vec<EntryResult>, ClientError> {
        let decisions = Vec::from_iter(
            commands
                .into_iter()
                .map(|command| self.sign_decision(command, reason)),
        );
        let mut results = Vec::new();
        for acknowledgement in self.submit_decisions(&decisions, |_, _| ()).await {
            results.extend(
                acknowledgement?
                    .record
                    .outcomes
                    .iter()
                    .map(EntryResult::from),
            );
        }
        Ok(results)
    }
}

/// Creates the command that publishes `gateways` as those of a site.
pub fn create_gateway_command(site_id: SiteId, gateways: &[HostAddress]) -> Command {
    Command::SetGateways {
        site_id,
        addresses: gateways.iter().map(ToString::to_string).collect(),
    }
}
