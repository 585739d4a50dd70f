//! Reads and publishes the addresses at which robots reach the gateways.

use qlease_config::HostAddress;
use qlease_core::directory::GatewayDirectory;
use qlease_registry::{Command, Query, QueryResult};

use crate::read::read_result;
use crate::{Client, ClientError, EntryResult};

/// A planned change of the published addresses.
#[derive(Debug, Default)]
pub struct GatewayPublication {
    /// One for each site.
    pub commands: Vec<Command>,
    /// The addresses that are not yet published, each with its site.
    pub additions: Vec<(String, HostAddress)>,
}

impl Client {
    /// Returns the published gateway addresses.
    pub async fn get_gateway_directory(&self) -> Result<GatewayDirectory, ClientError> {
        read_result!(self, Query::GatewayDirectory, QueryResult::GatewayDirectory(value) => value)
    }

    /// Plans to publish the gateways of `site`, or else those of the operator's configuration that differ.
    pub async fn plan_gateway_publication(
        &self,
        site: Option<(&str, &Vec<HostAddress>)>,
    ) -> Result<GatewayPublication, ClientError> {
        let (sites, directory) =
            tokio::try_join!(self.get_site_directory(), self.get_gateway_directory())?;
        let configured = self.gateways.iter().filter(|(name, gateways)| {
            site.is_none()
                && sites.find_site(name).is_ok()
                && **gateways != HostAddress::list_published(&directory, name)
        });
        let mut plan = GatewayPublication::default();
        for (name, gateways) in configured
            .map(|(name, gateways)| (name.as_str(), gateways))
            .chain(site)
        {
            let site_id = sites.find_site(name)?.id;
            let addresses = gateways.iter().map(ToString::to_string).collect();
            plan.commands.push(Command::ReplaceGateways {
                site_id,
                addresses,
                known_version: directory.version,
            });
            let published = HostAddress::list_published(&directory, name);
            let additions = gateways
                .iter()
                .filter(|gateway| !published.contains(gateway));
            plan.additions
                .extend(additions.map(|gateway| (name.to_owned(), gateway.clone())));
        }
        Ok(plan)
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
