//! The audit logs of all cells, as pages and as a file.

use std::ops::RangeInclusive;

use axum::Json;
use axum::body::Body;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use qlease_client::inventory::write_audit_csv;
use qlease_client::{AuditFilter, Client, ClientError, DecisionState, DecisionSummary};
use qlease_config::CellName;
use qlease_registry::DecisionDigest;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{ApiResult, Path, Query, Scope, SharedState, validate_page_size};
use crate::error::ApiError;
use crate::monitor::POLL_INTERVAL;
use crate::operation::OperationState;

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
    #[serde(default)]
    after: SequenceBounds,
    #[serde(default)]
    before: SequenceBounds,
    limit: Option<usize>,
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
}

/// A sequence for a single cell, or `CELL:SEQUENCE` for any number of cells, separated by commas.
#[derive(Default, Deserialize)]
#[serde(try_from = "String")]
struct SequenceBounds(Vec<(Option<CellName>, u64)>);

#[derive(Serialize)]
pub(super) struct ListedDecision {
    #[serde(flatten)]
    summary: DecisionSummary,
    entry_count: usize,
}

/// Fails unless every cell of `scope` answers.
pub(super) async fn list_decisions(
    scope: Scope,
    Query(query): Query<DecisionQuery>,
) -> ApiResult<Vec<ListedDecision>> {
    let limit = validate_page_size(query.limit)?;
    let (query, filter) = (&query, &query.create_filter(&scope)?);
    let search_cell = |client: Client| async move {
        let mut search = (client.search_decisions(filter, query.get_range(&client))).await?;
        let summaries = search.read_matches(limit).await?;
        Ok((summaries, search.get_filter().robot_id.clone()))
    };
    let results = scope.read_cells(search_cell).await.require_all()?;
    let robot_id = results[0].1.1.clone();
    let lists = results.into_iter().map(|(_, (summaries, _))| summaries);
    let decisions = DecisionSummary::merge_lists(lists, limit)
        .into_iter()
        .map(|mut summary| {
            let entry_count = summary.entries.len();
            if let Some(robot_id) = &robot_id {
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

/// Writes one cell after another. A failed read aborts the response, so a browser never saves part
/// of the log as the whole.
pub(super) async fn download_decisions(
    scope: Scope,
    Query(query): Query<DecisionQuery>,
) -> Result<impl IntoResponse, ApiError> {
    if query.limit.is_some() {
        return Err(ApiError::InvalidRequest("a download takes no limit".into()));
    }
    let filter = query.create_filter(&scope)?;
    let start_search = |client| Client::search_decisions(client, &filter, query.get_range(client));
    let searches = scope.fleet.ask_cells(start_search).await.require_all()?;
    let searches = Vec::from_iter(searches.into_iter().rev().map(|(_, search)| search));
    let rows = stream::try_unfold((searches, false), |(mut searches, has_header)| async move {
        let mut decisions = Vec::new();
        while let Some(search) = searches.last_mut().filter(|_| decisions.is_empty()) {
            decisions = search.read_matching_entries(CSV_BATCH_SIZE).await?;
            searches.pop_if(|_| decisions.is_empty());
        }
        let rows = encode_csv(&decisions, has_header);
        Ok::<_, ClientError>((!rows.is_empty()).then_some((rows, (searches, true))))
    });
    // Without a byte order mark, Excel does not read the file as UTF-8.
    let mark = stream::iter([Ok("\u{feff}".as_bytes().to_vec())]);
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8"),
        (CONTENT_DISPOSITION, "attachment; filename=qlease-audit.csv"),
    ];
    Ok((headers, Body::from_stream(mark.chain(rows))))
}

pub(super) async fn get_decision(
    state: SharedState,
    scope: Scope,
    Path(text): Path<String>,
) -> ApiResult<Value> {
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
    let client = scope
        .get_read_fleet(POLL_INTERVAL)
        .find_decision_cell(digest)
        .await?;
    let client = state.get_cell(client.get_cell_name()).get_read_client();
    let status = client.get_decision_status(digest).await?;
    let mut body = json!(status);
    if status.state == DecisionState::NotCommitted {
        body["message"] = client.describe_uncommitted_decision(digest).into();
    }
    Ok(Json(body))
}

impl DecisionQuery {
    /// Fails if a bound names no cell, although `scope` has several.
    fn create_filter(&self, scope: &Scope) -> Result<AuditFilter, ApiError> {
        let mut bounds = self.after.0.iter().chain(&self.before.0);
        if scope.cells.len() > 1 && bounds.any(|(cell, _)| cell.is_none()) {
            return Err(ApiError::InvalidRequest(
                "each cell has its own sequences; give after and before as CELL:SEQUENCE".into(),
            ));
        }
        Ok(AuditFilter {
            robot: self.robot.clone(),
            operator: self.operator.clone(),
            reason: self.reason.clone(),
            since: self.since.clone(),
            until: self.until.clone(),
        })
    }

    fn get_range(&self, client: &Client) -> RangeInclusive<u64> {
        let after = self.after.iter_sequences(client).max().unwrap_or(0);
        let before = self.before.iter_sequences(client).min().unwrap_or(u64::MAX);
        after.saturating_add(1)..=before.saturating_sub(1)
    }
}

impl SequenceBounds {
    fn iter_sequences(&self, client: &Client) -> impl Iterator<Item = u64> {
        (self.0.iter())
            .filter(|(cell, _)| cell.is_none() || cell.as_ref() == client.get_cell_name())
            .map(|(_, sequence)| *sequence)
    }
}

impl TryFrom<String> for SequenceBounds {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_bound = |part: &str| {
            let (cell, sequence) = match part.split_once(':') {
                Some((cell, sequence)) => (Some(cell.parse()?), sequence),
                None => (None, part),
            };
            Ok((
                cell,
                sequence.parse::<u64>().map_err(|error| error.to_string())?,
            ))
        };
        text.split(',')
            .map(parse_bound)
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

fn encode_csv(decisions: &[DecisionSummary], omits_header: bool) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_audit_csv(&mut bytes, decisions).expect("writing to memory does not fail");
    let header_size = (bytes.iter().position(|byte| *byte == b'\n')).map_or(0, |index| index + 1);
    bytes.split_off(if omits_header { header_size } else { 0 })
}
