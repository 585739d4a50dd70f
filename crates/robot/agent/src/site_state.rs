//! What an agent has learned about its site and gateways since it was configured.

use std::collections::BTreeSet;
use std::path::Path;

use qlease_config::file::FormatVersion;
use qlease_config::{ConfigError, FileAccess, HostAddress, read_toml, write_toml};
use qlease_core::ClusterId;
use qlease_core::directory::GatewayDirectory;
use qlease_robot::GATEWAY_COUNT_MAX;
use serde::{Deserialize, Serialize};

use crate::AgentConfig;

const FILE_NAME: &str = "sites.toml";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteState {
    format_version: FormatVersion,
    cluster: ClusterId,
    /// Configured gateways that were published and no longer are.
    withdrawn_gateways: Vec<HostAddress>,
    /// The gateways that were in use before the last change of the site's addresses.
    #[serde(default)]
    previous_gateways: Vec<HostAddress>,
    /// Whether the previous and the withdrawn gateways are in use too, because no current one is
    /// known to work. A wrong address can then be corrected through them.
    #[serde(default)]
    pub(crate) uses_fallback: bool,
    site_move: Option<SiteMove>,
    directory: GatewayDirectory,
}

/// Applies for as long as the configuration names `configured_site`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SiteMove {
    configured_site: String,
    current_site: String,
}

impl SiteState {
    /// Reads the state of `cluster`. A missing or damaged one starts empty and is learned again.
    pub(crate) fn load(state_directory: &Path, cluster: ClusterId) -> Self {
        let mut state = read_toml(&state_directory.join(FILE_NAME)).unwrap_or_else(|_| Self {
            format_version: FormatVersion,
            cluster,
            withdrawn_gateways: Vec::new(),
            previous_gateways: Vec::new(),
            uses_fallback: false,
            site_move: None,
            directory: GatewayDirectory::default(),
        });
        state.set_cluster(cluster);
        state
    }

    /// A restored cluster has the same sites, so they stay in use until it publishes a directory.
    pub(crate) fn set_cluster(&mut self, cluster: ClusterId) {
        if std::mem::replace(&mut self.cluster, cluster) != cluster {
            self.directory.version = 0;
        }
    }

    pub(crate) fn store(&self, state_directory: &Path) -> Result<(), ConfigError> {
        write_toml(&state_directory.join(FILE_NAME), self, FileAccess::Public)
    }

    pub(crate) fn get_directory(&self) -> &GatewayDirectory {
        &self.directory
    }

    /// Adopts `directory`, which must be verified and newer than the held one.
    pub(crate) fn set_directory(&mut self, config: &AgentConfig, directory: GatewayDirectory) {
        let gateways = self.list_current_gateways(config);
        let [previous, current] = [&self.directory, &directory]
            .map(|directory| HostAddress::list_published(directory, &config.site));
        let is_withdrawn = |gateway: &&HostAddress| {
            (previous.contains(gateway) || self.withdrawn_gateways.contains(gateway))
                && !current.contains(gateway)
        };
        self.withdrawn_gateways = config
            .gateways
            .iter()
            .filter(is_withdrawn)
            .cloned()
            .collect();
        self.directory = directory;
        if self.list_current_gateways(config) != gateways {
            // Without proof that they work, the replaced addresses displace no earlier ones.
            if !std::mem::replace(&mut self.uses_fallback, true) {
                self.previous_gateways.clear();
            }
            add_missing_gateways(&mut self.previous_gateways, &gateways);
            self.previous_gateways.truncate(GATEWAY_COUNT_MAX);
        }
    }

    pub(crate) fn set_site(&mut self, config: &AgentConfig, site: &str) {
        self.previous_gateways.clear();
        self.site_move = (site != config.site).then(|| SiteMove {
            configured_site: config.site.clone(),
            current_site: site.to_owned(),
        });
    }

    /// Returns `config` with the current site and its gateways.
    pub(crate) fn apply_to_config(&self, config: &AgentConfig) -> AgentConfig {
        let site = self.get_site(config);
        AgentConfig {
            site: site.into(),
            gateways: self.list_gateways_with_fallback(config, site),
            ..config.clone()
        }
    }

    pub(crate) fn list_current_gateways(&self, config: &AgentConfig) -> Vec<HostAddress> {
        self.list_gateways(config, self.get_site(config))
    }

    /// Returns the configured site and the published ones, each with its gateways.
    pub(crate) fn list_sites(&self, config: &AgentConfig) -> Vec<(String, Vec<HostAddress>)> {
        let sites = BTreeSet::from_iter(self.directory.sites.keys().chain([&config.site]));
        sites
            .into_iter()
            .map(|site| (site.clone(), self.list_gateways_with_fallback(config, site)))
            .collect()
    }

    fn get_site<'a>(&'a self, config: &'a AgentConfig) -> &'a str {
        match &self.site_move {
            Some(site_move) if site_move.configured_site == config.site => &site_move.current_site,
            _ => &config.site,
        }
    }

    fn list_gateways_with_fallback(&self, config: &AgentConfig, site: &str) -> Vec<HostAddress> {
        let current = self.list_gateways(config, site);
        if !self.uses_fallback {
            return current;
        }
        // A robot uses only the first addresses, so a long list must leave room.
        let mut gateways = Vec::from_iter(current.iter().take(GATEWAY_COUNT_MAX / 2).cloned());
        if site == self.get_site(config) {
            add_missing_gateways(&mut gateways, &self.previous_gateways);
        }
        if site == config.site {
            add_missing_gateways(&mut gateways, &config.gateways);
        }
        add_missing_gateways(&mut gateways, &current);
        gateways
    }

    /// A configured gateway stays in use unless it was withdrawn, because it may be the only address
    /// that the robot can reach.
    fn list_gateways(&self, config: &AgentConfig, site: &str) -> Vec<HostAddress> {
        let mut gateways = HostAddress::list_published(&self.directory, site);
        for gateway in config.gateways.iter().filter(|_| site == config.site) {
            let is_withdrawn = self.withdrawn_gateways.contains(gateway)
                && self.directory.sites.contains_key(site);
            if !is_withdrawn && !gateways.contains(gateway) {
                gateways.push(gateway.clone());
            }
        }
        gateways
    }
}

fn add_missing_gateways(gateways: &mut Vec<HostAddress>, additions: &[HostAddress]) {
    for gateway in additions {
        if !gateways.contains(gateway) {
            gateways.push(gateway.clone());
        }
    }
}
