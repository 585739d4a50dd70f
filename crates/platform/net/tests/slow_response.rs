//! Calls whose response arrives through a slow proxy.

use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::{SignatureSuite, SigningKey};
use qlease_net::{
    CallTimeout, Endpoint, Identity, Listener, Protocol, ServerKey, call_all_addresses,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// The proxy needs at least 1.2 s for it.
const RESPONSE_SIZE: usize = 120 * CHUNK_SIZE;
const CHUNK_SIZE: usize = 1024;
const CHUNK_INTERVAL: Duration = Duration::from_millis(10);
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
const LONG_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the size of the response, of which the proxy forwards at most `chunk_count` chunks.
async fn call_through_proxy(
    idle: Duration,
    total: Duration,
    chunk_count: usize,
) -> Result<usize, String> {
    let local_address = SocketAddr::from(([127, 0, 0, 1], 0));
    let identity = Identity::new(&SigningKey::from_seed(SignatureSuite::MlDsa44, [1; 32])).unwrap();
    let mut listener = Listener::bind(local_address, &identity).await.unwrap();
    let server_address = listener.get_local_address();
    let proxy = TcpListener::bind(local_address).await.unwrap();
    let endpoint = Endpoint {
        address: proxy.local_addr().unwrap().to_string(),
        protocol: Protocol::Status,
        server_key: ServerKey::Unverified,
        identity: None,
    };
    tokio::spawn(async move {
        let (mut reader, mut writer) = listener.accept().await.split(1);
        reader.read_frame().await?;
        writer.write_frame(&vec![0; RESPONSE_SIZE]).await?;
        reader.read_frame().await
    });
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = proxy.accept().await?.0.into_split();
        let (mut server_reader, mut server_writer) =
            TcpStream::connect(server_address).await?.into_split();
        let upstream =
            tokio::spawn(
                async move { tokio::io::copy(&mut client_reader, &mut server_writer).await },
            );
        let mut chunk = [0; CHUNK_SIZE];
        for _ in 0..chunk_count {
            let size = server_reader.read(&mut chunk).await?;
            client_writer.write_all(&chunk[..size]).await?;
            tokio::time::sleep(CHUNK_INTERVAL).await;
        }
        upstream.await?
    });
    let mut results =
        call_all_addresses(&endpoint, &[0], RESPONSE_SIZE, CallTimeout { idle, total }).await;
    results.remove(0).map(|response| response.len())
}

#[tokio::test]
async fn advancing_response_outlasts_the_idle_timeout() {
    let mut result = Ok(0);
    // A stall of the machine can end one attempt. A fixed timeout ends all.
    for _ in 0..20 {
        result = call_through_proxy(SHORT_TIMEOUT, LONG_TIMEOUT, usize::MAX).await;
        if result.is_ok() {
            break;
        }
    }
    assert_eq!(result, Ok(RESPONSE_SIZE));
}

#[tokio::test]
async fn interrupted_response_ends_at_the_idle_timeout() {
    let result = call_through_proxy(SHORT_TIMEOUT, LONG_TIMEOUT, 60).await;
    assert_eq!(result, Err("no response within 1s".into()));
}

#[tokio::test]
async fn advancing_response_ends_at_the_total_timeout() {
    let result = call_through_proxy(SHORT_TIMEOUT, SHORT_TIMEOUT, usize::MAX).await;
    assert_eq!(result, Err("no response within 1s".into()));
}
