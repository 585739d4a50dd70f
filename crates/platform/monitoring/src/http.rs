//! An HTTP/1.1 server whose clients cannot exhaust its memory or file descriptors.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use qlease_net::accept_sockets;
use tokio::net::TcpListener;

/// The time in which a new or idle connection must deliver the header of its next request.
const REQUEST_HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves `router` until the future is dropped. Beyond `connection_count_max` connections, the host
/// with the most loses its oldest.
pub async fn serve_http(listener: TcpListener, router: Router, connection_count_max: usize) {
    accept_sockets(listener, connection_count_max, |socket, peer_address| {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_HEADER_TIMEOUT)
            .serve_connection(
                TokioIo::new(socket),
                TowerToHyperService::new(router.clone()),
            );
        async move {
            if let Err(error) = connection.await {
                tracing::debug!(%peer_address, %error, "closed an HTTP connection");
            }
        }
    })
    .await
}
