//! Creates a client.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qlease_config::keys::{check_private_access, read_signing_key_with_any_mode};
use qlease_config::{
    ConfigError, ConfigFile, HostAddress, OperatorConfig, OperatorFiles, read_signing_key,
};
use qlease_core::{Digest, SigningKey, TrustBundle};
use qlease_registry::{Person, Role};
use tokio::task::JoinSet;

use crate::ClientError;
use crate::pending::{PendingStore, get_pending_directory};
use crate::transport::{Lane, Transport};

/// The default timeout of one decision or read. It covers two faulty proposers in a row (3 s) and a
/// restart of all replicas (5 s).
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// The parameters of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A trust bundle of the cluster, of any epoch.
    pub trust_bundle: TrustBundle,
    /// The operator's key.
    pub signing_key: SigningKey,
    /// The address of each replica, in trust bundle order.
    pub replica_addresses: Vec<HostAddress>,
    /// The gateway addresses by site name, from which [`Client::explain_robot`] reads reports.
    pub gateways: BTreeMap<String, Vec<HostAddress>>,
    /// The timeout of one decision or read.
    pub timeout: Duration,
    /// Writes the files below.
    pub files: OperatorFiles,
    /// Where the client writes the trust bundle after an epoch change (R11).
    pub newest_bundle_file: Option<PathBuf>,
    /// Where [`Client::sign_change`] keeps removals of trust until their result is final.
    pub pending_directory: Option<PathBuf>,
    /// Where version 0.3 kept them. Keys whose file names differ in the extension shared it.
    pub legacy_pending_directory: Option<PathBuf>,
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

/// One operator's connections to all replicas. Clones share them, and any number of operations may
/// run at once. Dropping an operation's future stops its retries but does not withdraw a decision.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    pub(crate) signing_key: SigningKey,
    pub(crate) gateways: Arc<BTreeMap<String, Vec<HostAddress>>>,
    pub(crate) timeout: Duration,
    /// Whether the `timeout` of a read restarts while its answers arrive over a slow link.
    pub(crate) extends_read_deadlines: bool,
    /// The lane of requests for a replica's status and rules version.
    pub(crate) status_lane: Lane,
    /// Whether f + 1 equal answers establish a read, which is then authentic but may be stale.
    pub(crate) allows_stale_reads: bool,
    /// Set once a correct replica has shown that the key is or was an operator's.
    pub(crate) is_key_confirmed: Arc<AtomicBool>,
    /// Set once the latest rules are known to be active.
    pub(crate) has_latest_rules: Arc<AtomicBool>,
    /// Set once it has been read. The role of a key never changes.
    pub(crate) role: Arc<OnceLock<Role>>,
    pub(crate) pending_store: Option<Arc<PendingStore>>,
    /// The person whom new decisions name.
    pub(crate) person: Option<Person>,
    _tasks: Arc<JoinSet<()>>,
}

impl Client {
    /// Starts connecting in the background and returns at once. Needs a tokio runtime.
    pub fn connect(options: ClientOptions) -> Result<Self, ClientError> {
        let replica_count = options.trust_bundle.replicas.len();
        let address_count = options.replica_addresses.len();
        if replica_count != address_count {
            return Err(ClientError::AddressCount {
                replica_count,
                address_count,
            });
        }
        let mut tasks = JoinSet::new();
        let transport = Transport::spawn(&options, &mut tasks)?;
        Ok(Self {
            transport,
            signing_key: options.signing_key,
            gateways: Arc::new(options.gateways),
            timeout: options.timeout,
            extends_read_deadlines: true,
            status_lane: Lane::General,
            allows_stale_reads: false,
            is_key_confirmed: Arc::default(),
            has_latest_rules: Arc::default(),
            role: Arc::default(),
            pending_store: options
                .pending_directory
                .map(|directory| {
                    PendingStore::new(options.files, directory, options.legacy_pending_directory)
                })
                .map(Arc::new),
            person: None,
            _tasks: Arc::new(tasks),
        })
    }

    /// Connects with the [`OperatorConfig`] at `path`.
    pub fn from_config_file(path: &Path) -> Result<Self, ClientError> {
        Self::connect(ClientOptions::from_config(&OperatorConfig::load(path)?)?)
    }

    /// Returns a client with the same connections and another `timeout`, which ends a read even
    /// while its answers are arriving.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            extends_read_deadlines: false,
            ..self.clone()
        }
    }

    /// Returns a client that probes the replicas' health on separate connections, where no response
    /// to a concurrent read precedes theirs.
    #[must_use]
    pub fn with_status_lane(&self) -> Self {
        Self {
            status_lane: Lane::Status,
            ..self.clone()
        }
    }

    pub(crate) fn with_stale_reads(&self) -> Self {
        Self {
            allows_stale_reads: true,
            ..self.clone()
        }
    }

    /// Returns a client with the same connections that signs decisions on behalf of `person`.
    #[must_use]
    pub fn with_person(&self, person: Option<Person>) -> Self {
        Self {
            person,
            ..self.clone()
        }
    }

    /// Returns the newest trust bundle that the client has verified.
    pub fn get_trust_bundle(&self) -> Arc<TrustBundle> {
        Arc::clone(&self.transport.trust_bundle.borrow())
    }

    /// Computes the fingerprint of the operator's key.
    pub fn compute_key_fingerprint(&self) -> Digest {
        self.signing_key.get_public_key().compute_fingerprint()
    }
}
