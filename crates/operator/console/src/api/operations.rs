//! Previewing and submitting changes.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use axum::{Extension, Json};
use futures::future::try_join_all;
use qlease_client::{
    ChangeState, ClientError, DEFAULT_TIMEOUT, InputError, PlanOptions, RevocationSummary,
    RobotOperation, RobotView, Selector,
};
use qlease_config::CellName;
use qlease_registry::limits::REASON_SIZE_MAX;
use qlease_registry::{RobotStatus, encode_reason};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::Map;
use serde_json::value::RawValue;

use super::signer::Signer;
use super::{ApiResult, Body, Path, Scope, SharedState};
use crate::error::ApiError;
use crate::operation::{Operation, OperationState, start_submission};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PreviewRequest {
    selector: Selector,
    /// Without it, the change concerns all cells.
    cell: Option<CellName>,
    #[serde(deserialize_with = "deserialize_change")]
    change: RobotOperation,
    #[serde(default)]
    block_unknown_ids: bool,
    #[serde(default)]
    lift_all_revocations: bool,
    #[serde(rename = "replaces")]
    _replaces: Option<String>,
}

/// Rejects a field that the action does not use. `deny_unknown_fields` skips unit variants.
fn deserialize_change<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<RobotOperation, D::Error> {
    let fields = Map::deserialize(deserializer)?;
    let change = RobotOperation::deserialize(&fields).map_err(D::Error::custom)?;
    let used_fields = serde_json::to_value(&change).map_err(D::Error::custom)?;
    match fields
        .iter()
        .find(|(name, value)| !value.is_null() && used_fields.get(name).is_none())
    {
        Some((name, _)) => Err(D::Error::custom(format!(
            "action {} has no field {name:?}",
            fields["action"]
        ))),
        None => Ok(change),
    }
}

/// The field of a [`PreviewRequest`] that takes effect even if the others are invalid.
#[derive(Deserialize)]
struct EditTarget {
    replaces: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitRequest {
    reason: String,
}

pub(super) async fn create_operation(
    state: SharedState,
    Body(body): Body<Box<RawValue>>,
) -> ApiResult<Operation> {
    let body = body.get().as_bytes();
    let Json(EditTarget { replaces }) = Json::from_bytes(body)?;
    let withdrawn = replaces
        .map(|id| state.operations.withdraw_preview(&id))
        .transpose()?;
    let PreviewRequest {
        selector,
        cell,
        change,
        block_unknown_ids,
        lift_all_revocations,
        ..
    } = Json::from_bytes(body)?.0;
    if !matches!(
        change,
        RobotOperation::Revoke | RobotOperation::RemoveZones { .. }
    ) {
        state.check_addition()?;
    }
    let plan = Scope::new(&state, cell.as_slice())?
        .fleet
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
    let operation = Operation::from_plan(plan, selector, cell, change);
    match withdrawn {
        Some(withdrawn) => state
            .operations
            .add_successor(&withdrawn, operation.clone())?,
        None => drop(state.operations.add_operation(operation.clone())?),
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
    let mut ids_by_cell = BTreeMap::<_, Vec<_>>::new();
    for robot in revoked {
        let ids = ids_by_cell.entry(robot.cell.as_ref()).or_default();
        ids.push(robot.id.clone());
    }
    let reads = (ids_by_cell.into_iter())
        .map(|(cell, ids)| state.get_cell(cell).client.list_revocations(ids));
    Ok(Json(try_join_all(reads).await?.concat()))
}

pub(super) async fn list_still_revoked(
    state: SharedState,
    Path(id): Path<String>,
) -> ApiResult<Vec<RobotView>> {
    let preview = state.operations.find_preview(&id)?;
    if preview.still_revoked.is_empty() {
        return Ok(Json(Vec::new()));
    }
    let ids = preview
        .still_revoked
        .iter()
        .map(|robot| robot.id.to_string());
    let selector = Selector {
        ids: ids.collect(),
        ..Selector::default()
    };
    let fleet = Scope::new(&state, preview.cell.as_slice())?.get_read_fleet(DEFAULT_TIMEOUT);
    let (robots, failures) = fleet.list_robots(&selector).await?;
    ClientError::check_failures(failures)?;
    Ok(Json(robots))
}

/// Answers 200 only if every ID is applied and acknowledged (R3). If a removal was applied after an
/// earlier request failed, the first such answer also needs it to be still in force.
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
    let is_unreported_removal = sender.borrow().is_unreported_removal();
    start_submission(
        &sender,
        &state.fleet.with_person(signer.person),
        request.reason,
    );
    let mut updates = sender.subscribe();
    let mut operation = updates
        .wait_for(|operation| !operation.state.is_in_progress())
        .await
        .expect("this function holds a sender")
        .clone();
    if is_unreported_removal {
        let mut undone_ids = Vec::new();
        for decision in operation.report.iter().flat_map(|report| &report.decisions) {
            let client = &state.get_cell(decision.cell.as_ref()).client;
            undone_ids.extend(client.find_undone_entries(decision.digest).await?);
        }
        operation.add_undone_ids(undone_ids);
    }
    let status = match operation.state {
        OperationState::Reported(ChangeState::Acknowledged) | OperationState::Effective => {
            StatusCode::OK
        }
        OperationState::Reported(ChangeState::NotSent) => StatusCode::SERVICE_UNAVAILABLE,
        OperationState::Reported(state) if !state.is_pending() => StatusCode::CONFLICT,
        OperationState::Replaced => return Err(ApiError::ReplacedPreview),
        _ => StatusCode::GATEWAY_TIMEOUT,
    };
    sender.send_modify(|operation| operation.is_success_reported |= status == StatusCode::OK);
    Ok((status, Json(operation)))
}

/// Ends the alert of a saved change whose result is final.
pub(super) async fn dismiss_operation(
    state: SharedState,
    Path(id): Path<String>,
) -> ApiResult<Operation> {
    let operation = state.operations.find_operation(&id)?.borrow().clone();
    if operation.describe_unread_result().is_some() {
        crate::operation::dismiss_operation(&operation, &state.fleet).map_err(ClientError::from)?;
    }
    Ok(Json(operation))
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
