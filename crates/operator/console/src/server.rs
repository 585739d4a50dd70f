//! Starts the console's tasks and serves HTTP.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::routing::get;
use qlease_client::{Client, ClientOptions};
use qlease_config::{HostAddress, OperatorConfig};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::access::{add_security_headers, require_local_origin, require_token};
use crate::api::{ApiState, create_api_router};
use crate::assets::get_asset;
use crate::monitor::{Monitor, POLL_INTERVAL, poll_disks, poll_feed_warnings};
use crate::operation::{OperationTable, resend_kept_changes};
use crate::proxy::require_person;
use crate::registry_cache::{RegistryCache, follow_registry};
use crate::sessions::SessionTable;
use crate::{AccessToken, ConsoleError, LocalAddress, ProxyOptions};

/// A running console. Dropping it stops it.
#[derive(Debug)]
pub struct Console {
    address: LocalAddress,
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
        let client = Client::connect(ClientOptions::from_config_for_removals(config)?)?;
        Self::start_with_client(
            client,
            config.gateways.clone(),
            LocalAddress::Port(port),
            token,
            None,
        )
        .await
    }

    /// Serves only the proxy, which presents `token`. Fails unless a quorum confirms that
    /// the key cannot add trust.
    pub async fn start_shared(
        config: &OperatorConfig,
        address: LocalAddress,
        token: AccessToken,
        proxy: ProxyOptions,
    ) -> Result<Self, ConsoleError> {
        let client = Client::connect(ClientOptions::from_config_for_removals(config)?)?;
        if client.get_role().await?.can_add_trust() {
            return Err(ConsoleError::PrivilegedKey);
        }
        Self::start_with_client(client, config.gateways.clone(), address, token, Some(proxy)).await
    }

    /// Serves with `client`, whatever its role, and only the proxy if there is one.
    pub async fn start_with_client(
        client: Client,
        gateways: BTreeMap<String, Vec<HostAddress>>,
        mut address: LocalAddress,
        token: AccessToken,
        proxy: Option<ProxyOptions>,
    ) -> Result<Self, ConsoleError> {
        let listener = address.bind().await.map_err(|cause| ConsoleError::Bind {
            address: address.clone(),
            cause,
        })?;
        let mut tasks = JoinSet::new();
        tasks.spawn(prefetch_role(client.clone()));
        let (registry_sender, mut registry) = watch::channel(RegistryCache::default());
        tasks.spawn(follow_registry(client.clone(), registry_sender));
        // After a timeout, the sites are unknown until the first read ends.
        let _ = tokio::time::timeout(POLL_INTERVAL, registry.changed()).await;
        let mut monitor = Monitor::new(&client, gateways, registry.clone());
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
        let (disk_sender, disks) = watch::channel(Vec::new());
        tasks.spawn(poll_disks(client.clone(), disk_sender));
        let state = Arc::new(ApiState {
            client,
            snapshots,
            registry,
            operations,
            pending_errors,
            feed_warnings,
            disks,
            positions: Default::default(),
        });
        let router = create_router(state, token.clone(), proxy);
        tasks.spawn(monitor.poll_cluster(snapshot_sender));
        tasks.spawn(listener.serve_http(router));
        Ok(Self {
            address,
            token,
            _tasks: tasks,
        })
    }

    /// Returns the address on which the console listens.
    pub fn get_address(&self) -> &LocalAddress {
        &self.address
    }

    /// Returns the URL to open. The token is in the fragment, which a browser does not send.
    pub fn get_url(&self) -> String {
        format!("http://{}/#token={}", self.address, self.token.as_str())
    }
}

/// The layer that is added last runs first.
fn create_router(state: Arc<ApiState>, token: AccessToken, proxy: Option<ProxyOptions>) -> Router {
    let (api, token_check) = (
        create_api_router(state),
        from_fn_with_state(token, require_token),
    );
    let pages = Router::new().fallback(get(get_asset));
    let router = match proxy {
        Some(proxy) => pages
            .nest("/api/v1", api)
            .layer(from_fn_with_state(
                (proxy.origin, SessionTable::new(proxy.sign_in_address)),
                require_person,
            ))
            .layer(token_check),
        None => pages
            .nest("/api/v1", api.layer(token_check))
            .layer(from_fn(require_local_origin)),
    };
    router.layer(map_response(add_security_headers))
}

/// Once the client knows its role, the preview of a revocation names the robots that it excludes.
async fn prefetch_role(client: Client) {
    while client.get_role().await.is_err() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
