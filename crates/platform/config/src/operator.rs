//! The configuration file of the operator commands and the console.

use std::collections::BTreeMap;
use std::path::PathBuf;

use qlease_core::{ClusterId, TrustBundle};
use serde::{Deserialize, Serialize};

use crate::bundle::{read_bundle_for_addresses, select_newest_bundle};
use crate::{ConfigError, ConfigFile, HostAddress};

/// The settings of one operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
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

impl ConfigFile for OperatorConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.trust_bundle_file, &mut self.key_file]
    }

    fn validate(&self) -> Result<(), String> {
        match self
            .gateways
            .iter()
            .find(|(_, addresses)| addresses.is_empty())
        {
            Some((site, _)) => Err(format!(
                "gateways.{site} is empty, expected at least one address"
            )),
            None => Ok(()),
        }
    }
}
