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
use qlease_registry::DecisionDigest;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::signer::Signer;
use super::{ApiResult, Path, Query, SharedState, validate_page_size};
use crate::error::ApiError;
use crate::operation::OperationState;

const EVENT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A read of the log's head can briefly lack a decision that an earlier read had.
const HEAD_READ_COUNT_MAX: usize = 5;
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
            OperationState::NotSent => {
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
    let position = match (headers.get("last-event-id"), &query.after) {
        (Some(value), _) => Some(parse_event_id("Last-Event-ID", value.as_bytes())?),
        (None, Some(text)) => Some(parse_event_id("after", text.as_bytes())?),
        (None, None) => None,
    };
    let after = match position {
        Some((sequence, Some(actual))) if actual == cluster_id.to_string() => sequence,
        Some((_, Some(actual))) => {
            return Err(ApiError::UnknownEvent(format!(
                "the event ID is of cluster {actual:?}, expected cluster {cluster_id}"
            )));
        }
        Some((0, None)) => 0,
        Some((sequence, None)) => {
            check_sequence(&state.client, sequence).await?;
            let restores = state.client.get_lineage().await?.restores;
            if restores
                .first()
                .is_some_and(|restore| sequence > restore.source_head.sequence)
            {
                return Err(ApiError::UnknownEvent(format!(
                    "sequence {sequence} is ambiguous in a recovered cluster, expected an event's whole ID"
                )));
            }
            sequence
        }
        None => state.client.get_log_head().await?.sequence,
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

/// Returns the sequence, and the cluster unless the ID is only a number, as those of release 0.3 are.
fn parse_event_id<'a>(
    parameter: &str,
    value: &'a [u8],
) -> Result<(u64, Option<&'a str>), ApiError> {
    let position = str::from_utf8(value)
        .ok()
        .and_then(|text| match text.split_once('-') {
            Some((sequence, cluster)) => Some((sequence.parse().ok()?, Some(cluster))),
            None => Some((text.parse().ok()?, None)),
        });
    position.ok_or_else(|| {
        ApiError::InvalidRequest(format!(
            "{parameter} is {:?}, expected the ID of an event or a sequence number",
            String::from_utf8_lossy(value)
        ))
    })
}

/// Rejects a `sequence` beyond the log's head, which can only be from another cluster.
async fn check_sequence(client: &Client, sequence: u64) -> Result<(), ApiError> {
    for _ in 0..HEAD_READ_COUNT_MAX {
        if sequence <= client.get_log_head().await?.sequence {
            return Ok(());
        }
        tokio::time::sleep(EVENT_POLL_INTERVAL).await;
    }
    Err(ApiError::UnknownEvent(format!(
        "sequence {sequence} is beyond the end of this cluster's audit log"
    )))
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
