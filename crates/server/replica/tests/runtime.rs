//! Replicas on real sockets, threads and files, driven by the operator client.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use qlease_client::{Client, ClientOptions};
use qlease_config::keys::{
    ATTESTATION_KEY_FILE_NAME, IDENTITY_KEY_FILE_NAME, generate_replica_keys,
};
use qlease_config::{AttestationConfig, ReplicaConfig, write_trust_bundle};
use qlease_core::feed::datagram::{DatagramBody, FeedDatagram};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage, FeedRequest};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{
    ClusterId, Digest, Epoch, SignatureSuite, SigningKey, SiteId, Timing, TrustBundle, codec,
};
use qlease_fixtures::{
    create_genesis, create_robot_command, create_robot_id, create_site_enrolment, wait_until,
};
use qlease_net::{
    Endpoint, FrameReader, FrameWriter, Identity, NetError, Protocol, ServerKey, connect,
};
use qlease_registry::{
    ClientRequest, Command, ConfigurationChange, GatewayKey, Genesis, Operator, Query, Request,
    RobotAction, Role, SiteDefinition,
};
use qlease_replica::storage::{StorageFile, open_storage_file};
use qlease_replica::{
    Environment, LinkId, ReplicaError, SystemEnvironment, create_data_directory, run_until,
};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Switches that make a replica's disk fail, block or delay its answers.
#[derive(Clone, Debug, Default)]
struct Disk {
    is_full: Arc<AtomicBool>,
    is_blocked: Arc<AtomicBool>,
    has_slow_queries: Arc<AtomicBool>,
    slow_answer_count: Arc<AtomicUsize>,
}

#[derive(Debug)]
struct DiskFile(Box<dyn StorageFile>, Disk);

impl Environment for Disk {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn StorageFile>> {
        Ok(Box::new(DiskFile(open_storage_file(path)?, self.clone())))
    }

    fn filter_outbound(&self, link: LinkId, frame: Bytes) -> Option<Bytes> {
        if matches!(link, LinkId::Client(_)) && self.has_slow_queries.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(200));
            self.slow_answer_count.fetch_add(1, Ordering::Relaxed);
        }
        Some(frame)
    }
}

impl StorageFile for DiskFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_bytes(offset, buffer)
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.1.is_full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.write_bytes(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        wait_until("the disk is unblocked", || {
            !self.1.is_blocked.load(Ordering::Relaxed)
        });
        self.0.sync()
    }
}

struct Node {
    config: ReplicaConfig,
    disk: Disk,
    stop: CancellationToken,
    task: JoinHandle<Result<(), ReplicaError>>,
}

impl Node {
    fn start(config: ReplicaConfig) -> Self {
        let (disk, stop) = (Disk::default(), CancellationToken::new());
        let (task_config, environment, shutdown) = (
            config.clone(),
            Arc::new(disk.clone()),
            stop.clone().cancelled_owned(),
        );
        let task =
            tokio::spawn(async move { run_until(&task_config, environment, shutdown).await });
        Self {
            config,
            disk,
            stop,
            task,
        }
    }

    async fn open_connection(
        &self,
        protocol: Protocol,
        identity: Option<Identity>,
    ) -> (FrameReader, FrameWriter) {
        let endpoint = Endpoint {
            address: self.config.listen_address.to_string(),
            protocol,
            server_key: ServerKey::Unverified,
            identity,
        };
        // The replica binds its address in its own task, and the others form a quorum without it.
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match connect(&endpoint).await {
                Ok(connection) => return connection.split(FEED_MESSAGE_SIZE_MAX),
                Err(NetError::Connect { cause, .. })
                    if cause.kind() == io::ErrorKind::ConnectionRefused
                        && !self.task.is_finished()
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                Err(error) => panic!("cannot connect to {}: {error}", endpoint.address),
            }
        }
    }

    async fn open_feed(&self) -> (FrameReader, FrameWriter) {
        self.open_site_feed("north").await
    }

    async fn open_site_feed(&self, site_name: &str) -> (FrameReader, FrameWriter) {
        let identity = Identity::new(&create_gateway_key(site_name)).unwrap();
        let (reader, mut writer) = self.open_connection(Protocol::Feed, Some(identity)).await;
        let request = FeedRequest::Subscribe {
            site: SiteId::from_name(site_name),
        };
        writer.write_frame(&codec::encode(&request)).await.unwrap();
        (reader, writer)
    }
}

fn create_gateway_key(site_name: &str) -> SigningKey {
    SigningKey::from_seed(SignatureSuite::MlDsa44, [site_name.as_bytes()[0]; 32])
}

async fn read_message(reader: &mut FrameReader) -> FeedMessage {
    codec::decode(&reader.read_frame().await.unwrap(), FEED_MESSAGE_SIZE_MAX).unwrap()
}

async fn wait_for_attestation(reader: &mut FrameReader) {
    loop {
        if matches!(
            read_message(reader).await,
            FeedMessage::Attestation { .. } | FeedMessage::Extension(_)
        ) {
            return;
        }
    }
}

/// Writes the files of a four-replica cluster.
fn create_cluster(directory: &Path, operator_key: &SigningKey) -> (Genesis, Vec<ReplicaConfig>) {
    let suite = SignatureSuite::default();
    let replicas = (0..4)
        .map(|index| generate_replica_keys(&directory.join(index.to_string()), suite).unwrap())
        .collect();
    let bundle = TrustBundle {
        cluster: ClusterId(generate_random_bytes()),
        epoch: Epoch(0),
        suite,
        timing: Timing::default(),
        replicas,
    };
    let genesis = Genesis {
        gateway_keys: Vec::from(["north", "south"].map(|site_name| {
            GatewayKey::new(
                site_name,
                site_name,
                create_gateway_key(site_name).get_public_key(),
            )
        })),
        ..create_genesis(&bundle, operator_key, [])
    };
    let trust_bundle_file = directory.join("bundle.toml");
    write_trust_bundle(&trust_bundle_file, &genesis.trust_bundle).unwrap();
    // On a loopback address of its own, no other test takes a port before its replica binds it.
    let [second, third] = generate_random_bytes();
    let listeners =
        [(); 4].map(|()| TcpListener::bind((Ipv4Addr::new(127, second, third, 2), 0)).unwrap());
    let addresses: [SocketAddr; 4] = listeners.map(|listener| listener.local_addr().unwrap());
    let configs = genesis.trust_bundle.iter_replica_ids().map(|id| {
        let directory = directory.join(id.to_string());
        create_data_directory(&directory.join("data"), &genesis).unwrap();
        ReplicaConfig {
            id,
            listen_address: addresses[usize::from(id.0)],
            replica_addresses: addresses.map(Into::into).into(),
            data_directory: directory.join("data"),
            trust_bundle_file: trust_bundle_file.clone(),
            identity_key_file: directory.join(IDENTITY_KEY_FILE_NAME),
            attestation_key_file: directory.join(ATTESTATION_KEY_FILE_NAME),
            monitoring_address: None,
            monitoring_tls: None,
            attestation: AttestationConfig::default(),
        }
    });
    let configs = configs.collect();
    (genesis, configs)
}

/// Starts a cluster and creates the site `north`.
async fn start_cluster(directory: &Path) -> (Vec<Node>, Client) {
    let operator_key = SigningKey::generate(SignatureSuite::default());
    let (genesis, configs) = create_cluster(directory, &operator_key);
    let options = ClientOptions::new(
        genesis.trust_bundle,
        operator_key,
        configs[0].replica_addresses.clone(),
    );
    let client = Client::connect(options).unwrap().with_timeout(TIMEOUT);
    let nodes = configs.into_iter().map(Node::start).collect();
    create_site(&client, "north").await;
    (nodes, client)
}

async fn create_site(client: &Client, name: &str) {
    let command = Command::CreateSite(SiteDefinition {
        name: name.into(),
        zone_names: vec!["dock".into()],
    });
    client.submit_command(command, "test").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_at_a_new_address_rejoins_before_its_peers_restart() {
    let directory = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(directory.path()).await;
    let Node {
        mut config,
        stop,
        task,
        ..
    } = nodes.pop().unwrap();
    stop.cancel();
    task.await.unwrap().unwrap();
    fs::remove_dir_all(&config.data_directory).unwrap();
    // The new address stays in this test's own loopback subnet, where no other test takes the port.
    let IpAddr::V4(old_address) = config.listen_address.ip() else {
        panic!("listen_address is not an IPv4 address");
    };
    let new_address = Ipv4Addr::from_bits(old_address.to_bits() + 1);
    config.listen_address.set_ip(new_address.into());
    config.replica_addresses[usize::from(config.id.0)] = config.listen_address.into();
    let node = Node::start(config);
    create_site(&client, "south").await;
    let (mut reader, _writer) = node.open_feed().await;
    timeout(TIMEOUT, wait_for_attestation(&mut reader))
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_with_a_wiped_disk_rejoins_after_a_key_rotation() {
    let directory = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(directory.path()).await;
    while client
        .get_configuration()
        .await
        .unwrap()
        .next_attestation_keys
        .len()
        < 4
    {}
    let command = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::RotateAttestationKeys,
    };
    client.submit_command(command, "test").await.unwrap();

    let Node {
        config, stop, task, ..
    } = nodes.pop().unwrap();
    stop.cancel();
    task.await.unwrap().unwrap();
    fs::remove_dir_all(&config.data_directory).unwrap();
    let node = Node::start(config);
    create_site(&client, "south").await;
    let (mut reader, _writer) = node.open_feed().await;
    timeout(TIMEOUT, wait_for_attestation(&mut reader))
        .await
        .unwrap();
    assert!(!node.config.attestation_key_file.exists());

    nodes[0].stop.cancel();
    create_site(&client, "east").await;
    assert_eq!(client.list_sites().await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disk_stops_the_replica_and_the_others_continue() {
    let directory = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(directory.path()).await;
    nodes[0].disk.is_full.store(true, Ordering::Relaxed);
    create_site(&client, "south").await;
    let result = timeout(TIMEOUT, &mut nodes[0].task).await.unwrap().unwrap();
    assert!(
        matches!(result, Err(ReplicaError::Storage(_))),
        "{result:?}"
    );
}

/// Returns whether `reader` has no attestation for 2 s, within `duration`.
async fn detect_silence(reader: &mut FrameReader, duration: Duration) -> bool {
    let silence = async {
        while (timeout(Duration::from_secs(2), wait_for_attestation(reader)).await).is_ok() {}
    };
    timeout(duration, silence).await.is_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn r8_replica_blocked_in_fsync_stops_only_the_site_of_a_revocation_and_resumes() {
    let directory = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(directory.path()).await;
    create_site(&client, "south").await;
    let enrolment = create_site_enrolment("south", [1]);
    client.submit_command(enrolment, "test").await.unwrap();
    let (mut north, _north_writer) = nodes[1].open_site_feed("north").await;
    let (mut south, _south_writer) = nodes[1].open_site_feed("south").await;
    nodes[1].disk.is_blocked.store(true, Ordering::Relaxed);
    create_site(&client, "east").await;
    // The queries fill the operator's quota at the blocked replica.
    for _ in 0..3 {
        client.list_sites().await.unwrap();
    }
    let revocation = create_robot_command(create_robot_id(1).as_str(), RobotAction::Revoke);
    let (is_north_silent, is_south_silent, result) = tokio::join!(
        detect_silence(&mut north, Duration::from_secs(10)),
        detect_silence(&mut south, TIMEOUT / 2),
        client.submit_command(revocation, "test"),
    );
    nodes[1].disk.is_blocked.store(false, Ordering::Relaxed);
    result.unwrap();
    assert_eq!((is_north_silent, is_south_silent), (false, true));
    timeout(TIMEOUT, wait_for_attestation(&mut south))
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_disk_delays_no_attestation_and_no_repair() {
    let directory = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(directory.path()).await;
    let (mut reader, mut writer) = nodes[1].open_feed().await;
    timeout(TIMEOUT, wait_for_attestation(&mut reader))
        .await
        .unwrap();
    nodes[1].disk.is_blocked.store(true, Ordering::Relaxed);
    let (is_silent, ()) = tokio::join!(
        detect_silence(&mut reader, TIMEOUT / 2),
        create_site(&client, "south")
    );
    assert!(!is_silent);
    // The repairs exceed the connection's quota, and the time request follows them.
    let site = SiteId::from_name("north");
    let nonce_root = Digest::ZERO;
    let repairs = [FeedRequest::Subscribe { site }; 100].into_iter();
    for request in repairs.chain([FeedRequest::GetTime { nonce_root }]) {
        writer.write_frame(&codec::encode(&request)).await.unwrap();
    }
    let answer = timeout(TIMEOUT / 4, async {
        while !matches!(read_message(&mut reader).await, FeedMessage::Time { .. }) {}
    });
    let answer = answer.await;
    nodes[1].disk.is_blocked.store(false, Ordering::Relaxed);
    answer.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_or_oversized_frame_closes_only_its_connection() {
    let directory = tempfile::tempdir().unwrap();
    let (nodes, _client) = start_cluster(directory.path()).await;
    let (mut other_reader, _other_writer) = nodes[0].open_feed().await;
    for frame in [vec![], vec![1, 0xff], vec![1; 100]] {
        let (mut reader, mut writer) = nodes[0].open_feed().await;
        writer.write_frame(&frame).await.unwrap();
        timeout(TIMEOUT, async {
            while reader.read_frame().await.is_ok() {}
        })
        .await
        .unwrap();
        timeout(TIMEOUT, wait_for_attestation(&mut other_reader))
            .await
            .unwrap();
    }
    assert!(!nodes[0].task.is_finished());
}

#[tokio::test]
async fn mismatched_files_are_refused_with_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    let operator_key = SigningKey::generate(SignatureSuite::default());
    let (genesis, configs) = create_cluster(&directory.path().join("own"), &operator_key);
    let (_, foreign_configs) = create_cluster(&directory.path().join("foreign"), &operator_key);
    let (own, other) = (&configs[0], configs[1].clone());
    let cases = [
        (
            ReplicaConfig {
                identity_key_file: other.identity_key_file,
                ..own.clone()
            },
            "identity_key_file does not hold",
        ),
        (
            ReplicaConfig {
                attestation_key_file: other.attestation_key_file,
                ..own.clone()
            },
            "attestation_key_file does not hold",
        ),
        (
            ReplicaConfig {
                data_directory: foreign_configs[0].data_directory.clone(),
                ..own.clone()
            },
            "data directory belongs to cluster",
        ),
    ];
    for (config, expected) in cases {
        let error = run_until(&config, Arc::new(SystemEnvironment), async {})
            .await
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert!(matches!(
        create_data_directory(&own.data_directory, &genesis),
        Err(ReplicaError::DataDirectoryInUse(_))
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_operator_may_send_a_large_request() {
    let directory = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(directory.path()).await;
    let robot_ids = vec!["r".repeat(64).parse().unwrap(); 2000];
    assert_eq!(client.get_robots(&robot_ids).await.unwrap().len(), 2000);

    let (mut reader, mut writer) = nodes[0].open_connection(Protocol::Client, None).await;
    let request = ClientRequest {
        id: 0,
        request: Request::Query(Query::Robots(robot_ids)),
    };
    let write_result = writer.write_frame(&codec::encode(&request)).await;
    assert!(write_result.is_err() || reader.read_frame().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn viewer_with_many_connections_does_not_queue_ahead_of_another_operator() {
    const CONNECTION_COUNT: usize = 64;
    let directory = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(directory.path()).await;
    let mut connections = Vec::new();
    for (expected_version, connection_count) in [(0, CONNECTION_COUNT), (1, 1)] {
        let key = SigningKey::generate(SignatureSuite::default());
        let change = ConfigurationChange::AddOperator(Operator {
            name: format!("viewer-{expected_version}"),
            public_key: key.get_public_key().clone(),
            role: Role::Viewer,
            limits: Default::default(),
        });
        client
            .submit_command(
                Command::Configure {
                    expected_version,
                    change,
                },
                "test",
            )
            .await
            .unwrap();
        while client.get_cluster_health().await.replicas[0].lag != Some(0) {}
        for _ in 0..connection_count {
            let identity = Identity::new(&key).unwrap();
            connections.push(
                nodes[0]
                    .open_connection(Protocol::Client, Some(identity))
                    .await,
            );
        }
    }
    nodes[0]
        .disk
        .has_slow_queries
        .store(true, Ordering::Relaxed);
    let request = codec::encode(&ClientRequest {
        id: 0,
        request: Request::Query(Query::LogHead),
    });
    for (_, writer) in &mut connections {
        writer.write_frame(&request).await.unwrap();
    }
    connections[CONNECTION_COUNT].0.read_frame().await.unwrap();
    nodes[0]
        .disk
        .has_slow_queries
        .store(false, Ordering::Relaxed);
    let answer_count = nodes[0].disk.slow_answer_count.load(Ordering::Relaxed);
    assert!(
        answer_count < CONNECTION_COUNT / 2,
        "answer_count is {answer_count}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_answers_probes_once_its_udp_port_is_free() {
    let directory = tempfile::tempdir().unwrap();
    let operator_key = SigningKey::generate(SignatureSuite::default());
    let config = create_cluster(directory.path(), &operator_key).1.remove(0);
    let address = config.listen_address;
    let conflicting_socket = UdpSocket::bind(address).unwrap();
    let node = Node::start(config);
    let (mut reader, mut writer) = node.open_connection(Protocol::Client, None).await;
    let request = ClientRequest {
        id: 0,
        request: Request::GetStatus,
    };
    writer.write_frame(&codec::encode(&request)).await.unwrap();
    timeout(TIMEOUT, reader.read_frame())
        .await
        .unwrap()
        .unwrap();
    drop(conflicting_socket);

    let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
    socket.set_nonblocking(true).unwrap();
    let probe = codec::encode(&FeedDatagram {
        body: DatagramBody::Probe([0; _]),
        token: Default::default(),
    });
    wait_until("the replica answers a probe", || {
        socket.send_to(&probe, address).unwrap();
        socket.recv(&mut [0]).is_ok()
    });
}
