//! Copies TCP streams through a pair of [`Path`]s.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use super::path::Path;

/// Most bytes in flight per direction, as with Linux's default send buffer limit. A sender that is
/// further ahead of the receiver blocks.
const WINDOW_BYTES: usize = 4 << 20;

/// Most bytes that are delayed as one unit.
const CHUNK_BYTES: usize = 16 << 10;

/// Pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) async fn accept_connections(
    listener: TcpListener,
    target: SocketAddr,
    forward: Arc<Path>,
    reverse: Arc<Path>,
) {
    loop {
        let Ok((client, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        // An error closes both sockets, which is how the endpoints learn of it.
        tokio::spawn(relay_connection(
            client,
            target,
            Arc::clone(&forward),
            Arc::clone(&reverse),
        ));
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: SocketAddr,
    forward: Arc<Path>,
    reverse: Arc<Path>,
) -> io::Result<()> {
    // The TCP handshake takes a round trip and needs both directions.
    for path in [&forward, &reverse] {
        path.wait_for_delivery(path.schedule_arrival(Instant::now(), 0))
            .await;
    }
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    tokio::try_join!(
        relay_stream(client_reader, server_writer, &forward),
        relay_stream(server_reader, client_writer, &reverse)
    )?;
    Ok(())
}

/// Copies until end of stream. The end, and a reset, travel like data: as an empty chunk.
async fn relay_stream(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    path: &Path,
) -> io::Result<()> {
    let window = Semaphore::new(WINDOW_BYTES);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async {
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            let length = reader.read(&mut buffer).await.unwrap_or(0);
            if path.is_blocked() {
                path.blocked_bytes
                    .fetch_add(length as u64, Ordering::Relaxed);
            }
            let permit = window
                .acquire_many(length as u32)
                .await
                .map_err(io::Error::other)?;
            let chunk = (
                path.schedule_arrival(Instant::now(), length),
                buffer[..length].to_vec(),
                permit,
            );
            if sender.send(chunk).is_err() || length == 0 {
                return io::Result::Ok(());
            }
        }
    };
    let write_chunks = async {
        while let Some((arrival, bytes, _permit)) = receiver.recv().await {
            path.wait_for_delivery(arrival).await;
            if bytes.is_empty() {
                break;
            }
            writer.write_all(&bytes).await?;
            path.delivered_bytes
                .fetch_add(bytes.len() as u64, Ordering::Relaxed);
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(|_| ())
}
