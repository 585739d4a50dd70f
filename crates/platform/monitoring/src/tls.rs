//! Serves the monitoring endpoints to other hosts, over TLS and only with a bearer token.

use std::io;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use qlease_config::{ConfigError, MonitoringTlsConfig, read_file};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use subtle::ConstantTimeEq;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::http::{REQUEST_HEADER_TIMEOUT, serve_connection};

/// The first byte of a TLS handshake, with which no HTTP method starts.
const TLS_HANDSHAKE_TYPE: u8 = 22;
const FILE_SIZE_MAX: u64 = 64 * 1024;
const TOKEN_SIZE_MIN: usize = 16;

/// The content of the files of a [`MonitoringTlsConfig`].
pub(crate) struct Credentials {
    acceptor: TlsAcceptor,
    token: Arc<[u8]>,
}

impl Credentials {
    pub(crate) fn load(config: &MonitoringTlsConfig) -> Result<Self, ConfigError> {
        let token = read_text_file(&config.token_file)?;
        let token = token.trim_ascii();
        if token.len() < TOKEN_SIZE_MIN || !token.iter().all(u8::is_ascii_graphic) {
            let message = format!("expected a token of at least {TOKEN_SIZE_MIN} ASCII characters");
            return Err(ConfigError::from_message(&config.token_file, message));
        }
        let chain = read_text_file(&config.certificate_file)?;
        let chain = CertificateDer::pem_slice_iter(&chain).collect::<Result<Vec<_>, _>>();
        let create_error = |path, error: &dyn std::fmt::Display| {
            ConfigError::from_message(path, format!("cannot use it for TLS: {error}"))
        };
        let chain = chain.map_err(|error| create_error(&config.certificate_file, &error))?;
        if chain.is_empty() {
            return Err(create_error(
                &config.certificate_file,
                &"expected a PEM certificate",
            ));
        }
        let key = PrivateKeyDer::from_pem_slice(&read_text_file(&config.key_file)?)
            .map_err(|error| create_error(&config.key_file, &error))?;
        let server_config = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .map_err(|error| create_error(&config.certificate_file, &error))?;
        Ok(Self {
            acceptor: Arc::new(server_config).into(),
            token: token.into(),
        })
    }
}

/// Fails if a server would not start with the files of `config`.
pub fn check_tls_files(config: &MonitoringTlsConfig) -> Result<(), ConfigError> {
    Credentials::load(config).map(drop)
}

/// Omits the byte order mark that some editors write.
fn read_text_file(path: &Path) -> Result<Vec<u8>, ConfigError> {
    let content = read_file(path, FILE_SIZE_MAX)?;
    Ok((content
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(&content))
    .to_vec())
}

/// Serves one connection. Plain HTTP is only for loopback, where supervisors and `doctor` ask. The
/// files are read for each connection, so a renewed certificate or token needs no restart.
pub(crate) async fn serve_guarded_connection(
    socket: TcpStream,
    router: Router,
    config: MonitoringTlsConfig,
) -> io::Result<()> {
    let mut first_byte = [0];
    timeout(REQUEST_HEADER_TIMEOUT, socket.peek(&mut first_byte)).await??;
    if first_byte != [TLS_HANDSHAKE_TYPE] {
        let is_local = socket.peer_addr()?.ip().to_canonical().is_loopback();
        let refusal = (StatusCode::FORBIDDEN, "use https with the bearer token\n");
        let router = if is_local {
            router
        } else {
            Router::new().fallback(refusal)
        };
        serve_connection(socket, router).await;
        return Ok(());
    }
    let credentials = tokio::task::spawn_blocking(move || Credentials::load(&config))
        .await?
        .inspect_err(|error| tracing::warn!(%error, "cannot serve monitoring over TLS"))
        .map_err(io::Error::other)?;
    let stream = timeout(REQUEST_HEADER_TIMEOUT, credentials.acceptor.accept(socket)).await??;
    let token_check = from_fn_with_state(credentials.token, require_token);
    serve_connection(stream, router.layer(token_check)).await;
    Ok(())
}

/// Returns whether the `Authorization` header presents `token`.
pub fn has_bearer_token(headers: &HeaderMap, token: &[u8]) -> bool {
    let value = headers.get(AUTHORIZATION).map(|value| value.as_bytes());
    let parts = value.and_then(|value| value.split_at_checked("bearer ".len()));
    parts.is_some_and(|(scheme, presented)| {
        scheme.eq_ignore_ascii_case(b"bearer ") && presented.ct_eq(token).into()
    })
}

async fn require_token(State(token): State<Arc<[u8]>>, request: Request, next: Next) -> Response {
    if !has_bearer_token(request.headers(), &token) {
        return (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")]).into_response();
    }
    next.run(request).await
}
