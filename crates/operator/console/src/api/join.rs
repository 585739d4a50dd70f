//! Join tokens, and the approval of the robots that hold one.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use qlease_client::join::{
    JoinError, RobotChoice, TokenReference, TokenTerms, TokenView, WaitingList, format_token_id,
};
use qlease_client::{
    ChangeReport, ChangeState, Client, DEFAULT_TIMEOUT, FleetPlan, InCell, parse_labels,
};
use qlease_config::{CellName, JoinTokenFile};
use serde::{Deserialize, Serialize};

use super::{ApiResult, ApiState, Body, Path, Scope, SharedState};
use crate::error::ApiError;

/// The largest approval in bytes: 100,000 robots with the longest IDs.
const APPROVAL_SIZE_MAX: usize = 16 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CreateRequest {
    site: String,
    zones: Vec<String>,
    #[serde(default)]
    labels: String,
    count: u32,
    lifetime_s: u64,
    until: Option<qlease_client::EndTime>,
    #[serde(default)]
    proxied: bool,
}

#[derive(Serialize)]
struct CreatedToken {
    id: String,
    token_file: String,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TokenRequest {
    token_file: Option<String>,
    robots: Vec<RobotChoice>,
    reason: String,
    skip_unreachable_cells: bool,
}

#[derive(Serialize)]
struct ApprovalReport {
    #[serde(flatten)]
    report: ChangeReport,
    /// The skipped cells, which may have the same IDs or keys.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_cells: Vec<CellName>,
}

pub(super) fn create_router() -> Router<Arc<ApiState>> {
    let approval = post(approve_robots).layer(DefaultBodyLimit::max(APPROVAL_SIZE_MAX));
    Router::new()
        .route("/join-tokens", get(list_tokens).post(create_token))
        .route("/join-tokens/{id}/waiting", post(list_waiting_robots))
        .route("/join-tokens/{id}/approve", approval)
        .route("/join-tokens/{id}/revoke", post(revoke_token))
}

/// Fails unless every cell of `scope` answers.
async fn list_tokens(scope: Scope) -> ApiResult<Vec<InCell<TokenView>>> {
    let results = scope.read_cells(|client| async move { client.list_join_tokens().await });
    let mut tokens = Vec::new();
    for (client, list) in results.await.require_all()? {
        tokens.extend(list.into_iter().map(|token| client.label_value(token)));
    }
    Ok(Json(tokens))
}

async fn create_token(
    state: SharedState,
    scope: Scope,
    Body(request): Body<CreateRequest>,
) -> ApiResult<InCell<CreatedToken>> {
    state.check_addition()?;
    let client = scope.fleet.find_site_cell(&request.site).await?;
    let terms = TokenTerms {
        site: request.site,
        zones: request.zones,
        labels: parse_labels(&request.labels)?,
        lifetime: Duration::from_secs(request.lifetime_s),
        until: request.until,
        is_proxied: request.proxied,
        robot_count_max: request.count,
    };
    let (file, command) = client.plan_join_token(terms).await?;
    let id = format_token_id(file.secret.compute_token_id());
    let signed = client.sign_decision(command, "");
    match client.apply_token_decision(&signed).await {
        Ok(()) => Ok(Json(client.label_value(CreatedToken {
            id,
            token_file: file.encode(),
        }))),
        Err(cause) if cause.is_outcome_unknown() => {
            Err(ApiError::UnknownTokenOutcome { id, cause })
        }
        Err(error) => Err(error.into()),
    }
}

async fn revoke_token(
    state: SharedState,
    scope: Scope,
    Path(id): Path<String>,
    Body(request): Body<TokenRequest>,
) -> ApiResult<InCell<TokenView>> {
    state.check_addition()?;
    let (client, reference) = request.find_token(&scope, id).await?;
    let token = client
        .revoke_join_token(&reference, &request.reason)
        .await?;
    Ok(Json(client.label_value(token)))
}

async fn list_waiting_robots(
    scope: Scope,
    Path(id): Path<String>,
    Body(request): Body<TokenRequest>,
) -> ApiResult<InCell<WaitingList>> {
    let (client, reference) = request.find_token(&scope, id).await?;
    let list = client.list_waiting_robots(&reference).await?;
    Ok(Json(client.label_value(list)))
}

/// Enrols only the named robots, so that none is approved unseen. Every cell is asked for their IDs
/// and keys, whatever `scope` is.
async fn approve_robots(
    state: SharedState,
    scope: Scope,
    Path(id): Path<String>,
    Body(request): Body<TokenRequest>,
) -> Result<(StatusCode, Json<ApprovalReport>), ApiError> {
    state.check_addition()?;
    if request.robots.is_empty() {
        return Err(ApiError::InvalidRequest("robots is empty".to_owned()));
    }
    let (client, reference) = request.find_token(&scope, id).await?;
    let list = client.list_waiting_robots(&reference).await?;
    let chosen_cell = (client.get_cell_name().cloned()).filter(|_| request.skip_unreachable_cells);
    let mut plan = FleetPlan::from_parts(vec![(client, list.plan_approval(&request.robots)?)]);
    let fleet = Scope::new(&state, &[])?.get_read_fleet(DEFAULT_TIMEOUT);
    let mut failures = (fleet.choose_cells(chosen_cell.as_slice())?)
        .exclude_duplicates(&mut plan)
        .await?;
    failures.extend(fleet.list_unusable_cells());
    let mut change = fleet.sign_change(plan, &list.format_reason(&request.reason));
    let report = change.submit_change(|_, _, _| ()).await;
    let status = match report.state {
        ChangeState::Acknowledged => StatusCode::OK,
        state if state.is_pending() => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::CONFLICT,
    };
    let unchecked_cells = failures
        .into_iter()
        .filter_map(|failure| failure.cell)
        .collect();
    Ok((
        status,
        Json(ApprovalReport {
            report,
            unchecked_cells,
        }),
    ))
}

impl TokenRequest {
    async fn find_token(
        &self,
        scope: &Scope,
        id: String,
    ) -> Result<(Client, TokenReference), ApiError> {
        let reference = self.create_reference(id)?;
        let client = scope
            .get_read_fleet(DEFAULT_TIMEOUT)
            .find_token_cell(&reference)
            .await?;
        Ok((scope.get_cell(&client).client.clone(), reference))
    }

    fn create_reference(&self, id: String) -> Result<TokenReference, ApiError> {
        let Some(text) = &self.token_file else {
            return Ok(TokenReference::Id(id));
        };
        let file = JoinTokenFile::decode(text.as_bytes())
            .map_err(|error| ApiError::InvalidRequest(error.to_string()))?;
        let actual = format_token_id(file.secret.compute_token_id());
        if actual != id {
            return Err(ApiError::InvalidRequest(format!(
                "token_file is that of token {actual}, expected {id}"
            )));
        }
        Ok(TokenReference::File(file.into()))
    }
}

impl From<JoinError> for ApiError {
    fn from(error: JoinError) -> Self {
        match error {
            JoinError::Client(error) => error.into(),
            error => Self::InvalidRequest(error.to_string()),
        }
    }
}
