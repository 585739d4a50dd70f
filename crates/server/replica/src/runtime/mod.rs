//! Runs a replica on real threads, sockets and files.

mod admission;
mod disk_usage;
mod environment;
mod epoch_fetch;
mod feed_socket;
mod network;
mod quota;
mod router;
mod send_budget;
mod startup;
mod workers;

use std::path::Path;
use std::sync::Arc;

use qlease_config::ReplicaConfig;
use qlease_core::TrustBundle;
use qlease_monitoring::{listen_for_shutdown, spawn_monitoring_server};
use qlease_net::{Identity, Listener};
use qlease_registry::Genesis;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

pub use self::disk_usage::read_disk_usage;
pub use self::environment::{Environment, SystemEnvironment};
use self::network::{Dispatcher, Network};
pub use self::router::Router;
use self::startup::load_startup_files;
pub use self::startup::{StartupReport, check_startup};
use self::workers::{Context, LedgerChannels, run_attester, run_ledger};
use crate::attester::Attester;
use crate::ledger::{Ledger, is_initialized};
use crate::storage::DiskStorage;
use crate::{ReplicaError, initialize_storage};

/// Threads for TLS and framing. With the two workers they fill a replica's four cores.
const NETWORK_THREAD_COUNT: usize = 2;

/// Creates the data directory of one replica of a new cluster. Existing data is never overwritten.
///
/// R6: a replica never takes an empty directory for a new cluster, so this step is explicit. It is
/// not for a replica that lost its disk; that one starts with an empty directory.
pub fn create_data_directory(path: &Path, genesis: &Genesis) -> Result<(), ReplicaError> {
    if !initialize_storage(&mut DiskStorage::open(path)?, genesis)? {
        return Err(ReplicaError::DataDirectoryInUse(path.to_owned()));
    }
    Ok(())
}

/// Runs a replica until SIGTERM, SIGINT or a fatal error.
pub fn run(config: &ReplicaConfig) -> Result<(), ReplicaError> {
    run_with(config, Arc::new(SystemEnvironment))
}

/// Like [`run`], with the clocks, files and frame filters of `environment`.
pub fn run_with(
    config: &ReplicaConfig,
    environment: Arc<dyn Environment>,
) -> Result<(), ReplicaError> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(NETWORK_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result =
        runtime.block_on(async { run_until(config, environment, listen_for_shutdown()?).await });
    // A pending DNS look-up must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Runs a replica on the current Tokio runtime until `shutdown` completes or a fatal error occurs.
pub async fn run_until(
    config: &ReplicaConfig,
    environment: Arc<dyn Environment>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), ReplicaError> {
    let (options, key_store) = load_startup_files(config)?;
    let file_source = environment.clone();
    let storage = DiskStorage::open_with_files(&config.data_directory, move |path| {
        file_source.open_file(path)
    })?;
    // The lock of the data directory excludes a second process from here on.
    key_store.finish_erasure()?;
    // `qlease init replica` may have been interrupted between the data and the marker.
    if is_initialized(&storage)? {
        key_store.mark_initialized()?;
    }
    let identity = Identity::new(&options.identity_key)?;
    let listener = Listener::bind(config.listen_address, &identity).await?;
    let (local_address, seed) = (listener.get_local_address(), options.seed);
    let context = Context {
        environment,
        router: Router::default(),
        gateway_keys: watch::Sender::default(),
        metrics: Arc::default(),
        stop: CancellationToken::new(),
    };
    if let Some(address) = config.monitoring_address {
        let metrics = context.metrics.clone();
        spawn_monitoring_server(
            address,
            config.monitoring_tls.clone(),
            metrics.create_registry(),
            move || metrics.check_readiness(),
        )
        .await?;
    }
    tracing::info!(id = %config.id, address = %local_address, "replica is listening");
    context.environment.attach_router(context.router.clone());

    let attester = Attester::new(
        context.environment.read_clocks(),
        &options,
        context.metrics.clone(),
    );
    let (metrics, clock) = (context.metrics.clone(), attester.get_cluster_clock());
    let ledger = join_worker(spawn_blocking(|| {
        Ledger::open(
            options,
            Box::new(storage),
            Box::new(key_store),
            metrics,
            clock,
        )
    }))
    .await?;
    let (bundle_sender, bundle) = watch::channel(ledger.get_certified_bundle().clone());
    let stop_guard = context.stop.clone().drop_guard();
    let (dispatcher, workers) = spawn_workers(ledger, attester, bundle_sender, &context);
    let network = Network {
        id: config.id,
        identity,
        addresses: config.replica_addresses.clone(),
        dispatcher,
    };
    tokio::select! {
        () = network.fetch_missed_epochs(bundle.clone()) => {}
        () = network.serve_connections(listener, bundle) => {}
        () = context.router.answer_probes(local_address, seed) => {}
        () = context.stop.cancelled() => {}
        () = disk_usage::measure_disk_usage(&config.data_directory, &context.metrics) => {}
        () = shutdown => {}
    }
    drop(stop_guard);
    context.router.remove_all_routes();
    workers.await
}

/// Starts both workers. The returned future completes when they have ended.
fn spawn_workers(
    ledger: Ledger,
    attester: Attester,
    bundle: watch::Sender<Arc<TrustBundle>>,
    context: &Context,
) -> (
    Dispatcher,
    impl Future<Output = Result<(), ReplicaError>> + use<>,
) {
    let ledger_queues = std::array::from_fn(|_| crossbeam_channel::unbounded());
    let ledger_inputs = ledger_queues.each_ref().map(|(sender, _)| sender.clone());
    let inputs = ledger_queues.map(|(_, receiver)| receiver);
    let (attester_sender, attester_inputs) = crossbeam_channel::unbounded();
    let (events, event_receiver) = crossbeam_channel::unbounded();
    let (operator_sender, operators) = watch::channel(ledger.list_operator_roles());
    let (pause_sender, paused_authors) = watch::channel(Default::default());
    let channels = LedgerChannels {
        inputs,
        events,
        bundle,
        operators: operator_sender,
        paused_authors: pause_sender,
    };
    let (ledger_context, attester_context) = (context.clone(), context.clone());
    let ledger = spawn_blocking(move || run_ledger(ledger, channels, &ledger_context));
    let attester = spawn_blocking(move || {
        let _stop_guard = attester_context.stop.clone().drop_guard();
        run_attester(
            attester,
            &event_receiver,
            &attester_inputs,
            &attester_context,
        );
    });
    let dispatcher = Dispatcher {
        ledger_inputs,
        attester_inputs: attester_sender,
        operators,
        paused_authors,
        operator_key: None,
        context: context.clone(),
    };
    (dispatcher, async {
        join_worker(attester).await;
        join_worker(ledger).await
    })
}

/// Returns the worker's result, or continues its panic.
async fn join_worker<T>(worker: tokio::task::JoinHandle<T>) -> T {
    worker
        .await
        .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
