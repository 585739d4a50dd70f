//! The routes under `/api/v1`.

mod decisions;
mod fleet;
mod floor_plan;
mod join;
mod operations;
mod robots;
mod signer;

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequest, FromRequestParts, OriginalUri};
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};
use qlease_client::{Client, DiskForecast};
use tokio::sync::watch;

pub(crate) use self::floor_plan::PositionCache;
use crate::error::ApiError;
use crate::monitor::Snapshot;
use crate::operation::OperationTable;
use crate::registry_cache::RegistryCache;

const DEFAULT_PAGE_SIZE: usize = 50;
const PAGE_SIZE_MAX: usize = 1000;
const OUTAGE_READ_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);

type SharedState = axum::extract::State<Arc<ApiState>>;
type ApiResult<T> = Result<axum::Json<T>, ApiError>;

pub(crate) struct ApiState {
    pub(crate) client: Client,
    pub(crate) snapshots: watch::Receiver<Arc<Snapshot>>,
    pub(crate) registry: watch::Receiver<RegistryCache>,
    pub(crate) operations: Arc<OperationTable>,
    /// Why changes that are kept on disk cannot be read.
    pub(crate) pending_errors: watch::Receiver<Vec<String>>,
    pub(crate) disks: watch::Receiver<Vec<DiskForecast>>,
    pub(crate) feed_warnings: watch::Receiver<Vec<String>>,
    pub(crate) positions: PositionCache,
}

impl ApiState {
    fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshots.borrow().clone()
    }

    /// Returns the client for a page's periodic read, which fails quickly during a known outage.
    /// A browser has six connections for all its tabs, and waiting reads would use them up.
    fn get_read_client(&self) -> Client {
        let snapshot = self.get_snapshot();
        match !snapshot.health.has_quorum && self.registry.borrow().read_error.is_some() {
            true => self.client.with_timeout(OUTAGE_READ_TIMEOUT),
            false => self.client.clone(),
        }
    }
}

pub(crate) fn create_api_router(state: Arc<ApiState>) -> Router {
    Router::new()
        .route("/overview", get(fleet::get_overview))
        .route("/history", get(fleet::get_history))
        .route("/sites/{site}/zones", get(fleet::list_zones))
        .route("/sites/{site}/floors", get(floor_plan::list_floors))
        .route("/sites/{site}/positions", get(floor_plan::list_positions))
        .route("/robots", get(robots::list_robots))
        .route("/robots/{id}", get(robots::get_robot))
        .route("/robots/{id}/report", get(robots::get_report))
        .route(
            "/operations/{id}/still-revoked",
            get(robots::list_still_revoked),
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
        .route("/events", get(decisions::stream_events))
        .merge(join::create_router())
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
