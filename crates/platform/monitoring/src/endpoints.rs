//! The `/metrics`, `/livez` and `/readyz` endpoints.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use qlease_config::MonitoringTlsConfig;
use qlease_net::accept_sockets;
use tokio::net::TcpListener;

use crate::serve_http;
use crate::tls::{Credentials, serve_guarded_connection};

/// Each scraper and health probe needs one connection.
const CONNECTION_COUNT_MAX: usize = 64;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves `registry` and the health endpoints on the current Tokio runtime, and returns the bound
/// address. `/readyz` answers 503 with the error of `check_readiness`.
pub async fn spawn_monitoring_server(
    address: SocketAddr,
    tls: Option<MonitoringTlsConfig>,
    registry: Registry,
    check_readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static,
) -> io::Result<SocketAddr> {
    let (registry, check_readiness) = (Arc::new(registry), Arc::new(check_readiness));
    let get_metrics = move || async move {
        let mut body = String::new();
        let result = encode(&mut body, &registry).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR);
        result.map(|()| ([(CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], body))
    };
    let get_readiness = move || async move {
        check_readiness()
            .map(|()| "ready\n")
            .map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"))
    };
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/livez", get("live\n"))
        .route("/readyz", get(get_readiness));
    let listener = TcpListener::bind(address).await.map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("cannot bind monitoring_address {address}: {error}"),
        )
    })?;
    let bound_address = listener.local_addr()?;
    let Some(tls) = tls else {
        tokio::spawn(serve_http(listener, router, CONNECTION_COUNT_MAX));
        return Ok(bound_address);
    };
    Credentials::load(&tls).map_err(io::Error::other)?;
    tokio::spawn(accept_sockets(
        listener,
        CONNECTION_COUNT_MAX,
        move |socket, peer_address| {
            let connection = serve_guarded_connection(socket, router.clone(), tls.clone());
            async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%peer_address, %error, "closed a monitoring connection");
                }
            }
        },
    ));
    Ok(bound_address)
}
