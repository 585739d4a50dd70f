//! Start-up errors, and API errors with their status and stable code.

use axum::Json;
use axum::extract::path::ErrorKind;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use qlease_client::archive::ArchiveError;
use qlease_client::join::JoinError;
use qlease_client::{ClientError, InputError, add_cell_prefix};
use qlease_config::{CellName, ConfigError};

const QUERY_ERROR_PREFIX: &str = "Failed to deserialize query string: ";
/// The phrases of the client's errors that name an option of the command line.
const OPTION_REPLACEMENTS: [(&str, &str); 3] = [
    ("choose it with --cell", "choose one"),
    ("choose one with --cell", "choose one cell"),
    (
        "name the robots' cell with --cell to enrol them regardless",
        "skip the unreachable cells to enrol them regardless",
    ),
];

/// Why the console could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ConsoleError {
    #[error("cannot listen on {address}: {cause}")]
    Bind {
        address: crate::LocalAddress,
        cause: std::io::Error,
    },
    #[error("public URL is {0:?}, expected https://HOST or https://HOST:PORT without a path")]
    InvalidPublicUrl(String),
    #[error("{}", add_cell_prefix(.0.as_ref(), "a shared console needs the key of a responder or viewer, but this key can add trust"))]
    PrivilegedKey(Option<CellName>),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ApiError {
    #[error("Host header does not name the loopback interface")]
    ForeignHost,
    #[error("Origin header differs from the console's origin")]
    ForeignOrigin,
    #[error("bearer token is missing or wrong; open the URL that `qlease console` printed")]
    InvalidToken,
    #[error(
        "expected a current session, or one X-Forwarded-Email header from the proxy with a name without white space"
    )]
    MissingPerson,
    #[error(
        "nothing was signed, because the signed-in person or the key has changed; check the name in the header and try again"
    )]
    SignerChanged,
    #[error("this preview was replaced by an edited one, and can no longer be signed or edited")]
    ReplacedPreview,
    #[error("this preview was signed before the edit, so the edit has no effect")]
    SignedPreview,
    #[error(
        "{0}; the ID is not of this cluster's log, so follow it with after=0 and no Last-Event-ID"
    )]
    UnknownEvent(String),
    #[error("a shared console only revokes robots and removes their zones")]
    SharedAddition,
    #[error("{0} does not exist")]
    NotFound(String),
    #[error("this route does not accept the request's method; see the Allow header")]
    MethodNotAllowed,
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{0} operations are in progress or less than a minute old; retry later")]
    TooManyOperations(usize),
    #[error("the sites are unknown, because no read from a quorum of replicas has finished yet")]
    UnknownSites,
    #[error("token {id} may still be created, without a file; if it appears, revoke it; {cause}")]
    UnknownTokenOutcome { id: String, cause: JoinError },
    #[error("{}", .0.body_text())]
    Body(#[from] JsonRejection),
    #[error("the address is invalid: {}", describe_path_error(.0))]
    Path(#[from] PathRejection),
    #[error("the address has an invalid parameter: {}", .0.body_text().trim_start_matches(QUERY_ERROR_PREFIX))]
    Query(#[from] QueryRejection),
    #[error(transparent)]
    Archive(ArchiveError),
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl From<ArchiveError> for ApiError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Client(error) => Self::Client(error),
            error => Self::Archive(error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        if let Self::Client(ClientError::Input(InputError::AmbiguousList(list))) = &self {
            let message = list
                .to_string()
                .replace("as --column:", "as selector.column:");
            let body =
                serde_json::json!({ "code": "ambiguous_ids", "message": message, "list": list });
            return (StatusCode::BAD_REQUEST, Json(body)).into_response();
        }
        let (status, code) = match &self {
            Self::ForeignHost | Self::ForeignOrigin => (StatusCode::FORBIDDEN, "forbidden_origin"),
            Self::InvalidToken => (StatusCode::UNAUTHORIZED, "invalid_token"),
            Self::MissingPerson => (StatusCode::UNAUTHORIZED, "missing_person"),
            Self::SignerChanged => (StatusCode::PRECONDITION_FAILED, "signer_changed"),
            Self::ReplacedPreview | Self::SignedPreview => (StatusCode::GONE, "outdated_preview"),
            Self::Client(error)
                if matches!(
                    error.get_cause(),
                    ClientError::DecisionPruned { .. } | ClientError::LogPruned(_)
                ) =>
            {
                (StatusCode::GONE, "pruned")
            }
            Self::Archive(ArchiveError::Io(_)) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::UnknownEvent(_)
            | Self::Client(ClientError::Input(InputError::ForeignCursor(_))) => {
                (StatusCode::GONE, "unknown_event")
            }
            Self::NotFound(_) => (StatusCode::NOT_FOUND, "not_found"),
            Self::MethodNotAllowed => (StatusCode::METHOD_NOT_ALLOWED, "invalid_request"),
            Self::TooManyOperations(_) => (StatusCode::TOO_MANY_REQUESTS, "too_many_operations"),
            Self::Body(rejection) => (rejection.status(), "invalid_request"),
            Self::InvalidRequest(_)
            | Self::Archive(_)
            | Self::Path(_)
            | Self::Query(_)
            | Self::Input(_)
            | Self::Client(ClientError::Input(_) | ClientError::InvalidDecision(_)) => {
                (StatusCode::BAD_REQUEST, "invalid_request")
            }
            Self::SharedAddition => (StatusCode::FORBIDDEN, "rejected"),
            Self::Client(error) if matches!(error.get_cause(), ClientError::Rejected(_)) => {
                (StatusCode::FORBIDDEN, "rejected")
            }
            Self::UnknownSites | Self::UnknownTokenOutcome { .. } | Self::Client(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
        };
        let message = (OPTION_REPLACEMENTS.iter())
            .filter(|_| matches!(self, Self::Input(_) | Self::Client(_)))
            .fold(self.to_string(), |text, (option, replacement)| {
                text.replace(option, replacement)
            });
        (
            status,
            Json(serde_json::json!({ "code": code, "message": message })),
        )
            .into_response()
    }
}

fn describe_path_error(rejection: &PathRejection) -> String {
    if let PathRejection::FailedToDeserializePathParams(error) = rejection
        && let ErrorKind::DeserializeError { message, .. } | ErrorKind::Message(message) =
            error.kind()
    {
        return message.clone();
    }
    rejection.body_text()
}
