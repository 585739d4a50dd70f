//! What an agent has learned about its site and gateways since it was configured.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use qlease_config::file::FormatVersion;
use qlease_config::{ConfigError, FileAccess, HostAddress, read_toml, write_toml};
use qlease_core::ClusterId;
use qlease_core::directory::GatewayDirectory;
use qlease_robot::GATEWAY_COUNT_MAX;
use serde::{Deserialize, Serialize};

use crate::AgentConfig;

const FILE_NAME: &str = "sites.toml";
/// The configured gateways, from which a lost state is learned again, may no longer exist.
const COPY_FILE_NAME: &str = "sites.copy.toml";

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
    /// known to work or neighbours may not know them yet. A wrong address can then be corrected.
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
    /// Reads the state of `cluster`. It starts empty if both copies are missing or damaged.
    pub(crate) fn load(state_directory: &Path, cluster: ClusterId) -> Self {
        let stored = read_toml(&state_directory.join(FILE_NAME)).or_else(|error| {
if error.cause.kind() != ErrorKind::NotFound { tracing::warn!(%error, "cannot read the stored site and gateways; reading their copy"); }
read_toml(&state_directory.join(COPY_FILE_NAME)) });
        let mut state = stored.unwrap_or_else(|_| Self {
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
        let [copy_result, result] = [COPY_FILE_NAME, FILE_NAME]
            .map(|name| write_toml(&state_directory.join(name), self, FileAccess::Public));
        result.and(copy_result)
    }

    /// Returns whether the two stored copies are equal, or both missing.
    pub(crate) fn has_equal_copies(state_directory: &Path) -> bool {
        let read_copy = |name| std::fs::read(state_directory.join(name)).ok();
        read_copy(FILE_NAME) == read_copy(COPY_FILE_NAME)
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

    /// Returns the gateways of the configured site, which is the join token's, whatever the current one.
    pub(crate) fn list_join_gateways(&self, config: &AgentConfig) -> Vec<HostAddress> {
        self.list_gateways_with_fallback(config, &config.site)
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
        let lists = [
            Some(&current),
            (site == self.get_site(config)).then_some(&self.previous_gateways),
            (site == config.site).then_some(&config.gateways),
        ];
        // A robot uses only the first addresses, so the lists take turns.
        let mut gateways = Vec::new();
        for index in 0..GATEWAY_COUNT_MAX {
            for list in lists.iter().flatten() {
                add_missing_gateways(&mut gateways, list.get(index..=index).unwrap_or_default());
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_working_and_configured_gateways_outlast_a_series_of_wrong_directories() {
        let config = AgentConfig {
            robot_id: "amr".parse().unwrap(),
            site: "north".into(),
            gateways: vec!["configured:1".parse().unwrap()],
            listen_address: ([0, 0, 0, 0], 0).into(),
            socket_path: Default::default(),
            trust_bundle_file: Default::default(),
            state_directory: Default::default(),
            observe_only: false,
            conservative_speed_max_m_s: None,
            multicast_group: None,
            detections: Default::default(),
            robot: Default::default(),
        };
        let directory = tempfile::tempdir().unwrap();
        let mut state = SiteState::load(directory.path(), ClusterId(Default::default()));
        for (host, port_count) in [
            ("configured", 1),
            ("working", 1),
            ("wrong", 8),
            ("wrong-again", 8),
        ] {
            let mut directory = GatewayDirectory::default();
            let addresses = (1..=port_count).map(|port| format!("{host}:{port}"));
            directory.sites.insert("north".into(), addresses.collect());
            state.set_directory(&config, directory);
            state.uses_fallback &= host.starts_with("wrong");
        }
        let gateways = state.apply_to_config(&config).gateways;
        for expected in ["working:1", "configured:1", "wrong-again:1"] {
            assert!(
                gateways[..GATEWAY_COUNT_MAX].contains(&expected.parse().unwrap()),
                "{expected} in {gateways:?}"
            );
        }
    }
}
