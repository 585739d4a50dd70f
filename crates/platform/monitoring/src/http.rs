//! An HTTP/1.1 server whose clients cannot exhaust its memory or file descriptors.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use qlease_net::accept_sockets;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;

/// The time in which a connection must deliver the header of its request.
pub(crate) const REQUEST_HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves `router` until the future is dropped. Beyond `connection_count_max` connections, the host
/// with the most loses its oldest.
pub async fn serve_http(listener: TcpListener, router: Router, connection_count_max: usize) {
    accept_sockets(listener, connection_count_max, |socket, _| {
        serve_connection(socket, router.clone())
    })
    .await
}

/// Serves one request. Its response announces that it ends the connection. Closing an idle connection
/// later would race with the client's next request, and most clients do not repeat a POST request.
pub(crate) async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let connection = http1::Builder::new()
        .keep_alive(false)
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "closed an HTTP connection");
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn response_announces_the_end_of_its_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_http(listener, Router::new(), 8));
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket
            .write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            .await
            .unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.contains("connection: close"), "{response}");
    }
}
