//! The server side: accepts TCP connections and runs their handshakes concurrently.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{HANDSHAKE_TIMEOUT, configure_socket, create_socket};
use crate::{Connection, Identity, NetError, accept_sockets, tls};

/// Limit on concurrent handshakes, and the TCP backlog. It admits 600 gateways at once. Beyond it
/// the host with the most handshakes loses its oldest, so one host cannot lock the others out.
const HANDSHAKE_COUNT_MAX: usize = 1024;

/// A TLS server socket that serves every [`crate::Protocol`]. Dropping it stops listening.
#[derive(Debug)]
pub struct Listener {
    local_address: SocketAddr,
    connections: mpsc::Receiver<Connection>,
    _task: AbortOnDropHandle<()>,
}

impl Listener {
    /// Listens on `address` with `identity` as the server key, within the limits of [`accept_sockets`].
    pub async fn bind(address: SocketAddr, identity: &Identity) -> Result<Self, NetError> {
        let acceptor = TlsAcceptor::from(Arc::new(tls::create_server_config(identity)?));
        let socket = bind_socket(address).map_err(|cause| NetError::Bind { address, cause })?;
        let (sender, connections) = mpsc::channel(1);
        let local_address = socket.local_addr()?;
        let task = accept_sockets(socket, HANDSHAKE_COUNT_MAX, move |socket, peer_address| {
            let (acceptor, sender) = (acceptor.clone(), sender.clone());
            async move {
                match run_handshake(&acceptor, socket, peer_address).await {
                    Ok(connection) => drop(sender.send(connection).await),
                    Err(error) => tracing::debug!(%peer_address, %error, "connection refused"),
                }
            }
        });
        Ok(Self {
            local_address,
            connections,
            _task: AbortOnDropHandle::new(tokio::spawn(task)),
        })
    }

    /// The bound address, with the port that the operating system chose for port 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Waits for the next connection whose handshake succeeded. Cancel safe.
    pub async fn accept(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The accepting task ends only while the runtime shuts down.
            None => std::future::pending().await,
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(HANDSHAKE_COUNT_MAX as u32)
}

async fn run_handshake(
    acceptor: &TlsAcceptor,
    socket: TcpStream,
    peer_address: SocketAddr,
) -> Result<Connection, NetError> {
    configure_socket(&socket)?;
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket))
        .await
        .map_err(|_| NetError::HandshakeTimeout(HANDSHAKE_TIMEOUT))?
        .map_err(NetError::Handshake)?;
    Connection::new(stream.into(), peer_address)
}
