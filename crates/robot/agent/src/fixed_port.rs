//! Lets `doctor` and `join` send from the fixed port of `listen_address`, whether or not an agent holds it.

use std::convert::Infallible;
use std::io;
use std::path::Path;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::sync::mpsc;

use crate::AgentConfig;
use crate::gateways::open_socket;
use crate::protocol::{Request, Response};
use crate::request_socket::{OutgoingDatagram, RequestSocket, SocketRelay};

/// Returns the result of `send_requests`, or `None` if `config` has no fixed port or it is unavailable.
pub(crate) async fn run_on_fixed_port<F: Future>(
    config: &AgentConfig,
    send_requests: impl FnOnce(SocketRelay) -> F,
) -> Option<F::Output> {
    if config.listen_address.port() == 0 {
        return None;
    }
    let (relay, outgoing) = SocketRelay::new();
    let forwarding = async {
        match open_socket(config.listen_address).await {
            Ok(socket) => forward_to_socket(RequestSocket::Bound(socket), &relay, outgoing).await,
            Err(_) => forward_to_agent(&config.socket_path, &relay, outgoing).await,
        }
    };
    tokio::select! {
        result = send_requests(relay.clone()) => Some(result),
        _ = forwarding => None,
    }
}

async fn forward_to_socket(
    mut socket: RequestSocket,
    relay: &SocketRelay,
    mut outgoing: mpsc::Receiver<OutgoingDatagram>,
) -> io::Result<Infallible> {
    loop {
        tokio::select! {
            Some((payload, address)) = outgoing.recv() => socket.send_datagram(&payload, address),
            datagram = socket.receive_datagram() => relay.publish_datagram(&datagram?),
        }
    }
}

/// A request that the agent refuses counts as a lost datagram.
async fn forward_to_agent(
    socket_path: &Path,
    relay: &SocketRelay,
    mut outgoing: mpsc::Receiver<OutgoingDatagram>,
) -> io::Result<Infallible> {
    let (reader, mut writer) = UnixStream::connect(socket_path).await?.into_split();
    let mut lines = BufReader::new(reader).lines();
    loop {
        tokio::select! {
            Some((payload, address)) = outgoing.recv() => {
                let line = serde_json::to_string(&Request::RelayDatagram { address, payload })? + "\n";
                writer.write_all(line.as_bytes()).await?;
            }
            line = lines.next_line() => {
                let line = line?.ok_or(io::ErrorKind::UnexpectedEof)?;
                if let Ok(Response::Datagram { payload }) = serde_json::from_str(&line) {
                    relay.publish_datagram(&payload);
                }
            }
        }
    }
}
