//! Keeps other local users and other web sites from signing with the operator's key.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, HOST, ORIGIN, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use qlease_config::keys::check_private_access;
use qlease_config::{ConfigError, FileAccess, read_file, write_file};
use qlease_core::signing_key::generate_random_bytes;
use qlease_monitoring::has_bearer_token;

use crate::error::ApiError;

const TOKEN_SIZE: usize = 32;
const TOKEN_FILE_SIZE_MAX: u64 = 1024;
const CONTENT_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The secret that every API request presents.
#[derive(Clone)]
pub struct AccessToken(Arc<str>);

impl AccessToken {
    /// Generates a random token.
    pub fn generate() -> Self {
        Self::from_bytes(generate_random_bytes())
    }

    /// Reads the token in `path`, after writing a new one with mode 0600 if the file is absent.
    pub fn load_or_create(path: &Path) -> Result<Self, ConfigError> {
        if !path.exists() {
            write_file(path, Self::generate().0.as_bytes(), FileAccess::Private)?;
        }
        check_private_access(path)?;
        hex::FromHex::from_hex(read_file(path, TOKEN_FILE_SIZE_MAX)?.trim_ascii())
            .map(Self::from_bytes)
            .map_err(|_| {
                ConfigError::from_message(
                    path,
                    format!("expected a token of {} hexadecimal digits", 2 * TOKEN_SIZE),
                )
            })
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }

    fn from_bytes(bytes: [u8; TOKEN_SIZE]) -> Self {
        Self(hex::encode(bytes).into())
    }
}

impl fmt::Debug for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("AccessToken").finish_non_exhaustive()
    }
}

/// Refuses DNS rebinding and cross-origin requests. Any port is accepted,
/// so that an SSH tunnel works.
pub(crate) async fn require_local_origin(
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let headers = request.headers();
    let host = headers
        .get(HOST)
        .and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let host = host
        .filter(|host| matches!(host.host(), "127.0.0.1" | "localhost" | "[::1]"))
        .ok_or(ApiError::ForeignHost)?;
    if headers
        .get(ORIGIN)
        .is_some_and(|origin| *origin != format!("http://{host}"))
    {
        return Err(ApiError::ForeignOrigin);
    }
    Ok(next.run(request).await)
}

pub(crate) async fn add_security_headers(response: Response) -> Response {
    let security_headers = [
        (CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    (security_headers, response).into_response()
}

pub(crate) async fn require_token(
    State(token): State<AccessToken>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    // A token file may hold its hexadecimal digits in either case.
    let spellings = [token.0.to_string(), token.0.to_uppercase()];
    if !spellings
        .iter()
        .any(|text| has_bearer_token(request.headers(), text.as_bytes()))
    {
        return Err(ApiError::InvalidToken);
    }
    Ok(next.run(request).await)
}
