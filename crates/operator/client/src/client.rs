//! Creates a client.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qlease_config::{CellName, HostAddress, OperatorConfig};
use qlease_core::{Digest, SigningKey, TrustBundle};
use qlease_registry::{Person, Role};
use tokio::task::JoinSet;

use crate::pending::PendingStore;
use crate::transport::{Lane, Transport};
use crate::{ClientError, ClientOptions};

/// One operator's connections to all replicas. Clones share them, and any number of operations may
/// run at once. Dropping an operation's future stops its retries but does not withdraw a decision.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    replica_addresses: Arc<[HostAddress]>,
    pub(crate) signing_key: SigningKey,
    pub(crate) gateways: Arc<BTreeMap<String, Vec<HostAddress>>>,
    pub(crate) timeout: Duration,
    /// Whether the `timeout` of a read restarts while its answers arrive over a slow link.
    pub(crate) extends_read_deadlines: bool,
    /// The lane of requests for a replica's status and rules version.
    pub(crate) status_lane: Lane,
    /// Whether f + 1 equal answers establish a read, which is then authentic but may be stale.
    pub(crate) allows_stale_reads: bool,
    /// Whether a site directory also finds a zone by a former name, which costs a read for each site.
    pub(crate) accepts_former_zone_names: bool,
    /// Set once a correct replica has shown that the key is or was an operator's.
    pub(crate) is_key_confirmed: Arc<AtomicBool>,
    /// Set once the latest rules are known to be active.
    pub(crate) has_latest_rules: Arc<AtomicBool>,
    /// Set once it has been read. The role of a key never changes.
    pub(crate) role: Arc<OnceLock<Role>>,
    pub(crate) pending_store: Option<Arc<PendingStore>>,
    /// The person whom new decisions name.
    pub(crate) person: Option<Person>,
    pub(crate) cell_name: Option<CellName>,
    /// All cells of the fleet that this client belongs to, or none.
    pub(crate) fleet_cells: Arc<[Self]>,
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
            replica_addresses: options.replica_addresses.into(),
            signing_key: options.signing_key,
            gateways: Arc::new(options.gateways),
            timeout: options.timeout,
            extends_read_deadlines: true,
            status_lane: Lane::General,
            allows_stale_reads: false,
            accepts_former_zone_names: false,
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
            cell_name: options.cell_name,
            fleet_cells: Arc::default(),
            _tasks: Arc::new(tasks),
        })
    }

    /// Returns the configured address of each replica.
    pub fn get_replica_addresses(&self) -> &[HostAddress] {
        &self.replica_addresses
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

    pub(crate) fn with_fleet_cells(&self, fleet_cells: Arc<[Self]>) -> Self {
        Self {
            fleet_cells,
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

    /// Returns the gateway addresses of the configuration, by site name.
    pub fn get_configured_gateways(&self) -> &BTreeMap<String, Vec<HostAddress>> {
        &self.gateways
    }

    /// Computes the fingerprint of the operator's key.
    pub fn compute_key_fingerprint(&self) -> Digest {
        self.signing_key.get_public_key().compute_fingerprint()
    }
}
