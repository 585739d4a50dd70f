//! Access to a shared console. The proxy holds the token. It names the person whom it signed in, or
//! leaves that to the session cookie.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::{ORIGIN, SET_COOKIE};
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use futures::StreamExt;

use crate::error::ApiError;
use crate::sessions::{PERSON_HEADER, SessionTable, read_person};
use crate::{ConsoleError, LocalAddress};

/// How long the body of a refused request is read.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

const SIGN_IN_PATH: &str = "/oauth2/start";

/// The programs in front of a shared console.
#[derive(Clone, Debug)]
pub struct ProxyOptions {
    /// Where browsers reach the proxy.
    pub origin: PublicOrigin,
    /// Where the console reaches oauth2-proxy.
    pub sign_in_address: LocalAddress,
}

/// The origin at which browsers reach the proxy, in the form of an `Origin` header.
#[derive(Clone, Debug)]
pub struct PublicOrigin(Arc<str>);

impl FromStr for PublicOrigin {
    type Err = ConsoleError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = text.to_ascii_lowercase();
        let origin = url.trim_end_matches('/').trim_end_matches(":443");
        let host = origin.strip_prefix("https://");
        if !host.is_some_and(|host| !host.contains('@') && host.parse::<Authority>().is_ok()) {
            return Err(ConsoleError::InvalidPublicUrl(text.into()));
        }
        Ok(Self(origin.into()))
    }
}

/// Adds the [`Person`](qlease_registry::Person) to a request whose token has been checked.
///
/// The proxy adds the token to whatever request has its session cookie, including one that another
/// site caused. So a write must name the console's origin, and other sites may only link to a page.
pub(crate) async fn require_person(
    State((expected_origin, sessions)): State<(PublicOrigin, Arc<SessionTable>)>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let headers = request.headers();
    let is_origin_valid = headers
        .get(ORIGIN)
        .map_or(request.method().is_safe(), |origin| {
            *origin == *expected_origin.0
        });
    let is_cross_origin = headers
        .get("sec-fetch-site")
        .is_some_and(|site| site != "same-origin" && site != "none");
    if !is_origin_valid || is_cross_origin && request.uri().path() != "/" {
        return Err(refuse_request(request, ApiError::ForeignOrigin).await);
    }
    let (person, new_cookies) = if headers.contains_key(PERSON_HEADER) {
        (
            Some(read_person(headers).ok_or(ApiError::MissingPerson)?),
            Vec::new(),
        )
    } else {
        sessions.find_person(headers).await
    };
    let mut response = match person {
        Some(person) => {
            request.extensions_mut().insert(person);
            next.run(request).await
        }
        None if request.uri().path() == "/" => {
            let redirect = Redirect::to(SIGN_IN_PATH);
            (axum::http::StatusCode::FOUND, redirect).into_response()
        }
        None => refuse_request(request, ApiError::MissingPerson)
            .await
            .into_response(),
    };
    let cookie_headers = new_cookies.into_iter().map(|value| (SET_COOKIE, value));
    response.headers_mut().extend(cookie_headers);
    Ok(response)
}

/// Reads the body first. A proxy that cannot finish sending it reports status 502 instead of `error`.
async fn refuse_request(request: Request, error: ApiError) -> ApiError {
    let chunks = request.into_body().into_data_stream();
    let end = chunks.any(async |chunk| chunk.is_err());
    tokio::time::timeout(DRAIN_TIMEOUT, end).await.ok();
    error
}
