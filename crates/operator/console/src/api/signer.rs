//! The key and person that sign a request's decisions.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Json};
use qlease_core::Digest;
use qlease_registry::Person;
use serde::Serialize;

use super::{ApiResult, SharedState};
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
    name: String,
    role: String,
    fingerprint: Digest,
    person: Option<Person>,
}

/// Adds the [`Signer`] to a request, and refuses a write from a page that shows another signer.
pub(super) async fn identify_signer(
    state: SharedState,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let person = request.extensions().get::<Person>().cloned();
    let fingerprint = state.client.compute_key_fingerprint();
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
    state: SharedState,
    Extension(signer): Extension<Signer>,
) -> ApiResult<OperatorIdentity> {
    let (configuration, sites) = tokio::try_join!(
        state.client.get_configuration(),
        state.client.get_full_site_directory()
    )?;
    let fingerprint = state.client.compute_key_fingerprint();
    let operator = configuration
        .operators
        .get(&fingerprint)
        .ok_or_else(|| ApiError::NotFound(format!("operator with key {fingerprint}")))?;
    Ok(Json(OperatorIdentity {
        name: operator.name.clone(),
        role: sites.describe_role(&operator.role),
        fingerprint,
        person: signer.person,
    }))
}
