//! The parameters and timeouts of a client.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use qlease_config::keys::{check_private_access, read_signing_key_with_any_mode};
use qlease_config::{
    CellName, ConfigError, HostAddress, OperatorConfig, OperatorFiles, read_signing_key,
};
use qlease_core::{SigningKey, TrustBundle};

use crate::pending::get_pending_directory;

/// The longest time for which a revocation by ID waits for one read. Without a quorum it still
/// reaches the remaining replicas, which stop attesting the site (R8) and commit it when they can.
pub(crate) const REVOCATION_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The default timeout of one decision or read. It covers two faulty proposers in a row (3 s) and a
/// restart of all replicas (5 s).
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// The parameters of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A trust bundle of the cluster, of any epoch.
    pub trust_bundle: TrustBundle,
    /// The operator's key.
    pub signing_key: SigningKey,
    /// The address of each replica, in trust bundle order.
    pub replica_addresses: Vec<HostAddress>,
    /// The gateway addresses by site name, from which [`crate::Client::explain_robot`] reads reports.
    pub gateways: BTreeMap<String, Vec<HostAddress>>,
    /// The timeout of one decision or read.
    pub timeout: Duration,
    /// Writes the files below.
    pub files: OperatorFiles,
    /// Where the client writes the trust bundle after an epoch change (R11).
    pub newest_bundle_file: Option<PathBuf>,
    /// Where [`crate::Client::sign_change`] keeps removals of trust until their result is final.
    pub pending_directory: Option<PathBuf>,
    /// Where version 0.3 kept them. Keys whose file names differ in the extension shared it.
    pub legacy_pending_directory: Option<PathBuf>,
    /// The name that results carry, if the cluster is one of several cells.
    pub cell_name: Option<CellName>,
    /// Whether each connection opens at its first request. That costs the first decision a handshake,
    /// and spares the cells that a command does not concern.
    pub connects_on_demand: bool,
}

impl ClientOptions {
    /// Creates options with [`DEFAULT_TIMEOUT`] and no gateways, which persist nothing.
    pub fn new(
        trust_bundle: TrustBundle,
        signing_key: SigningKey,
        replica_addresses: Vec<HostAddress>,
    ) -> Self {
        Self {
            trust_bundle,
            signing_key,
            replica_addresses,
            gateways: BTreeMap::new(),
            timeout: DEFAULT_TIMEOUT,
            files: OperatorFiles::default(),
            newest_bundle_file: None,
            pending_directory: None,
            legacy_pending_directory: None,
            cell_name: None,
            connects_on_demand: false,
        }
    }

    /// Reads the files that `config` names.
    pub fn from_config(config: &OperatorConfig) -> Result<Self, ConfigError> {
        let trust_bundle = config.read_newest_trust_bundle()?;
        Ok(Self::from_parts(
            config,
            trust_bundle,
            read_signing_key(&config.key_file)?,
        ))
    }

    /// Does [`Self::from_config`] for a client that must be able to remove trust, and only logs the
    /// faults that need not prevent that.
    ///
    /// A key that other users can read is exposed whether it is used or not. Without the stored
    /// trust bundle, the client follows the epochs from the installed one, as on its first run (R11).
    pub fn from_config_for_removals(config: &OperatorConfig) -> Result<Self, ConfigError> {
        let installed_bundle = config.read_trust_bundle()?;
        let trust_bundle = config.read_newest_trust_bundle().unwrap_or_else(|error| {
            tracing::warn!(%error, "using trust_bundle_file instead of the stored trust bundle");
            installed_bundle
        });
        let signing_key = read_signing_key_with_any_mode(&config.key_file)?;
        if let Err(error) = check_private_access(&config.key_file) {
            tracing::warn!(%error, "the key is not private");
        }
        Ok(Self::from_parts(config, trust_bundle, signing_key))
    }

    fn from_parts(
        config: &OperatorConfig,
        trust_bundle: TrustBundle,
        signing_key: SigningKey,
    ) -> Self {
        let options = Self::new(trust_bundle, signing_key, config.replica_addresses.clone());
        Self {
            files: OperatorFiles::new(&config.key_file),
            gateways: config.gateways.clone(),
            newest_bundle_file: Some(config.get_newest_bundle_file(options.trust_bundle.cluster)),
            pending_directory: Some(get_pending_directory(&config.key_file)),
            legacy_pending_directory: Some(config.key_file.with_extension("pending")),
            ..options
        }
    }
}
