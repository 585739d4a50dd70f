//! The audit log, as pages and as a resumable event stream.

use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use qlease_client::inventory::write_audit_csv;
use qlease_client::{
    AuditFilter, Client, ClientError, DecisionSearch, DecisionState, DecisionSummary,
};
use qlease_core::ClusterId;
use qlease_registry::DecisionDigest;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::signer::Signer;
use super::{ApiResult, Path, Query, SharedState, validate_page_size};
use crate::error::ApiError;
use crate::operation::OperationState;

const EVENT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A proxy checks a session only at the start of a request, so a shared console ends each stream.
const SHARED_STREAM_DURATION: Duration = Duration::from_secs(30);
/// Bounds the memory of a stream that resumes far behind.
const EVENT_BATCH_SIZE: u64 = 50;
/// Bounds the memory of a download.
const CSV_BATCH_SIZE: usize = 200;
/// A page shows this many entries of each decision, which can have thousands.
const LISTED_ENTRY_COUNT_MAX: usize = 5;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DecisionQuery {
    robot: Option<String>,
    operator: Option<String>,
    reason: Option<String>,
    since: Option<String>,
    until: Option<String>,
    after: Option<u64>,
    before: Option<u64>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EventQuery {
    after: Option<String>,
}

#[derive(Serialize)]
pub(super) struct ListedDecision {
    #[serde(flatten)]
    summary: DecisionSummary,
    entry_count: usize,
}

pub(super) async fn list_decisions(
    state: SharedState,
    Query(query): Query<DecisionQuery>,
) -> ApiResult<Vec<ListedDecision>> {
    let limit = validate_page_size(query.limit)?;
    let mut search = start_search(&state.get_read_client(), query).await?;
    let summaries = search.read_matches(limit).await?;
    let decisions = summaries.into_iter().map(|mut summary| {
        let entry_count = summary.entries.len();
        if let Some(robot_id) = &search.get_filter().robot_id {
            summary
                .entries
                .sort_by_key(|entry| !entry.target.eq_ignore_ascii_case(robot_id.as_str()));
        }
        summary.entries.truncate(LISTED_ENTRY_COUNT_MAX);
        ListedDecision {
            summary,
            entry_count,
        }
    });
    Ok(Json(decisions.collect()))
}

/// A failed read aborts the response, so a browser never saves part of the log as the whole.
pub(super) async fn download_decisions(
    state: SharedState,
    Query(query): Query<DecisionQuery>,
) -> Result<impl IntoResponse, ApiError> {
    if query.limit.is_some() {
        return Err(ApiError::InvalidRequest("a download takes no limit".into()));
    }
    let search = start_search(&state.client, query).await?;
    let rows = stream::try_unfold(search, |mut search| async move {
        let decisions = search.read_matching_entries(CSV_BATCH_SIZE).await?;
        let rows = encode_csv(&decisions).split_off(encode_csv(&[]).len());
        Ok::<_, ClientError>((!decisions.is_empty()).then_some((rows, search)))
    });
    // Without a byte order mark, Excel does not read the file as UTF-8.
    let header_row = ["\u{feff}".as_bytes(), &encode_csv(&[])].concat();
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8"),
        (CONTENT_DISPOSITION, "attachment; filename=qlease-audit.csv"),
    ];
    Ok((
        headers,
        Body::from_stream(stream::iter([Ok(header_row)]).chain(rows)),
    ))
}

pub(super) async fn get_decision(state: SharedState, Path(text): Path<String>) -> ApiResult<Value> {
    let digest: DecisionDigest = text.parse().map_err(|_| {
        ApiError::InvalidRequest(format!(
            "decision digest is {text:?}, expected all 64 hexadecimal digits"
        ))
    })?;
    // The console knows this without a quorum.
    let operations = state
        .operations
        .list_operations(|operation| operation.has_unaccepted_decision(digest));
    if let Some(operation) = operations.first() {
        let message = match operation.state {
            OperationState::Reported(qlease_client::ChangeState::NotSent) => {
                "Not sent: no replica has received the decision from this console."
            }
            _ => "Refused: the replicas did not accept the decision, and it changed nothing.",
        };
        return Ok(Json(json!({
            "digest": digest, "state": operation.state, "results": [], "decision": null, "message": message,
        })));
    }
    let status = state.get_read_client().get_decision_status(digest).await?;
    let mut body = json!(status);
    if status.state == DecisionState::NotCommitted {
        body["message"] = state.client.describe_uncommitted_decision(digest).into();
    }
    Ok(Json(body))
}

/// An event's ID is `SEQUENCE-CLUSTER`, so a stream resumes even on another console, but never in
/// the log of a recovered cluster, which has other decisions after the backup's.
pub(super) async fn stream_events(
    state: SharedState,
    Extension(signer): Extension<Signer>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let cluster_id = state.client.get_trust_bundle().cluster;
    let after = match (headers.get("last-event-id"), &query.after) {
        (Some(value), _) => parse_event_id("Last-Event-ID", value.as_bytes(), cluster_id)?,
        (None, Some(text)) => parse_event_id("after", text.as_bytes(), cluster_id)?,
        (None, None) => state.client.get_log_head().await?.sequence,
    };
    let format_id = move |sequence| format!("{sequence}-{cluster_id}");
    let batches = stream::unfold(
        (state.client.clone(), after),
        |(client, after)| async move {
            loop {
                // A failed read means that there is no quorum. The stream stays open and continues later.
                if let Ok(batch) = read_decisions_after(&client, after).await
                    && let Some(last_sequence) = batch.last().map(|decision| decision.sequence)
                {
                    return Some((stream::iter(batch), (client, last_sequence)));
                }
                tokio::time::sleep(EVENT_POLL_INTERVAL).await;
            }
        },
    );
    let events = batches.flatten().map(move |decision| {
        Event::default()
            .event("decision")
            .id(format_id(decision.sequence))
            .json_data(decision)
    });
    // The first ID lets a client resume without a gap even if it has received no decision.
    let start = stream::iter([Ok(Event::default().id(format_id(after)))]);
    let duration = signer
        .person
        .map_or(Duration::MAX, |_| SHARED_STREAM_DURATION);
    let events = start.chain(events).take_until(tokio::time::sleep(duration));
    // Without this header, nginx holds events back until its buffer is full.
    let headers = [("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())))
}

async fn start_search(
    client: &Client,
    query: DecisionQuery,
) -> Result<DecisionSearch, ClientError> {
    let filter = AuditFilter {
        robot: query.robot,
        operator: query.operator,
        reason: query.reason,
        since: query.since,
        until: query.until,
    };
    let first_sequence = query.after.unwrap_or(0).saturating_add(1);
    let last_sequence = query.before.unwrap_or(u64::MAX).saturating_sub(1);
    client
        .search_decisions(&filter, first_sequence..=last_sequence)
        .await
}

fn encode_csv(decisions: &[DecisionSummary]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_audit_csv(&mut bytes, decisions).expect("writing to memory does not fail");
    bytes
}

/// Returns the sequence of an event of `cluster_id`. The ID `0` is the start of every log.
fn parse_event_id(parameter: &str, value: &[u8], cluster_id: ClusterId) -> Result<u64, ApiError> {
    let text = String::from_utf8_lossy(value);
    let (sequence, cluster) = text.split_once('-').unwrap_or((&text, ""));
    let message = format!("{parameter} is {text:?}, expected 0 or SEQUENCE-{cluster_id}");
    match sequence.parse() {
        Ok(sequence) if text == "0" || cluster == cluster_id.to_string() => Ok(sequence),
        Ok(_) => Err(ApiError::UnknownEvent(message)),
        Err(_) => Err(ApiError::InvalidRequest(message)),
    }
}

async fn read_decisions_after(
    client: &Client,
    after: u64,
) -> Result<Vec<DecisionSummary>, ClientError> {
    let head_sequence = client.get_log_head().await?.sequence;
    if head_sequence <= after {
        return Ok(Vec::new());
    }
    let list_decisions =
        |after| client.list_decisions(after + 1, head_sequence.min(after + EVENT_BATCH_SIZE));
    let decisions = list_decisions(after).await?;
    if !decisions.is_empty() {
        return Ok(decisions);
    }
    list_decisions(client.get_start_sequence().await?.max(after)).await
}
