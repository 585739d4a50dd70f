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
use qlease_client::{ChangeReport, ChangeState, parse_labels};
use qlease_config::JoinTokenFile;
use serde::{Deserialize, Serialize};

use super::{ApiResult, ApiState, Body, Path, SharedState};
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
}

pub(super) fn create_router() -> Router<Arc<ApiState>> {
    let approval = post(approve_robots).layer(DefaultBodyLimit::max(APPROVAL_SIZE_MAX));
    Router::new()
        .route("/join-tokens", get(list_tokens).post(create_token))
        .route("/join-tokens/{id}/waiting", post(list_waiting_robots))
        .route("/join-tokens/{id}/approve", approval)
        .route("/join-tokens/{id}/revoke", post(revoke_token))
}

async fn list_tokens(state: SharedState) -> ApiResult<Vec<TokenView>> {
    Ok(Json(state.get_read_client().list_join_tokens().await?))
}

async fn create_token(
    state: SharedState,
    Body(request): Body<CreateRequest>,
) -> ApiResult<CreatedToken> {
    let terms = TokenTerms {
        site: request.site,
        zones: request.zones,
        labels: parse_labels(&request.labels)?,
        lifetime: Duration::from_secs(request.lifetime_s),
        robot_count_max: request.count,
    };
    let (file, command) = state.client.plan_join_token(terms).await?;
    let id = format_token_id(file.secret.compute_token_id());
    let signed = state.client.sign_decision(command, "");
    match state.client.apply_token_decision(&signed).await {
        Ok(()) => Ok(Json(CreatedToken {
            id,
            token_file: file.encode(),
        })),
        Err(cause) if cause.is_outcome_unknown() => {
            Err(ApiError::UnknownTokenOutcome { id, cause })
        }
        Err(error) => Err(error.into()),
    }
}

async fn revoke_token(
    state: SharedState,
    Path(id): Path<String>,
    Body(request): Body<TokenRequest>,
) -> ApiResult<TokenView> {
    let reference = request.create_reference(id)?;
    Ok(Json(
        state
            .client
            .revoke_join_token(&reference, &request.reason)
            .await?,
    ))
}

async fn list_waiting_robots(
    state: SharedState,
    Path(id): Path<String>,
    Body(request): Body<TokenRequest>,
) -> ApiResult<WaitingList> {
    let reference = request.create_reference(id)?;
    Ok(Json(state.client.list_waiting_robots(&reference).await?))
}

/// Enrols only the named robots, so that none is approved unseen.
async fn approve_robots(
    state: SharedState,
    Path(id): Path<String>,
    Body(request): Body<TokenRequest>,
) -> Result<(StatusCode, Json<ChangeReport>), ApiError> {
    if request.robots.is_empty() {
        return Err(ApiError::InvalidRequest("robots is empty".to_owned()));
    }
    let client = &state.client;
    let list = client
        .list_waiting_robots(&request.create_reference(id)?)
        .await?;
    let mut change = client.sign_change(
        list.plan_approval(&request.robots)?,
        &list.format_reason(&request.reason),
    );
    let report = client.submit_change(&mut change, |_, _| ()).await;
    let status = match report.state {
        ChangeState::Acknowledged => StatusCode::OK,
        state if state.is_pending() => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::CONFLICT,
    };
    Ok((status, Json(report)))
}

impl TokenRequest {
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
