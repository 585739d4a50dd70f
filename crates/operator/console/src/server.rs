//! Starts the console's tasks and serves HTTP.

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::routing::get;
use futures::future::join_all;
use qlease_client::{ClientOptions, Fleet};
use qlease_config::FleetConfig;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::access::{add_security_headers, require_local_origin, require_token};
use crate::api::{ApiState, create_api_router};
use crate::assets::get_asset;
use crate::cell::Cell;
use crate::duplicates::watch_duplicates;
use crate::operation::{OperationTable, resend_kept_changes};
use crate::proxy::require_person;
use crate::sessions::SessionTable;
use crate::unfinished::{finish_moves, resolve_deferred_removals};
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
        config: &FleetConfig,
        port: u16,
        token: AccessToken,
    ) -> Result<Self, ConsoleError> {
        let fleet = Fleet::connect(config, &[], ClientOptions::from_config_for_removals)?;
        Self::start_with_fleet(fleet, LocalAddress::Port(port), token, None).await
    }

    /// Serves only the proxy, which presents `token`. Fails unless a quorum of one cell confirms that
    /// the key cannot add trust, and no cell that answers with it says otherwise.
    pub async fn start_shared(
        config: &FleetConfig,
        address: LocalAddress,
        token: AccessToken,
        proxy: ProxyOptions,
    ) -> Result<Self, ConsoleError> {
        let fleet = Fleet::connect(config, &[], ClientOptions::from_config_for_removals)?;
        let roles = (fleet.find_in_cells(async |cell| cell.get_role().await.map(Some))).await?;
        if let Some((cell, _)) = roles.values.iter().find(|(_, role)| role.can_add_trust()) {
            return Err(ConsoleError::PrivilegedKey(cell.get_cell_name().cloned()));
        }
        Self::start_with_fleet(fleet, address, token, Some(proxy)).await
    }

    /// Serves with `fleet`, whatever its roles, and only the proxy if there is one.
    pub async fn start_with_fleet(
        fleet: Fleet,
        mut address: LocalAddress,
        token: AccessToken,
        proxy: Option<ProxyOptions>,
    ) -> Result<Self, ConsoleError> {
        let listener = address.bind().await.map_err(|cause| ConsoleError::Bind {
            address: address.clone(),
            cause,
        })?;
        let mut tasks = JoinSet::new();
        let operations = Arc::new(OperationTable::default());
        let (error_sender, pending_errors) = watch::channel(Vec::new());
        tasks.spawn(resend_kept_changes(
            fleet.clone(),
            operations.clone(),
            error_sender,
        ));
        let (removal_sender, pending_operator_removals) = watch::channel(Vec::new());
        let removal_fleet = fleet.clone();
        tasks.spawn(async move {
            match removal_fleet
                .deliver_operator_removals(&removal_sender)
                .await {}
        });
        let cells = join_all(fleet.get_cells().iter().cloned().map(Cell::start_polling)).await;
        let (duplicate_sender, duplicates) = watch::channel(Arc::default());
        if cells.len() > 1 {
            tasks.spawn(watch_duplicates(cells.clone(), duplicate_sender));
            for cell in &cells {
                let removals = resolve_deferred_removals(fleet.clone(), cell.clone());
                tasks.spawn(async { match removals.await {} });
                let moves = finish_moves(cell.clone(), proxy.is_some());
                tasks.spawn(async { match moves.await {} });
            }
        }
        let state = Arc::new(ApiState {
            fleet,
            cells,
            is_shared: proxy.is_some(),
            operations,
            pending_errors,
            pending_operator_removals,
            duplicates,
        });
        let router = create_router(state, token.clone(), proxy);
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
