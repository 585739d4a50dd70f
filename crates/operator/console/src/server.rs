//! Starts the console's tasks and serves HTTP.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use qlease_client::{Client, ClientOptions};
use qlease_config::OperatorConfig;
use qlease_monitoring::serve_http;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::access::{require_local_origin, require_token};
use crate::api::{ApiState, create_api_router};
use crate::assets::get_asset;
use crate::monitor::{Monitor, POLL_INTERVAL, poll_feed_warnings};
use crate::operation::{OperationTable, resend_kept_changes};
use crate::registry_cache::{RegistryCache, follow_registry};
use crate::{AccessToken, ConsoleError};

/// Allows for a script that sends an incident's revocations at once, each on its own connection.
const CONNECTION_COUNT_MAX: usize = 2048;

/// A running console. Dropping it stops it.
#[derive(Debug)]
pub struct Console {
    address: SocketAddr,
    token: AccessToken,
    _tasks: JoinSet<()>,
}

impl Console {
    /// Serves on loopback at `port`, or at a free port if `port` is 0.
    pub async fn start(
        config: &OperatorConfig,
        port: u16,
        token: AccessToken,
    ) -> Result<Self, ConsoleError> {
        let describe_error = |cause| ConsoleError::Bind { port, cause };
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .await
            .map_err(describe_error)?;
        let address = listener.local_addr().map_err(describe_error)?;
        let client = Client::connect(ClientOptions::from_config(config)?)?;
        let mut tasks = JoinSet::new();
        let (registry_sender, mut registry) = watch::channel(RegistryCache::default());
        tasks.spawn(follow_registry(client.clone(), registry_sender));
        // After a timeout, the sites are unknown until the first read ends.
        let _ = tokio::time::timeout(POLL_INTERVAL, registry.changed()).await;
        let mut monitor = Monitor::new(&client, config.gateways.clone(), registry.clone());
        let (snapshot_sender, snapshots) =
            watch::channel(monitor.take_snapshot(VecDeque::new()).await);
        let operations = Arc::new(OperationTable::default());
        let (error_sender, pending_errors) = watch::channel(Vec::new());
        tasks.spawn(resend_kept_changes(
            client.clone(),
            operations.clone(),
            error_sender,
        ));
        let (warning_sender, feed_warnings) = watch::channel(Vec::new());
        tasks.spawn(poll_feed_warnings(client.clone(), warning_sender));
        let state = Arc::new(ApiState {
            client,
            snapshots,
            registry,
            operations,
            pending_errors,
            feed_warnings,
        });
        let api = create_api_router(state).layer(from_fn_with_state(token.clone(), require_token));
        let router = Router::new()
            .nest("/api/v1", api)
            .fallback(get(get_asset))
            .layer(from_fn(require_local_origin));

        tasks.spawn(monitor.poll_cluster(snapshot_sender));
        tasks.spawn(serve_http(listener, router, CONNECTION_COUNT_MAX));
        Ok(Self {
            address,
            token,
            _tasks: tasks,
        })
    }

    /// Returns the address on which the console listens.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the URL to open. The token is in the fragment, which a browser does not send.
    pub fn get_url(&self) -> String {
        format!("http://{}/#token={}", self.address, self.token.as_str())
    }
}
