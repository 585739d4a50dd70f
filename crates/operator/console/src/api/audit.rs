//! The stream for log collectors, and the archive and the pruning of one cell's audit log.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use futures::{StreamExt, TryStreamExt, stream};
use qlease_client::archive::{ArchiveError, ExportOptions};
use qlease_client::audit_feed::FeedStart;
use qlease_client::{AuditFilter, Client, ClientError, Proposal};
use qlease_registry::{Command, ConfigurationChange, DecisionDigest, Outcome, Rejection, Role};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio_util::io::ReaderStream;

use super::events::SHARED_STREAM_DURATION;
use super::signer::Signer;
use super::{ApiResult, Query, Scope, SharedState};
use crate::error::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StreamQuery {
    after: Option<String>,
    robot: Option<String>,
    operator: Option<String>,
    reason: Option<String>,
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PruningQuery {
    #[serde(default)]
    reason: String,
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
}

#[derive(Default, Serialize)]
pub(super) struct Pruning {
    /// The decisions that it drops, which are none if the archive's are already pruned.
    decision_count: u64,
    unsigned_decision_count: u64,
    digest: Option<DecisionDigest>,
    /// The hexadecimal content of the proposal file, if further administrators must approve.
    proposal_file: Option<String>,
}

pub(super) async fn stream_events(
    scope: Scope,
    Extension(signer): Extension<Signer>,
    Query(query): Query<StreamQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let start = match query.after.as_deref() {
        None => FeedStart::Newest(0),
        Some("0") => FeedStart::Sequence(1),
        Some(cursor) => FeedStart::Cursor(cursor.parse()?),
    };
    let filter = AuditFilter {
        robot: query.robot,
        operator: query.operator,
        reason: query.reason,
        ..AuditFilter::default()
    };
    let lines = (scope.fleet.follow_audit_events(&start, &filter).await?).map_ok(|events| {
        let encode_line =
            |event| serde_json::to_string(event).expect("an event has a JSON form") + "\n";
        String::from_iter(events.iter().map(encode_line))
    });
    let duration = (signer.person).map_or(Duration::MAX, |_| SHARED_STREAM_DURATION);
    // An empty first chunk sends the headers before the first event.
    let lines =
        (stream::iter([Ok(String::new())]).chain(lines)).take_until(tokio::time::sleep(duration));
    let headers = [
        (CONTENT_TYPE.as_str(), "application/x-ndjson"),
        ("x-accel-buffering", "no"),
    ];
    Ok((headers, Body::from_stream(lines)))
}

/// Responds only once the whole archive is verified, in a temporary file.
pub(super) async fn download_archive(
    state: SharedState,
    scope: Scope,
) -> Result<impl IntoResponse, ApiError> {
    state.check_addition()?;
    let client = require_administrator(&scope).await?;
    let file = run_on_own_thread(async move || {
        let directory = tempfile::tempdir()?;
        let options = ExportOptions {
            output_file: directory.path().join("archive"),
            previous_files: Vec::new(),
            keeps_signatures: true,
        };
        client.export_archive(&options, |_, _| ()).await?;
        Ok(std::fs::File::open(options.output_file)?)
    });
    let stream = ReaderStream::with_capacity(tokio::fs::File::from_std(file.await?), 1 << 20);
    let headers = [
        (CONTENT_TYPE, "application/octet-stream"),
        (CONTENT_DISPOSITION, "attachment; filename=qlease.archive"),
    ];
    Ok((headers, Body::from_stream(stream)))
}

/// The `body` is the archive, so that the caller shows that it has stored all of it.
pub(super) async fn prune_log(
    state: SharedState,
    scope: Scope,
    Query(query): Query<PruningQuery>,
    body: Body,
) -> ApiResult<Pruning> {
    state.check_addition()?;
    let client = require_administrator(&scope).await?;
    let (file, verifier) = (
        store_body(body).await.map_err(ArchiveError::Io)?,
        client.clone(),
    );
    let plan = run_on_own_thread(async move || {
        (verifier.plan_pruning(&[file.to_path_buf()]).await).map_err(|error| error.cause)
    });
    let Some(plan) = plan.await? else {
        return Ok(Json(Pruning::default()));
    };
    let configuration = client.get_configuration().await?;
    let command = Command::Configure {
        expected_version: configuration.version,
        change: ConfigurationChange::PruneLog(plan.end),
    };
    let signed = client.sign_decision(command, &query.reason);
    signed.validate().map_err(ClientError::from)?;
    let mut pruning = Pruning {
        decision_count: plan.decision_count,
        unsigned_decision_count: plan.unsigned_decision_count,
        digest: Some(signed.compute_digest()),
        proposal_file: None,
    };
    if configuration.approval_threshold > 1 {
        pruning.proposal_file = Some(hex::encode(Proposal::new(vec![signed]).encode()));
    } else if let [Outcome::Rejected(error)] =
        client.submit_decision(&signed).await?.record.outcomes[..]
    {
        return Err(ApiError::InvalidRequest(error.to_string()));
    }
    Ok(Json(pruning))
}

/// An archive can fill the console's disk, so no other role moves one through it.
async fn require_administrator(scope: &Scope) -> Result<Client, ApiError> {
    let client = scope.fleet.get_only_cell()?;
    let operators = client.get_configuration().await?.operators;
    match operators.get(&client.compute_key_fingerprint()) {
        Some(operator) if operator.role == Role::Administrator => Ok(client.clone()),
        operator => {
            let name = operator.map(|operator| operator.name.clone());
            Err(ClientError::Rejected(Rejection::NotPermitted(name.unwrap_or_default())).into())
        }
    }
}

async fn store_body(body: Body) -> std::io::Result<tempfile::TempPath> {
    let (file, path) = tempfile::NamedTempFile::new()?.into_parts();
    let (mut file, mut chunks) = (tokio::fs::File::from_std(file), body.into_data_stream());
    while let Some(chunk) = chunks.next().await {
        let chunk: Bytes = chunk.map_err(std::io::Error::other)?;
        file.write_all(&chunk).await?;
    }
    file.flush().await?;
    Ok(path)
}

/// Archives are read and written with blocking calls.
async fn run_on_own_thread<T: Send + 'static>(
    run_task: impl AsyncFnOnce() -> Result<T, ArchiveError> + Send + 'static,
) -> Result<T, ArchiveError> {
    let runtime = tokio::runtime::Handle::current();
    let task = tokio::task::spawn_blocking(move || runtime.block_on(run_task()));
    task.await.expect("the task does not panic")
}
