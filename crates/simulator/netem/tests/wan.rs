//! The proxies delay, limit and partition real loopback connections. Only lower bounds on time are
//! asserted, so a busy machine cannot fail a test.

use std::time::{Duration, Instant};

use qlease_netem::{NetworkConfig, Node, Wan};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::timeout;

const SITE: Node = Node::Site(0);
const REPLICA: Node = Node::Replica(6);

/// Returns the network, and the ends at `SITE` and `REPLICA` of a connection through it.
async fn open_connection(network: &str) -> (Wan, TcpStream, TcpStream) {
    let network = NetworkConfig::try_from(network.parse::<toml::Value>().unwrap()).unwrap();
    let wan = Wan::start(&network, &["north"], 1).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = wan
        .add_proxy(SITE, REPLICA, listener.local_addr().unwrap())
        .unwrap();
    let client = TcpStream::connect(address).await.unwrap();
    (wan, client, listener.accept().await.unwrap().0)
}

async fn transfer_bytes(sender: &mut TcpStream, receiver: &mut TcpStream, byte_count: usize) {
    let expected: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let mut received = vec![0; byte_count];
    tokio::try_join!(
        sender.write_all(&expected),
        receiver.read_exact(&mut received)
    )
    .unwrap();
    assert!(received == expected, "the proxy changed the stream");
}

#[tokio::test]
async fn round_trip_follows_the_matrix() {
    let (_wan, mut client, mut server) = open_connection(r#""warehouse""#).await;
    let start = Instant::now();
    transfer_bytes(&mut client, &mut server, 1).await;
    transfer_bytes(&mut server, &mut client, 1).await;
    assert!(start.elapsed() >= Duration::from_millis(70));
}

#[tokio::test]
async fn uplink_capacity_limits_a_stream_and_jitter_keeps_its_order() {
    let (_wan, mut client, mut server) =
        open_connection("{ uplink = { capacity_mbit_s = 8, jitter_ms = 20 } }").await;
    let start = Instant::now();
    transfer_bytes(&mut server, &mut client, 300_000).await;
    assert!(start.elapsed() >= Duration::from_millis(300));
}

#[test]
fn full_uplink_queue_drops_datagrams_until_it_drains() {
    let network = "{ uplink = { capacity_mbit_s = 8, queue_ms = 99.5 } }";
    let network = NetworkConfig::try_from(network.parse::<toml::Value>().unwrap()).unwrap();
    let wan = Wan::start(&network, &["north"], 1).unwrap();
    let start = Instant::now();
    for (offset_ms, expected_count) in [(0, 100), (30, 30)] {
        let now = start + Duration::from_millis(offset_ms);
        // With its headers, each datagram takes 1 ms.
        let arrivals = (0..200).filter_map(|_| wan.schedule_datagram(REPLICA, SITE, now, 972));
        assert_eq!(arrivals.count(), expected_count);
    }
    assert_eq!(wan.get_statistics(REPLICA, SITE).sent_bytes, 400_000);
}

#[tokio::test]
async fn one_way_partition_holds_data_until_the_last_unblock() {
    let (wan, mut client, mut server) = open_connection(r#""lan""#).await;
    wan.block(SITE, REPLICA);
    wan.block(SITE, REPLICA);
    wan.unblock(SITE, REPLICA);
    client.write_u8(7).await.unwrap();
    transfer_bytes(&mut server, &mut client, 100).await;
    assert!(
        timeout(Duration::from_millis(200), server.read_u8())
            .await
            .is_err()
    );
    assert_eq!(wan.get_statistics(SITE, REPLICA).delivered_bytes, 0);
    wan.unblock(SITE, REPLICA);
    assert_eq!(server.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn close_reaches_the_other_end_after_the_data() {
    let (_wan, mut client, mut server) = open_connection(r#""warehouse""#).await;
    server.write_all(b"last").await.unwrap();
    drop(server);
    let mut received = Vec::new();
    client.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, b"last");
}

#[tokio::test]
async fn datagram_round_trip_follows_the_matrix() {
    let (wan, ..) = open_connection(r#""warehouse""#).await;
    let bind_socket = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (client, server, mut buffer) = (bind_socket().await, bind_socket().await, [0]);
    let address = wan.add_proxy(SITE, REPLICA, server.local_addr().unwrap());
    let start = Instant::now();
    client.send_to(&[1], address.unwrap()).await.unwrap();
    let (_, source) = server.recv_from(&mut buffer).await.unwrap();
    server.send_to(&[buffer[0] + 1], source).await.unwrap();
    client.recv(&mut buffer).await.unwrap();
    assert_eq!(buffer, [2]);
    assert!(start.elapsed() >= Duration::from_millis(70));
}

#[tokio::test]
async fn datagrams_share_the_capacity_loss_and_partitions_of_their_uplink() {
    let network = "{ uplink = { capacity_mbit_s = 8, queue_ms = 5000, loss_percent = 10, has_backup = true } }";
    let ((wan, ..), now) = (open_connection(network).await, Instant::now());
    let send_datagrams = |site| {
        Vec::from_iter((0..1000).filter_map(|_| wan.schedule_datagram(REPLICA, site, now, 972)))
    };
    wan.schedule_arrival(REPLICA, SITE, now, 1_000_000);
    let arrivals = send_datagrams(SITE);
    assert!((850..950).contains(&arrivals.len()));
    assert!(arrivals[0] > now + Duration::from_secs(1));
    assert!(wan.schedule_arrival(REPLICA, SITE, now, 1000) >= now + Duration::from_secs(2));
    wan.block(REPLICA, SITE);
    assert_eq!(send_datagrams(SITE), []);
    assert!(send_datagrams(wan.get_gateway_node(0, 1))[0] < now + Duration::from_secs(1));
}
