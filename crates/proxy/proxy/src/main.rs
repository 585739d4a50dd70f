//! The `qlease-vda5050` command: the proxy of one site's vehicles that have no agent.
//!
//! One thread talks to the broker and the replicas, and decides what holds for each vehicle ([`fleet`]).
//! The others run one robot core for each vehicle ([`robot_task`]), so their cryptography delays no pause.

#![allow(unreachable_pub, reason = "a binary exports nothing")]

#[cfg(qlease_insecure_signatures)]
compile_error!("--cfg qlease_insecure_signatures is only for simulation and fuzzing");

mod advisory;
mod arguments;
mod broker;
mod discovery;
mod fleet;
mod join;
mod keys;
mod metrics;
mod registry;
mod relay;
mod robot_task;
mod site;
mod tls;
mod topics;

use std::num::NonZero;
use std::sync::Arc;

use anyhow::Context;
use qlease_config::{JoinTokenFile, read_toml};
use qlease_monitoring::prometheus_client::registry::Registry;
use qlease_vehicle::VehicleTypes;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, watch};

use self::arguments::{Arguments, MonitoringArguments};
use self::broker::BrokerOptions;
use self::fleet::{Fleet, Vouching};
use self::keys::ProxyKey;
use self::metrics::{Metrics, MetricsCollector};
use self::relay::Relay;
use self::site::SharedSite;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CORE_THREAD_COUNT_MAX: usize = 8;

fn main() {
    let arguments: Arguments = qlease_terminal::parse_arguments();
    arguments.exit_if_invalid();
    let log_guard = arguments.logging.install_logger();
    // Tokio would contain a panic in its task, and the proxy would run on without that task.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        let error = anyhow::anyhow!("a thread of the proxy stopped");
        qlease_terminal::exit_process((), Some(&error), 1)
    }));
    let result = start_threads(&arguments);
    qlease_terminal::exit_process(log_guard, result.as_ref().err(), result.is_err().into())
}

fn start_threads(arguments: &Arguments) -> anyhow::Result<()> {
    qlease_net::raise_file_limit();
    qlease_core::signature_cache::enable_signature_cache();
    let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let core_runtime = Builder::new_multi_thread()
        .worker_threads(thread_count.min(CORE_THREAD_COUNT_MAX))
        .thread_name("robot-cores")
        .enable_all()
        .build()?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(run_proxy(arguments, core_runtime.handle().clone()));
    // A name lookup or a file system may be blocked.
    runtime.shutdown_background();
    core_runtime.shutdown_background();
    result
}

async fn run_proxy(arguments: &Arguments, core_runtime: Handle) -> anyhow::Result<()> {
    let shutdown = qlease_monitoring::listen_for_shutdown()?;
    let broker = arguments.broker.create_options()?;
    start_relay(arguments, &broker, &core_runtime)?;
    let metrics = start_monitoring(&arguments.monitoring).await?;
    let token = load_token(arguments)?;
    let site = Arc::new(SharedSite::new(&arguments.site));
    let (join_sender, join_claims) = watch::channel(Vec::new());
    let (discovery_sender, discoveries) = mpsc::channel(discovery::QUEUE_LENGTH_MAX);
    let interfaces = arguments.list_interfaces();
    let vouching = match &arguments.state_directory {
        None => None,
        Some(directory) => Some(Vouching {
            key: ProxyKey::load_or_generate(directory, token.is_some())?,
            vehicle_types: load_vehicle_types(arguments)?,
            allows_anonymous_broker: arguments.allow_anonymous_broker,
            site: site.clone(),
            core_runtime,
            join_claims: join_sender,
            advisory_client: broker::spawn_publisher(broker.clone()),
        }),
    };
    let is_vouching = vouching.is_some();
    if is_vouching {
        tokio::spawn(discovery::scan_topics(
            broker.clone(),
            interfaces.clone(),
            discovery_sender,
        ));
    }
    let (list_sender, lists) = watch::channel(Default::default());
    let checks_anonymous_access = is_vouching && !arguments.allow_anonymous_broker;
    let events = broker::spawn_connection(broker, checks_anonymous_access);
    let fleet = Fleet::new(&arguments.site, interfaces, vouching, metrics);
    tokio::select! {
        () = shutdown => Ok(()),
        never = fleet.handle_inputs(events, discoveries, lists) => match never {},
        never = join::send_requests(&site, token.as_ref(), join_claims) => match never {},
        never = site.follow_map() => match never {},
        never = site.probe_gateways() => match never {},
        error = registry::follow_registry(arguments, &site, token.as_ref(), &list_sender) => Err(error),
    }
}

async fn start_monitoring(arguments: &MonitoringArguments) -> anyhow::Result<Arc<Metrics>> {
    let metrics = Arc::new(Metrics::default());
    if let Some(address) = arguments.monitoring_address {
        let (mut registry, metrics) = (Registry::default(), metrics.clone());
        registry.register_collector(Box::new(MetricsCollector(metrics.clone())));
        let (tls, check_readiness) = (arguments.create_tls_config(), move || {
            metrics.check_readiness()
        });
        qlease_monitoring::spawn_monitoring_server(address, tls, registry, check_readiness).await?;
    }
    Ok(metrics)
}

fn start_relay(
    arguments: &Arguments,
    broker: &BrokerOptions,
    runtime: &Handle,
) -> anyhow::Result<()> {
    let (Some(address), Some(prefix)) = (
        arguments.massrobotics_address,
        &arguments.massrobotics_prefix,
    ) else {
        return Ok(());
    };
    let load_tls = |path| {
        tls::create_server_config(path).context("cannot load --massrobotics-certificate-file")
    };
    let tls = (arguments.massrobotics_certificate_file.as_deref()).map(load_tls);
    let relay = Relay {
        tls: tls.transpose()?.map(Into::into),
        broker: broker.clone(),
        topic_prefix: prefix.clone(),
    };
    let _guard = runtime.enter();
    let listener = std::net::TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    runtime.spawn(relay.serve_connections(listener.try_into()?));
    Ok(())
}

fn load_token(arguments: &Arguments) -> anyhow::Result<Option<JoinTokenFile>> {
    let Some(path) = &arguments.token_file else {
        return Ok(None);
    };
    let token = JoinTokenFile::load(path)?;
    anyhow::ensure!(
        token.site == arguments.site,
        "{}: join token is for site {}, expected {}",
        path.display(),
        token.site,
        arguments.site
    );
    Ok(Some(token))
}

fn load_vehicle_types(arguments: &Arguments) -> anyhow::Result<VehicleTypes> {
    let Some(path) = &arguments.vehicle_file else {
        return Ok(VehicleTypes::default());
    };
    let types: VehicleTypes = read_toml(path)?;
    let result = types.validate().map_err(anyhow::Error::msg);
    result.with_context(|| path.display().to_string())?;
    Ok(types)
}

/// Returns random bytes from the operating system.
fn generate_bytes<const SIZE: usize>() -> [u8; SIZE] {
    let mut bytes = [0; SIZE];
    getrandom::fill(&mut bytes).expect("the operating system supplies random bytes");
    bytes
}
