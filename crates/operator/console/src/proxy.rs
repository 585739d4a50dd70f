//! Access to a shared console. The proxy holds the token, and names the person whom it signed in.

use std::str::FromStr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::ORIGIN;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::Response;
use qlease_registry::Person;

use crate::ConsoleError;
use crate::error::ApiError;

const PERSON_HEADER: &str = "x-forwarded-email";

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

/// Adds the [`Person`] to a request whose token has been checked.
///
/// The proxy adds the token to whatever request has its session cookie, including one that another
/// site caused. So a write must name the console's origin, and other sites may only link to a page.
pub(crate) async fn require_person(
    State(expected_origin): State<PublicOrigin>,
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
        return Err(ApiError::ForeignOrigin);
    }
    let [value] = Vec::from_iter(headers.get_all(PERSON_HEADER))[..] else {
        return Err(ApiError::MissingPerson);
    };
    let person = str::from_utf8(value.as_bytes())
        .ok()
        .and_then(|text| text.parse::<Person>().ok());
    request
        .extensions_mut()
        .insert(person.ok_or(ApiError::MissingPerson)?);
    Ok(next.run(request).await)
}
