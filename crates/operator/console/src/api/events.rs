//! The audit logs of all cells as one resumable event stream.
//!
//! An event's ID has `SEQUENCE-CLUSTER` for each cell, separated by commas. So a stream resumes even on
//! another console, but never in the log of a recovered cluster, which has other decisions after the
//! backup's.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{Stream, StreamExt, stream};
use qlease_client::{Client, ClientError, DecisionSummary};
use qlease_core::ClusterId;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::signer::Signer;
use super::{Query, Scope};
use crate::cell::Cell;
use crate::error::ApiError;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A proxy checks a session only at the start of a request, so a shared console ends each stream.
pub(super) const SHARED_STREAM_DURATION: Duration = Duration::from_secs(30);
/// Bounds the memory of a stream that resumes far behind.
const BATCH_SIZE: u64 = 50;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EventQuery {
    after: Option<String>,
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
}

pub(super) async fn stream_events(
    scope: Scope,
    Extension(signer): Extension<Signer>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let clusters = Vec::from_iter(scope.cells.iter().map(|cell| cell.client.get_cluster_id()));
    let mut sequences = match (headers.get("last-event-id"), &query.after) {
        (Some(value), _) => parse_event_id("Last-Event-ID", value.as_bytes(), &clusters)?,
        (None, Some(text)) => parse_event_id("after", text.as_bytes(), &clusters)?,
        (None, None) => read_head_sequences(&scope).await?,
    };
    // The first ID lets a client resume without a gap even if it has received no decision.
    let mut first_events = vec![Ok(
        Event::default().id(format_event_id(&sequences, &clusters))
    )];
    first_events.extend(
        (scope.fleet.list_unusable_cells().into_iter())
            .map(|failure| create_cell_event(&failure.cell, Some(&failure.error.to_string()))),
    );
    let decisions =
        (scope.cells.iter().zip(&sequences).enumerate()).map(|(index, (cell, after))| {
            let decisions = follow_log(cell.clone(), *after);
            decisions.map(move |decision| (index, decision)).boxed()
        });
    let decisions = stream::select_all(decisions).map(move |(index, decision)| {
        sequences[index] = decision.sequence;
        let id = format_event_id(&sequences, &clusters);
        Event::default()
            .event("decision")
            .id(id)
            .json_data(decision)
    });
    let named_cells = (scope.cells.into_iter()).filter(|cell| cell.get_name().is_some());
    let outages = stream::select_all(named_cells.map(|cell| follow_outages(cell).boxed()));
    let duration = (signer.person).map_or(Duration::MAX, |_| SHARED_STREAM_DURATION);
    let events = (stream::iter(first_events).chain(stream::select(decisions, outages)))
        .take_until(tokio::time::sleep(duration));
    // Without this header, nginx holds events back until its buffer is full.
    let headers = [("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())))
}

/// A named cell that does not answer starts after the last decision that the console has seen.
async fn read_head_sequences(scope: &Scope) -> Result<Vec<u64>, ClientError> {
    if !scope.fleet.has_cell_names() {
        return Ok(vec![scope.cells[0].client.get_log_head().await?.sequence]);
    }
    let heads = (scope.read_cells(|client| async move { client.get_log_head().await })).await;
    Ok(Vec::from_iter(scope.cells.iter().map(|cell| {
        let head =
            (heads.values.iter()).find(|(client, _)| client.get_cell_name() == cell.get_name());
        (head.map(|(_, head)| head.sequence))
            .or(cell.registry.borrow().sequence)
            .unwrap_or(0)
    })))
}

/// Yields the decisions of `cell` that follow the sequence `after`.
fn follow_log(cell: Arc<Cell>, after: u64) -> impl Stream<Item = DecisionSummary> {
    let batches = stream::unfold((cell, after), |(cell, after)| async move {
        loop {
            // The console already polls each cell's head, and a stream of many cells shares that.
            if cell.get_name().is_some() {
                let mut registry = cell.registry.clone();
                (registry
                    .wait_for(|cache| cache.sequence > Some(after))
                    .await)
                    .ok()?;
            }
            // A failed read means that there is no quorum. The stream stays open and continues later.
            if let Ok(batch) = read_decisions_after(&cell.client, after).await
                && let Some(last_sequence) = batch.last().map(|decision| decision.sequence)
            {
                return Some((stream::iter(batch), (cell, last_sequence)));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    batches.flatten()
}

/// Yields an event when `cell` stops answering, and when it answers again.
fn follow_outages(cell: Arc<Cell>) -> impl Stream<Item = Result<Event, axum::Error>> {
    stream::unfold((cell, false), |(cell, has_error)| async move {
        let mut registry = cell.registry.clone();
        let change = registry.wait_for(|cache| cache.read_error.is_some() != has_error);
        let read_error = change.await.ok()?.read_error.clone();
        let event = create_cell_event(&cell.get_name(), read_error.as_deref());
        Some((event, (cell, !has_error)))
    })
}

fn create_cell_event(
    name: &impl serde::Serialize,
    read_error: Option<&str>,
) -> Result<Event, axum::Error> {
    (Event::default().event("cell")).json_data(json!({ "name": name, "read_error": read_error }))
}

fn format_event_id(sequences: &[u64], clusters: &[ClusterId]) -> String {
    let parts = (sequences.iter().zip(clusters)).map(|(sequence, id)| format!("{sequence}-{id}"));
    Vec::from_iter(parts).join(",")
}

/// Returns the sequence for each of `clusters`. It is 0 for one that the ID omits, as `0` omits all.
fn parse_event_id(
    parameter: &str,
    value: &[u8],
    clusters: &[ClusterId],
) -> Result<Vec<u64>, ApiError> {
    let text = String::from_utf8_lossy(value);
    let mut sequences = vec![0; clusters.len()];
    for part in text.split(',').filter(|_| text != "0") {
        let (sequence, cluster) = part.split_once('-').unwrap_or((part, ""));
        let message = match clusters {
            [cluster_id] => format!("{parameter} is {text:?}, expected 0 or SEQUENCE-{cluster_id}"),
            _ => format!(
                "{parameter} has {part:?}, expected SEQUENCE-CLUSTER with a cell's cluster ID"
            ),
        };
        let index = clusters.iter().position(|id| id.to_string() == cluster);
        match (sequence.parse(), index) {
            (Ok(sequence), Some(index)) => sequences[index] = sequence,
            (Ok(_), None) => return Err(ApiError::UnknownEvent(message)),
            (Err(_), _) => return Err(ApiError::InvalidRequest(message)),
        }
    }
    Ok(sequences)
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
        |after| client.list_decisions(after + 1, head_sequence.min(after + BATCH_SIZE));
    let decisions = list_decisions(after).await?;
    if !decisions.is_empty() {
        return Ok(decisions);
    }
    list_decisions(client.get_start_sequence().await?.max(after)).await
}
