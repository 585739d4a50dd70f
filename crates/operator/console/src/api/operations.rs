//! Previewing and submitting changes.

use axum::http::StatusCode;
use axum::{Extension, Json};
use qlease_client::{
    ClientError, InputError, PlanOptions, RevocationSummary, RobotOperation, RobotView, Selector,
};
use qlease_registry::limits::REASON_SIZE_MAX;
use qlease_registry::{RobotStatus, encode_reason};
use serde::Deserialize;

use super::signer::Signer;
use super::{ApiResult, Body, Path, SharedState};
use crate::error::ApiError;
use crate::operation::{Operation, OperationState, start_submission};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PreviewRequest {
    selector: Selector,
    change: RobotOperation,
    #[serde(default)]
    block_unknown_ids: bool,
    #[serde(default)]
    lift_all_revocations: bool,
    replaces: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitRequest {
    reason: String,
}

pub(super) async fn create_operation(
    state: SharedState,
    Body(request): Body<PreviewRequest>,
) -> ApiResult<Operation> {
    let PreviewRequest {
        selector,
        change,
        block_unknown_ids,
        lift_all_revocations,
        replaces,
    } = request;
    let plan = state
        .client
        .plan_change(
            &selector,
            &change,
            PlanOptions {
                block_unknown_ids,
                lift_all_revocations,
            },
        )
        .await
        .map_err(describe_plan_error)?;
    let operation = Operation::from_plan(plan, selector, change);
    state.operations.add_operation(operation.clone())?;
    if let Some(id) = replaces {
        state.operations.replace_preview(&id, &operation.id)?;
    }
    Ok(Json(operation))
}

pub(super) async fn get_operation(
    state: SharedState,
    Path(id): Path<String>,
) -> ApiResult<Operation> {
    Ok(Json(state.operations.find_operation(&id)?.borrow().clone()))
}

pub(super) async fn list_robots(
    state: SharedState,
    Path(id): Path<String>,
) -> ApiResult<Vec<RobotView>> {
    let preview = state.operations.find_preview(&id)?;
    Ok(Json(preview.robots.clone()))
}

/// This is not part of the preview, so that reading the log never delays a revocation.
pub(super) async fn list_revocations(
    state: SharedState,
    Path(id): Path<String>,
) -> ApiResult<Vec<RevocationSummary>> {
    let preview = state.operations.find_preview(&id)?;
    let revoked = preview
        .robots
        .iter()
        .filter(|robot| robot.status == RobotStatus::Revoked);
    let robot_ids = revoked.map(|robot| robot.id.clone()).collect();
    Ok(Json(state.client.list_revocations(robot_ids).await?))
}

/// Answers 200 only if every ID is applied and acknowledged (R3).
pub(super) async fn submit_operation(
    state: SharedState,
    Path(id): Path<String>,
    Extension(signer): Extension<Signer>,
    Body(request): Body<SubmitRequest>,
) -> Result<(StatusCode, Json<Operation>), ApiError> {
    if request.reason.trim().is_empty() {
        return Err(ApiError::InvalidRequest("reason is empty".to_owned()));
    }
    let reason = encode_reason(signer.person.as_ref(), &request.reason);
    if reason.len() > REASON_SIZE_MAX {
        let size_max = REASON_SIZE_MAX - (reason.len() - request.reason.len());
        return Err(ApiError::InvalidRequest(format!(
            "reason has {} bytes, expected at most {size_max}",
            request.reason.len()
        )));
    }
    let sender = state.operations.find_operation(&id)?;
    start_submission(
        &sender,
        &state.client.with_person(signer.person),
        request.reason,
    );
    let mut updates = sender.subscribe();
    let operation = updates
        .wait_for(|operation| !operation.state.is_in_progress())
        .await
        .expect("this function holds a sender");
    let status = match operation.state {
        OperationState::Rejected | OperationState::Refused => StatusCode::CONFLICT,
        OperationState::Replaced => return Err(ApiError::ReplacedPreview),
        OperationState::NotSent => StatusCode::SERVICE_UNAVAILABLE,
        OperationState::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::OK,
    };
    Ok((status, Json(operation.clone())))
}

/// Replaces the message that names options of the command line.
fn describe_plan_error(error: ClientError) -> ApiError {
    let ClientError::Input(InputError::MixedRevocations(revocations)) = error else {
        return error.into();
    };
    let lines = revocations
        .iter()
        .map(|revocation| format!("\n{revocation}"));
    ApiError::InvalidRequest(format!(
        "the selection mixes several revocations; lift one by its digest, or choose to lift all{}",
        lines.collect::<String>()
    ))
}
