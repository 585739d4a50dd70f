//! The settings of one operator for one cluster.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use qlease_core::{ClusterId, TrustBundle};
use serde::Serialize;

use crate::bundle::{read_bundle_for_addresses, select_newest_bundle};
use crate::{ConfigError, ConfigFile, FleetConfig, HostAddress};

/// One cell of a [`FleetConfig`], with the key. It serializes as a file without cell tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OperatorConfig {
    /// The address at which the operator reaches each replica, in trust bundle order.
    pub replica_addresses: Vec<HostAddress>,
    /// The trust bundle.
    pub trust_bundle_file: PathBuf,
    /// The operator's private key.
    pub key_file: PathBuf,
    /// The gateway addresses by site name, for fetching leases and robot status reports.
    #[serde(default)]
    pub gateways: BTreeMap<String, Vec<HostAddress>>,
}

impl OperatorConfig {
    /// Reads a [`FleetConfig`] for a program that works with one cluster.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let fleet = FleetConfig::load(path)?;
        let mut cells = fleet.list_cells();
        match (cells.next(), cells.next()) {
            (Some((_, config)), None) => Ok(config),
            _ => Err(ConfigError::from_message(
                path,
                format!("file has {} cells, expected one", fleet.cells.len()),
            )),
        }
    }

    /// Reads `trust_bundle_file` and checks it against `replica_addresses`.
    pub fn read_trust_bundle(&self) -> Result<TrustBundle, ConfigError> {
        read_bundle_for_addresses(&self.trust_bundle_file, &self.replica_addresses)
    }

    /// Reads the bundle of the newest epoch that this operator has seen (R11).
    pub fn read_newest_trust_bundle(&self) -> Result<TrustBundle, ConfigError> {
        // Up to version 0.3, all clusters of a key shared this file.
        let shared_file = self.key_file.with_extension("newest-bundle.toml");
        let bundle = select_newest_bundle(&shared_file, self.read_trust_bundle()?)?;
        select_newest_bundle(&self.get_newest_bundle_file(bundle.cluster), bundle)
    }

    /// Returns the file in which the client persists the newest bundle of `cluster`. It is beside
    /// `key_file`, because `trust_bundle_file` may be shared and read-only.
    pub fn get_newest_bundle_file(&self, cluster: ClusterId) -> PathBuf {
        self.key_file
            .with_extension(format!("{cluster}.newest-bundle.toml"))
    }
}
