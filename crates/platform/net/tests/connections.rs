//! Connections, queues and links over loopback TCP.

use std::net::SocketAddr;

use bytes::Bytes;
use qlease_core::{SignatureSuite, SigningKey};
use qlease_net::{
    Endpoint, Identity, Link, LinkConfig, LinkEvent, Listener, NetError, Protocol, SendError,
    ServerKey, connect,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;

const SERVER_SEED: u8 = 1;
const CLIENT_SEED: u8 = 2;
const FRAME_SIZE_MAX: usize = 4 << 20;

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(SignatureSuite::MlDsa44, [seed; 32])
}

async fn start_server() -> (Listener, Endpoint) {
    let key = create_key(SERVER_SEED);
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let listener = Listener::bind(address, &Identity::new(&key).unwrap())
        .await
        .unwrap();
    let endpoint = Endpoint {
        address: listener.get_local_address().to_string(),
        protocol: Protocol::Feed,
        server_key: ServerKey::Pinned(key.get_public_key().clone()),
        identity: None,
    };
    (listener, endpoint)
}

#[tokio::test]
async fn server_learns_protocol_and_optional_client_key() {
    let (mut listener, mut endpoint) = start_server().await;
    let _anonymous = connect(&endpoint).await.unwrap();
    let accepted = listener.accept().await;
    assert_eq!(accepted.get_protocol(), Protocol::Feed);
    assert_eq!(accepted.get_peer_key(), None);

    let client_key = create_key(CLIENT_SEED);
    endpoint.identity = Some(Identity::new(&client_key).unwrap());
    endpoint.protocol = Protocol::Replica;
    let _authenticated = connect(&endpoint).await.unwrap();
    let accepted = listener.accept().await;
    assert_eq!(accepted.get_protocol(), Protocol::Replica);
    assert_eq!(accepted.get_peer_key(), Some(client_key.get_public_key()));
}

#[tokio::test]
async fn client_refuses_unexpected_server_key() {
    let (_listener, mut endpoint) = start_server().await;
    endpoint.server_key = ServerKey::Pinned(create_key(CLIENT_SEED).get_public_key().clone());
    assert!(matches!(
        connect(&endpoint).await,
        Err(NetError::UnexpectedServerKey { .. })
    ));
}

#[tokio::test]
async fn queue_delivers_frames_of_any_size_in_order() {
    let (mut listener, endpoint) = start_server().await;
    let (_reader, writer) = connect(&endpoint).await.unwrap().split(0);
    let (mut reader, _writer) = listener.accept().await.split(FRAME_SIZE_MAX);
    let frames = [0, 1, 16_380, FRAME_SIZE_MAX, 7]
        .map(|length| (0..length).map(|index| index as u8).collect::<Bytes>());
    let sender = writer.spawn_queue(64 << 10);
    for frame in &frames {
        sender.try_send(frame.clone()).unwrap();
    }
    drop(sender);
    for frame in &frames {
        assert_eq!(reader.read_frame().await.unwrap(), frame);
    }
    assert!(matches!(reader.read_frame().await, Err(NetError::Closed)));
}

#[tokio::test]
async fn reader_refuses_oversized_frame() {
    let (mut listener, endpoint) = start_server().await;
    let (_reader, mut writer) = connect(&endpoint).await.unwrap().split(0);
    let (mut reader, _writer) = listener.accept().await.split(10);
    writer.write_frame(&[0; 11]).await.unwrap();
    assert!(matches!(
        reader.read_frame().await,
        Err(NetError::FrameTooLarge {
            length: 11,
            limit: 10
        })
    ));
}

#[tokio::test]
async fn queue_overflow_closes_connection() {
    let (_listener, endpoint) = start_server().await;
    let (mut reader, writer) = connect(&endpoint).await.unwrap().split(0);
    let sender = writer.spawn_queue(4096);
    let frame = Bytes::from(vec![0; 1000]);
    let first_error = (0..5).find_map(|_| sender.try_send(frame.clone()).err());
    assert_eq!(first_error, Some(SendError::QueueFull));
    assert_eq!(sender.try_send(frame), Err(SendError::Closed));
    assert!(matches!(reader.read_frame().await, Err(NetError::Aborted)));
}

#[tokio::test]
async fn idle_and_malformed_clients_do_not_block_listener() {
    let (mut listener, endpoint) = start_server().await;
    let _idle = TcpStream::connect(&endpoint.address).await.unwrap();
    let mut malformed = TcpStream::connect(&endpoint.address).await.unwrap();
    malformed
        .write_all(b"GET / HTTP/1.1\r\n\r\n")
        .await
        .unwrap();
    let _connection = connect(&endpoint).await.unwrap();
    assert_eq!(listener.accept().await.get_protocol(), Protocol::Feed);
}

#[tokio::test]
async fn link_reconnects_until_dropped() {
    let (mut listener, endpoint) = start_server().await;
    let (sender, mut events) = mpsc::channel(8);
    let config = LinkConfig {
        endpoint,
        max_frame_bytes: 16,
        max_queue_bytes: 1024,
    };
    let link = Link::spawn(config, 7, sender);
    assert_eq!(link.try_send(Bytes::new()), Err(SendError::Closed));
    for _ in 0..3 {
        let (mut reader, mut writer) = listener.accept().await.split(16);
        assert!(matches!(
            events.recv().await,
            Some((7, LinkEvent::Connected { .. }))
        ));
        link.try_send(Bytes::from_static(b"request")).unwrap();
        assert_eq!(reader.read_frame().await.unwrap(), "request");
        writer.write_frame(b"response").await.unwrap();
        assert!(
            matches!(events.recv().await, Some((7, LinkEvent::Frame(frame))) if frame == "response")
        );
        drop((reader, writer));
        assert!(matches!(
            events.recv().await,
            Some((7, LinkEvent::Disconnected(_)))
        ));
    }
    let (mut reader, _writer) = listener.accept().await.split(16);
    drop(link);
    assert!(matches!(reader.read_frame().await, Err(NetError::Closed)));
}

#[tokio::test]
async fn link_applies_a_new_frame_limit_to_its_open_connection() {
    let (mut listener, endpoint) = start_server().await;
    let (sender, mut events) = mpsc::channel(8);
    let config = LinkConfig {
        endpoint,
        max_frame_bytes: 16,
        max_queue_bytes: 1024,
    };
    let link = Link::spawn(config, (), sender);
    let (_reader, mut writer) = listener.accept().await.split(16);
    assert!(matches!(
        events.recv().await,
        Some(((), LinkEvent::Connected { .. }))
    ));
    link.set_max_frame_bytes(17);
    writer.write_frame(&[0; 17]).await.unwrap();
    assert!(matches!(
        events.recv().await,
        Some(((), LinkEvent::Frame(_)))
    ));
    link.set_max_frame_bytes(16);
    writer.write_frame(&[0; 17]).await.unwrap();
    assert!(matches!(
        events.recv().await,
        Some(((), LinkEvent::Disconnected(NetError::FrameTooLarge { .. })))
    ));
}

#[tokio::test]
async fn connection_flood_does_not_abort_the_handshake_of_another_host() {
    let (listener, _) = start_server().await;
    let address = listener.get_local_address();
    let mut first_stream = TcpStream::connect(address).await.unwrap();
    let mut flood_streams = Vec::new();
    for _ in 0..1024 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::from(([127, 0, 0, 2], 0))).unwrap();
        flood_streams.push(socket.connect(address).await.unwrap());
    }
    tokio::select! {
        biased;
        result = first_stream.read_u8() => panic!("the first handshake ended with {result:?}"),
        result = flood_streams[0].read_u8() => assert!(result.is_err()),
    }
}

#[tokio::test]
async fn proxy_can_neither_read_nor_alter_a_frame() {
    const FRAME: &[u8] = b"revoke the robot amr-17";
    for mask in [0, 1] {
        let (mut listener, mut endpoint) = start_server().await;
        let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut upstream = TcpStream::connect(&endpoint.address).await.unwrap();
        endpoint.address = proxy.local_addr().unwrap().to_string();
        let client = tokio::spawn(async move { connect(&endpoint).await.unwrap() });
        let (mut downstream, _) = proxy.accept().await.unwrap();
        let server = tokio::select! {
            server = listener.accept() => server,
            result = tokio::io::copy_bidirectional(&mut downstream, &mut upstream) => {
                panic!("the handshake ended with {result:?}")
            }
        };
        let (_reader, mut writer) = client.await.unwrap().split(0);
        writer.write_frame(FRAME).await.unwrap();
        let mut header = [0; 5];
        downstream.read_exact(&mut header).await.unwrap();
        let mut record = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
        downstream.read_exact(&mut record).await.unwrap();
        assert!(record.windows(FRAME.len()).all(|window| window != FRAME));

        record[FRAME.len() / 2] ^= mask;
        upstream.write_all(&header).await.unwrap();
        upstream.write_all(&record).await.unwrap();
        let (mut reader, _writer) = server.split(FRAME_SIZE_MAX);
        let received = reader.read_frame().await.ok();
        assert_eq!(received.as_deref(), (mask == 0).then_some(FRAME));
    }
}
