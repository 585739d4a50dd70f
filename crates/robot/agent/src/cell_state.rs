//! What an agent stores about the cells in which the robot has been (R14).
//!
//! A switch first writes the new cell's [`CellRecord`], and then replaces the one file that names the
//! current cell. A crash therefore leaves the agent in either cell, and from the old one it switches again.

use std::fs;
use std::path::{Path, PathBuf};

use qlease_config::file::FormatVersion;
use qlease_config::{ConfigError, FileAccess, HostAddress, read_toml, write_toml};
use qlease_core::{ClusterId, TrustBundle};
use serde::{Deserialize, Serialize};

use crate::AgentConfig;
use crate::store::allow_absent;

const MOVE_FILE_NAME: &str = "current-cell.toml";

/// The cell that the agent trusts.
#[derive(Clone, Debug)]
pub(crate) struct CurrentCell {
    /// The cluster of `trust_bundle_file`.
    installed_cluster: ClusterId,
    last_move: Option<CellMove>,
}

/// Applies for as long as `trust_bundle_file` is of `installed_cluster`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CellMove {
    format_version: FormatVersion,
    installed_cluster: ClusterId,
    cluster: ClusterId,
    /// `site` and `gateways` replace the configured ones for as long as the configuration names this site.
    configured_site: String,
    site: String,
    gateways: Vec<HostAddress>,
}

/// The robot's last lease in one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CellRecord {
    format_version: FormatVersion,
    /// The version of its grant. A certificate of an earlier departure is a replay.
    pub(crate) grant_version: u64,
    /// The bundle of its epoch. The replicas of this or a later one certify the next departure.
    pub(crate) bundle: TrustBundle,
}

impl CurrentCell {
    /// Reads the cell, and returns it with its bundle. An unreadable file is an error, because a
    /// fallback to `installed` would trust a cell that the robot has left.
    pub(crate) fn load(
        state_directory: &Path,
        installed: TrustBundle,
    ) -> Result<(Self, TrustBundle), ConfigError> {
        let last_move = allow_absent(read_toml::<CellMove>(&state_directory.join(MOVE_FILE_NAME)))?;
        let cell = Self {
            installed_cluster: installed.cluster,
            last_move: last_move.filter(|last| last.installed_cluster == installed.cluster),
        };
        let Some(last_move) = &cell.last_move else {
            return Ok((cell, installed));
        };
        let bundle = CellRecord::read(state_directory, last_move.cluster)?.bundle;
        let is_outdated = installed.cluster == bundle.cluster && installed.epoch > bundle.epoch;
        Ok((cell, if is_outdated { installed } else { bundle }))
    }

    /// Makes the cell of `record` the current one from the next [`Self::load`] on.
    pub(crate) fn store_move(
        &self,
        config: &AgentConfig,
        record: &CellRecord,
        site: String,
        gateways: Vec<HostAddress>,
    ) -> Result<(), ConfigError> {
        record.store(&config.state_directory)?;
        let next_move = CellMove {
            format_version: FormatVersion,
            installed_cluster: self.installed_cluster,
            cluster: record.bundle.cluster,
            configured_site: config.site.clone(),
            site,
            gateways,
        };
        let path = config.state_directory.join(MOVE_FILE_NAME);
        write_toml(&path, &next_move, FileAccess::Public)
    }

    pub(crate) fn has_moved(&self) -> bool {
        self.last_move.is_some()
    }

    /// Returns `config` with the site and the gateways at which the robot entered the cell.
    pub(crate) fn apply_to_config(&self, config: &AgentConfig) -> AgentConfig {
        let mut config = config.clone();
        let last_move = self.last_move.as_ref();
        if let Some(last_move) = last_move.filter(|last| last.configured_site == config.site) {
            // After a split or a return, a configured gateway may be the only one within reach.
            let is_same_site = last_move.site == config.site;
            (config.gateways)
                .retain(|gateway| is_same_site && !last_move.gateways.contains(gateway));
            config.gateways.splice(..0, last_move.gateways.clone());
            config.site.clone_from(&last_move.site);
        }
        config
    }
}

impl CellRecord {
    pub(crate) fn new(bundle: TrustBundle, grant_version: u64) -> Self {
        Self {
            format_version: FormatVersion,
            grant_version,
            bundle,
        }
    }

    /// Reads the record of `cluster`, if the robot has had a lease there.
    pub(crate) fn find(
        state_directory: &Path,
        cluster: ClusterId,
    ) -> Result<Option<Self>, ConfigError> {
        allow_absent(Self::read(state_directory, cluster))
    }

    fn read(state_directory: &Path, cluster: ClusterId) -> Result<Self, ConfigError> {
        let path = get_record_path(state_directory, cluster);
        let record: Self = read_toml(&path)?;
        (record.bundle.validate()).map_err(|error| ConfigError::from_message(&path, error))?;
        Ok(record)
    }

    pub(crate) fn store(&self, state_directory: &Path) -> Result<(), ConfigError> {
        let path = get_record_path(state_directory, self.bundle.cluster);
        write_toml(&path, self, FileAccess::Public)
    }
}

/// Makes the agent of `state_directory` trust the cluster of its `trust_bundle_file` again.
pub fn forget_cell_move(state_directory: &Path) -> Result<(), ConfigError> {
    let path = state_directory.join(MOVE_FILE_NAME);
    // A read-only file system refuses even the removal of a missing file.
    if path.exists() {
        fs::remove_file(&path).map_err(|cause| ConfigError::new(&path, cause))?;
    }
    Ok(())
}

fn get_record_path(state_directory: &Path, cluster: ClusterId) -> PathBuf {
    state_directory.join(format!("cell-{cluster}.toml"))
}
