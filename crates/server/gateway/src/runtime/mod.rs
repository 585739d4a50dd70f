//! The gateway process: UDP threads for robots, and Tokio tasks for replicas and operators.

mod bundle_store;
mod contacts;
mod feed_link;
mod feeds;
mod fetches;
mod forwarding_addresses;
mod itineraries;
mod key_polls;
mod metrics;
mod multicast;
mod probe;
mod readiness;
mod replica_connection;
mod robot_metrics;
mod socket;
mod status_server;
mod worker;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use parking_lot::Mutex;
use qlease_clock::read_monotonic_time;
use qlease_config::{ConfigError, GatewayConfig, read_signing_key};
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{Digest, Epoch, SignatureSuite, SigningKey, SiteId, TrustBundle};
use qlease_monitoring::prometheus_client::registry::Registry;
use qlease_monitoring::{listen_for_shutdown, spawn_monitoring_server};
use qlease_net::{Identity, Listener, NetError};
use qlease_registry::Request;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use self::key_polls::KeyPoll;
use self::metrics::Metrics;
pub use self::probe::{ProbeError, probe_feed};
use self::readiness::SessionRecovery;
use self::robot_metrics::RobotMetrics;
pub use self::socket::{BatchSocket, bind_sockets, check_buffer_sizes};
use self::worker::WorkerHandle;
use crate::NotReady;
use crate::catalog::Catalog;
use crate::fetch::QuorumFetch;
use crate::responder::Responder;
use crate::status_table::StatusTable;
use crate::subscriber::Subscriber;

/// The capacity of the queue of time nonces from the UDP threads: more than the largest site.
const NONCE_QUEUE_LENGTH: usize = 1 << 16;

/// The number of Tokio threads. With two, a large status response does not delay the feeds.
const TASK_THREAD_COUNT: usize = 2;

/// Why a gateway could not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    /// The trust bundle or the key file is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The UDP socket could not be created.
    #[error("cannot bind listen_address {0}: {1}")]
    Bind(SocketAddr, io::Error),
    /// The TCP listener for status requests could not be created.
    #[error(transparent)]
    Net(#[from] NetError),
    /// An operating system call failed, or a thread panicked.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The state with which a gateway starts.
#[derive(Debug)]
pub struct StartupReport {
    /// The newer of the configured and the stored trust bundle (R11).
    pub trust_bundle: TrustBundle,
    /// Why the stored bundle cannot be read.
    pub storage_error: Option<ConfigError>,
}

/// Runs a gateway until SIGTERM or SIGINT.
pub fn run(config: &GatewayConfig) -> Result<(), RuntimeError> {
    let (report, key) = read_files(config)?;
    if let Some(error) = report.storage_error {
        tracing::warn!(%error, "cannot read the stored trust bundle, so trust_bundle_file is used");
    }
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(TASK_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let shutdown = listen_for_shutdown()?;
        let mut server = Server::start(config, report.trust_bundle, &key).await?;
        tracing::info!(site = config.site, address = %server.local_address, "gateway started");
        tokio::select! {
            () = shutdown => {
                contacts::stop_store(&server.shared).await;
                Ok(())
            }
            error = server.wait_for_failure() => Err(error.into()),
        }
    });
    // A blocked name lookup must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Runs the checks with which [`run`] starts, except binding its ports. Changes nothing.
pub fn check_startup(config: &GatewayConfig) -> Result<StartupReport, RuntimeError> {
    let (report, key) = read_files(config)?;
    Identity::new(&key)?;
    Ok(report)
}

/// Without `key_file`, the identity is a temporary key, which only open feeds accept.
fn read_files(config: &GatewayConfig) -> Result<(StartupReport, SigningKey), RuntimeError> {
    let key = match &config.key_file {
        Some(path) => read_signing_key(path)?,
        None => SigningKey::generate(SignatureSuite::MlDsa44),
    };
    let (trust_bundle, storage_error) = bundle_store::read_newest_bundle(config)?;
    let report = StartupReport {
        trust_bundle,
        storage_error,
    };
    Ok((report, key))
}

/// The state that the threads share.
#[derive(Debug)]
struct Shared {
    catalog: CatalogLock,
    /// The epoch of `catalog`, for the tasks that serve replicas' signatures.
    epoch: watch::Sender<Epoch>,
    /// Whether each replica's feed is connected.
    feed_connections: [watch::Sender<bool>; REPLICA_COUNT_MAX],
    /// The log sequence at which each replica last announced a change of the reports' readers.
    reader_changes: [watch::Sender<u64>; REPLICA_COUNT_MAX],
    status_table: Arc<StatusTable>,
    contact_store_status: watch::Sender<contacts::StoreStatus>,
    storage_failures: Mutex<StorageFailures>,
    metrics: Metrics,
}

/// The lock of `parking_lot` yields before it waits. On a full core each yield costs the feeds a time slice of
/// every UDP thread (`journal/gateway-overload.md`).
#[derive(Debug)]
struct CatalogLock(RwLock<Catalog>);

impl CatalogLock {
    fn read(&self) -> RwLockReadGuard<'_, Catalog> {
        self.0.read().expect("a writer's panic stops the gateway")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Catalog> {
        self.0.write().expect("a writer's panic stops the gateway")
    }
}

/// Which contents of the state directory cannot be stored.
#[derive(Debug, Default)]
struct StorageFailures {
    bundle: bool,
    contacts: bool,
}

impl Shared {
    fn update_storage_failures(&self, update: impl FnOnce(&mut StorageFailures)) {
        let mut failures = self.storage_failures.lock();
        update(&mut failures);
        let has_failed = failures.bundle || failures.contacts;
        self.metrics.storage_failed.set(has_failed.into());
    }

    fn check_readiness(&self) -> Result<(), NotReady> {
        self.catalog
            .read()
            .get_current_offer(read_monotonic_time())
            .map(drop)
    }
}

/// A running gateway. Dropping it stops the feeds and the UDP threads.
#[derive(Debug)]
struct Server {
    local_address: SocketAddr,
    tasks: JoinSet<io::Result<()>>,
    shared: Arc<Shared>,
}

fn create_status_table(config: &GatewayConfig, key: &SigningKey, seed: [u8; 32]) -> StatusTable {
    let identity = (
        key.get_seed(),
        SiteId::from_name(&config.site),
        config.listen_address,
    );
    let identity_seed = Digest::compute("qlease/gateway-identity", &identity);
    let mut table = StatusTable::new(seed, identity_seed.0);
    table.discovery.get_mut().itineraries.site_name = config.site.clone();
    table
}

impl Server {
    /// Starts a gateway on the current Tokio runtime.
    async fn start(
        config: &GatewayConfig,
        bundle: TrustBundle,
        key: &SigningKey,
    ) -> Result<Self, RuntimeError> {
        let identity = Identity::new(key)?;
        let sockets = bind_robot_sockets(config)?;
        let local_address = sockets[0].local_addr()?;
        let listener = Listener::bind(local_address, &identity).await?;
        let (site, seed) = (SiteId::from_name(&config.site), generate_random_bytes());
        let mut registry = Registry::default();
        let mut status_table = create_status_table(config, key, seed);
        status_table.sessions.listen_ip = Some(local_address.ip());
        let shared = Arc::new(Shared {
            catalog: CatalogLock(RwLock::new(Catalog::new(site, &bundle, seed))),
            epoch: watch::Sender::new(bundle.epoch),
            feed_connections: Default::default(),
            reader_changes: Default::default(),
            status_table: Arc::new(status_table),
            contact_store_status: watch::Sender::default(),
            storage_failures: Mutex::default(),
            metrics: Metrics::new(&mut registry),
        });
        let client = fetches::ReplicaClient {
            shared: shared.clone(),
            addresses: config.replica_addresses.clone().into(),
            identity: identity.clone(),
            connections: Arc::default(),
        };
        let gateway_keys = KeyPoll::new(client.clone(), Request::GetSiteGatewayKeys);
        let mut tasks = JoinSet::new();
        if let Some(address) = config.monitoring_address {
            let robot_metrics = RobotMetrics::new(&config.site);
            registry.register_collector(Box::new(robot_metrics.clone()));
            tasks.spawn(robot_metrics.update_counts(
                shared.clone(),
                identity.clone(),
                gateway_keys.clone(),
            ));
            tasks.spawn(metrics::sample_certificate_ages(shared.clone()));
            let (shared, recovery) = (shared.clone(), Mutex::new(SessionRecovery::default()));
            spawn_monitoring_server(
                address,
                config.monitoring_tls.clone(),
                registry,
                move || recovery.lock().check_readiness(&shared),
            )
            .await?;
        }

        let (nonce_sender, nonces) = mpsc::channel(NONCE_QUEUE_LENGTH);
        let mut workers = Vec::new();
        for socket in sockets {
            let (worker, result) = WorkerHandle::spawn(
                socket,
                config.udp,
                Responder::new(seed, &config.udp, shared.status_table.clone()),
                shared.clone(),
                nonce_sender.clone(),
            )?;
            workers.push(worker);
            tasks.spawn(async {
                result
                    .await
                    .map_err(|_| io::Error::other("a UDP thread panicked"))?
            });
        }
        multicast::spawn_sender(&mut tasks, &shared, config)?;
        tasks.spawn(forwarding_addresses::follow_addresses(
            shared.clone(),
            config.clone(),
            local_address,
        ));
        let (bundle_writer, writes) =
            bundle_store::BundleWriter::new(shared.clone(), config.clone(), &bundle);
        tasks.spawn(writes);
        contacts::spawn_store(
            shared.clone(),
            config,
            bundle.cluster,
            identity.get_fingerprint(),
        )?;
        tasks.spawn(contacts::report_stalls(shared.clone()));
        spawn_replica_clients(&mut tasks, client, &bundle, listener, gateway_keys);
        let endpoints = config
            .replica_addresses
            .iter()
            .map(|address| feeds::create_endpoint(address, &identity));
        tasks.spawn(feeds::run_feeds(
            Subscriber::new(site, bundle, seed),
            endpoints.collect(),
            shared.clone(),
            workers,
            nonces,
            bundle_writer,
        ));
        Ok(Self {
            local_address,
            tasks,
            shared,
        })
    }

    /// Waits until a thread or task ends, and returns the cause.
    async fn wait_for_failure(&mut self) -> io::Error {
        match self.tasks.join_next().await {
            Some(Ok(Err(error))) => error,
            Some(Err(panic)) => panic.into(),
            Some(Ok(Ok(()))) | None => io::Error::other("a gateway task ended unexpectedly"),
        }
    }
}

fn bind_robot_sockets(config: &GatewayConfig) -> Result<Vec<UdpSocket>, RuntimeError> {
    let sockets = bind_sockets(config.listen_address, config.udp.get_thread_count())
        .map_err(|error| RuntimeError::Bind(config.listen_address, error))?;
    if let Err(error) = check_buffer_sizes(&sockets[0]) {
        tracing::warn!(%error, "bursts of requests or deliveries may be dropped");
    }
    Ok(sockets)
}

/// Spawns the tasks that use the replicas' client protocol.
fn spawn_replica_clients(
    tasks: &mut JoinSet<io::Result<()>>,
    client: fetches::ReplicaClient,
    bundle: &TrustBundle,
    listener: Listener,
    gateway_keys: Arc<KeyPoll>,
) {
    let operator_keys = KeyPoll::new(client.clone(), Request::GetOperatorKeys);
    tasks.spawn(status_server::serve_status(
        listener,
        client.shared.clone(),
        operator_keys,
        gateway_keys,
    ));
    tasks.spawn(itineraries::ItineraryFetch::new(client.clone()).fetch_itineraries());
    let fetch = QuorumFetch::new(Arc::new(bundle.clone()), generate_random_bytes());
    tasks.spawn(client.fetch_documents(fetch));
}
