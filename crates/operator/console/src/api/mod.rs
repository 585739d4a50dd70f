//! The routes under `/api/v1`.

mod audit;
mod decisions;
mod events;
mod floor_plan;
mod join;
mod modes;
mod operations;
mod overview;
mod robots;
mod scope;
mod search;
mod settings;
mod signer;

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequest, FromRequestParts, OriginalUri};
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};
use qlease_client::{Duplicate, Fleet};
use qlease_config::CellName;
use tokio::sync::watch;

pub(crate) use self::floor_plan::PositionCache;
use self::scope::{Scope, find_cell};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::operation::OperationTable;

const DEFAULT_PAGE_SIZE: usize = 50;
const PAGE_SIZE_MAX: usize = 1000;

type SharedState = axum::extract::State<Arc<ApiState>>;
type ApiResult<T> = Result<axum::Json<T>, ApiError>;

pub(crate) struct ApiState {
    pub(crate) fleet: Fleet,
    /// In the order of [`Fleet::get_cells`].
    pub(crate) cells: Vec<Arc<Cell>>,
    pub(crate) is_shared: bool,
    pub(crate) operations: Arc<OperationTable>,
    /// Why changes that are kept on disk cannot be read.
    pub(crate) pending_errors: watch::Receiver<Vec<String>>,
    /// Describes each saved removal of an operator that a cell has not acknowledged.
    pub(crate) pending_operator_removals: watch::Receiver<Vec<String>>,
    pub(crate) duplicates: watch::Receiver<Arc<[Duplicate]>>,
}

impl ApiState {
    /// Returns the cell of a client of the fleet, or of one of its results.
    fn get_cell(&self, name: Option<&CellName>) -> &Arc<Cell> {
        find_cell(&self.cells, name)
    }

    /// Fails in a shared console, unless every cell is known to refuse its key any added trust. It
    /// may have started while a cell in which the key is privileged was unreachable.
    fn check_addition(&self) -> Result<(), ApiError> {
        let mut roles = self.cells.iter().map(|cell| cell.client.get_known_role());
        match self.is_shared && roles.any(|role| role.is_none_or(|role| role.can_add_trust())) {
            true => Err(ApiError::SharedAddition),
            false => Ok(()),
        }
    }
}

pub(crate) fn create_api_router(state: Arc<ApiState>) -> Router {
    Router::new()
        .route("/overview", get(overview::get_overview))
        .route("/history", get(modes::get_history))
        .route("/sites/{site}/zones", get(modes::list_zones))
        .route("/sites/{site}/floors", get(floor_plan::list_floors))
        .route("/sites/{site}/positions", get(floor_plan::list_positions))
        .route("/robots", get(search::list_robots))
        .route("/robots/{id}", get(robots::get_robot))
        .route("/robots/{id}/report", get(robots::get_report))
        .route(
            "/operations/{id}/still-revoked",
            get(operations::list_still_revoked),
        )
        .route("/robots/{id}/contacts", get(robots::list_contacts))
        .route("/operator", get(signer::get_operator))
        .route("/operations", post(operations::create_operation))
        .route("/operations/{id}", get(operations::get_operation))
        .route(
            "/operations/{id}/dismiss",
            post(operations::dismiss_operation),
        )
        .route(
            "/operations/{id}/submit",
            post(operations::submit_operation),
        )
        .route("/operations/{id}/robots", get(operations::list_robots))
        .route(
            "/operations/{id}/revocations",
            get(operations::list_revocations),
        )
        .route("/decisions.csv", get(decisions::download_decisions))
        .route("/decisions", get(decisions::list_decisions))
        .route("/decisions/{digest}", get(decisions::get_decision))
        .route("/events", get(events::stream_events))
        .route("/audit/events", get(audit::stream_events))
        .route("/audit/archive", get(audit::download_archive))
        .route("/audit/prune", post(audit::prune_log))
        .merge(join::create_router())
        .merge(settings::create_router())
        .fallback(async |OriginalUri(uri)| ApiError::NotFound(format!("route {:?}", uri.path())))
        .method_not_allowed_fallback(async || ApiError::MethodNotAllowed)
        .layer(from_fn_with_state(state.clone(), signer::identify_signer))
        .with_state(state)
}

// These extractors differ from axum's only in that they report errors as JSON.
#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(ApiError))]
struct Body<T>(T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
struct Path<T>(T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
struct Query<T>(T);

fn validate_page_size(limit: Option<usize>) -> Result<usize, ApiError> {
    match limit.unwrap_or(DEFAULT_PAGE_SIZE) {
        limit @ 1..=PAGE_SIZE_MAX => Ok(limit),
        limit => Err(ApiError::InvalidRequest(format!(
            "limit is {limit}, expected 1 to {PAGE_SIZE_MAX}"
        ))),
    }
}
