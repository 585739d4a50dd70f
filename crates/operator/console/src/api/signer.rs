//! The key and person that sign a request's decisions.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Json};
use qlease_client::{Client, InCell};
use qlease_config::CellName;
use qlease_core::Digest;
use qlease_registry::Person;
use serde::Serialize;

use super::{ApiResult, Scope, SharedState};
use crate::error::ApiError;

const EXPECTED_SIGNER_HEADER: &str = "x-expected-signer";

#[derive(Clone, Serialize)]
pub(super) struct Signer {
    /// Changes with the key or the person.
    id: Digest,
    pub(super) person: Option<Person>,
}

#[derive(Serialize)]
pub(super) struct OperatorIdentity {
    /// That of the first cell that answers.
    #[serde(flatten)]
    entry: OperatorEntry,
    fingerprint: Digest,
    person: Option<Person>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    cells: Vec<InCell<OperatorEntry>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_cells: Vec<CellName>,
}

#[derive(Clone, Serialize)]
struct OperatorEntry {
    name: String,
    role: String,
    limits: Option<String>,
}

/// Adds the [`Signer`] to a request, and refuses a write from a page that shows another signer.
pub(super) async fn identify_signer(
    state: SharedState,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let person = request.extensions().get::<Person>().cloned();
    let fingerprint = state.cells[0].client.compute_key_fingerprint();
    let id = Digest::compute("qlease/console-signer", &(fingerprint, &person));
    let expected_id = request.headers().get(EXPECTED_SIGNER_HEADER);
    if !request.method().is_safe()
        && expected_id.is_some_and(|expected| *expected != id.to_string())
    {
        return Err(ApiError::SignerChanged);
    }
    request.extensions_mut().insert(Signer { id, person });
    Ok(next.run(request).await)
}

pub(super) async fn get_operator(
    scope: Scope,
    Extension(signer): Extension<Signer>,
) -> ApiResult<OperatorIdentity> {
    let fingerprint = scope.cells[0].client.compute_key_fingerprint();
    let read_entry = |client: Client| async move {
        let (mut configuration, sites) =
            tokio::try_join!(client.get_configuration(), client.get_full_site_directory())?;
        Ok(
            (configuration.operators.remove(&fingerprint)).map(|operator| OperatorEntry {
                role: sites.describe_role(&operator.role),
                limits: sites.describe_limits(&operator.limits),
                name: operator.name,
            }),
        )
    };
    let results = scope.read_cells(read_entry).await;
    let failed_cells = results.failures.iter().map(|failure| failure.cell.clone());
    let unchecked_cells = failed_cells.flatten().collect();
    let entries = results.into_partial()?.0.into_iter();
    let mut cells =
        Vec::from_iter(entries.filter_map(|(client, entry)| Some(client.label_value(entry?))));
    let entry = (cells.first().map(|cell| cell.value.clone()))
        .ok_or_else(|| ApiError::NotFound(format!("operator with key {fingerprint}")))?;
    cells.retain(|entry| entry.cell.is_some());
    Ok(Json(OperatorIdentity {
        entry,
        fingerprint,
        person: signer.person,
        cells,
        unchecked_cells,
    }))
}
