//! A gateway process with several UDP threads, between real replicas and real robots.

use std::net::UdpSocket;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use qlease_client::{Client, ClientOptions, SiteStatus};
use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_cluster::{ClusterSpec, LocalCluster, Node};
use qlease_core::status::SlowdownReason;
use qlease_core::{Digest, RobotId, SignatureSuite, SigningKey, SiteId};
use qlease_fixtures::{create_enrol_action, create_robot_id, create_zones, wait_for_ok_async};
use qlease_net::{Endpoint, Protocol, ServerKey};
use qlease_registry::{
    Command, ConfigurationChange, Operator, RobotAction, RobotChange, Role, SiteDefinition,
};
use qlease_robot::udp::wait_for_event;
use qlease_robot::{ConservativeReason, Robot, RobotConfig, RobotKey};

use crate::harness::{PROGRAM, acquire_cluster_lock, run_qlease};

const SITE_NAME: &str = "north";
const GATEWAY: Node = Node::Gateway { site: 0, index: 0 };
const ROBOT_COUNT: usize = 6;
const TIMEOUT: Duration = Duration::from_secs(90);

/// Starts a robot on a thread that ends with `owner`, and returns its enrolment.
fn spawn_robot(cluster: &LocalCluster, index: usize, owner: Weak<()>) -> RobotChange {
    let (robot_id, key) = (
        create_robot_id(index as u32),
        RobotKey::from_seed(&[index as u8; 32]),
    );
    let site_id = SiteId::from_name(SITE_NAME);
    let action = create_enrol_action(key.get_key_hash(), site_id, create_zones(&[]));
    let config = RobotConfig {
        robot_id: robot_id.clone(),
        site: site_id,
        trust_bundle: Arc::new(cluster.get_trust_bundle().clone()),
        gateways: cluster.get_gateway_addresses(0),
        settings: Default::default(),
    };
    let mut robot = Robot::new(config, key, [!(index as u8); 32], read_clocks()).unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    std::thread::spawn(move || {
        while owner.strong_count() > 0 {
            let deadline = read_monotonic_time() + Duration::from_millis(100);
            wait_for_event(&mut robot, &socket, deadline).unwrap();
        }
    });
    RobotChange { robot_id, action }
}

async fn wait_for_status(
    cluster: &LocalCluster,
    client: &Client,
    robot: Option<&RobotId>,
    is_expected: impl Fn(&SiteStatus) -> bool,
) {
    let gateways = [cluster.get_address(GATEWAY).into()];
    wait_for_ok_async(async || {
        let status = client.fetch_site_status(&gateways, robot, TIMEOUT).await;
        is_expected(&status)
            .then_some(())
            .ok_or_else(|| format!("unexpected status: {status:?}"))
    })
    .await;
}

/// Checks that a key reads no report until it is an operator's, and returns that operator's client and fingerprint.
async fn check_report_access(cluster: &LocalCluster, administrator: &Client) -> (Client, Digest) {
    let mut options = ClientOptions::from_config(&cluster.get_operator_config()).unwrap();
    options.signing_key = SigningKey::generate(SignatureSuite::MlDsa44);
    let change = ConfigurationChange::AddOperator(Operator {
        name: "viewer".into(),
        public_key: options.signing_key.get_public_key().clone(),
        role: Role::Viewer,
        limits: Default::default(),
    });
    let fingerprint = options.signing_key.get_public_key().compute_fingerprint();
    let client = Client::connect(options).unwrap();
    let gateways = [cluster.get_address(GATEWAY).into()];
    let status = client.fetch_site_status(&gateways, None, TIMEOUT).await;
    assert!(status.robots.is_empty());
    assert!(
        status.gateways[0]
            .error
            .as_ref()
            .unwrap()
            .contains("withheld")
    );

    let command = Command::Configure {
        expected_version: 0,
        change,
    };
    administrator.submit_command(command, "test").await.unwrap();
    wait_for_status(cluster, &client, None, |status| {
        status.robots.len() == ROBOT_COUNT
    })
    .await;
    (client, fingerprint)
}

/// Checks that clients without a key, which send no request, do not keep an operator waiting.
async fn check_reports_beside_idle_connections(cluster: &LocalCluster, client: &Client) {
    let endpoint = Endpoint {
        address: cluster.get_address(GATEWAY).to_string(),
        protocol: Protocol::Status,
        server_key: ServerKey::Unverified,
        identity: None,
    };
    let mut connections = Vec::new();
    for _ in 0..300 {
        connections.push(qlease_net::connect(&endpoint).await.unwrap());
    }
    let gateways = [cluster.get_address(GATEWAY).into()];
    let status = client
        .fetch_site_status(&gateways, None, Duration::from_secs(20))
        .await;
    assert_eq!(status.gateways[0].error, None);
}

/// Checks a gateway whose first status request arrives after it has lost the replicas.
async fn check_reports_during_outage(
    cluster: &LocalCluster,
    client: &Client,
    (viewer, viewer_key): (Client, Digest),
    directory: &Path,
) {
    cluster.kill_nodes(&[GATEWAY]);
    let log_file = cluster.get_layout().get_log_file(GATEWAY);
    std::fs::remove_file(&log_file).unwrap();
    cluster.start_nodes(&[GATEWAY]).unwrap();
    cluster.write_operator_config().unwrap();
    run_qlease(directory, "lease fetch robot-1 --out lease").assert_success();
    // A status request would itself make the gateway fetch the keys, so the test reads the log.
    let check_log = |expected_count| {
        let log = std::fs::read_to_string(&log_file).unwrap();
        (log.matches("keys changed request=GetOperatorKeys").count() == expected_count)
            .then_some(())
            .ok_or(log)
    };
    wait_for_ok_async(async || check_log(1)).await;
    let removal = Command::Configure {
        expected_version: client.get_configuration().await.unwrap().version,
        change: ConfigurationChange::RemoveOperator(viewer_key),
    };
    client.submit_command(removal, "test").await.unwrap();
    wait_for_ok_async(async || check_log(2)).await;
    cluster.kill_nodes(&Vec::from_iter((0..7).map(Node::Replica)));
    let gateways = [cluster.get_address(GATEWAY).into()];
    let status = client.fetch_site_status(&gateways, None, TIMEOUT).await;
    assert_eq!(status.gateways[0].error, None);
    let status = viewer.fetch_site_status(&gateways, None, TIMEOUT).await;
    let error = status.gateways[0].error.as_deref();
    assert!(error.is_some_and(|error| error.contains("withheld")));
}

#[test]
#[ignore = "takes over 10 s"]
fn status_reports_follow_a_revocation_and_a_gateway_restart() {
    let _lock = acquire_cluster_lock();
    check_status_reports();
}

#[tokio::main(flavor = "current_thread")]
async fn check_status_reports() {
    let directory = tempfile::tempdir().unwrap();
    let mut spec = ClusterSpec::new(PROGRAM, vec![SITE_NAME.into()]);
    spec.gateways_per_site = 1;
    spec.gateway_overrides = "udp = { thread_count = 3 }".parse().unwrap();
    let cluster = LocalCluster::open(directory.path(), spec).unwrap();
    cluster.start_all().unwrap();
    let client =
        Client::connect(ClientOptions::from_config(&cluster.get_operator_config()).unwrap())
            .unwrap()
            .with_timeout(TIMEOUT);
    client
        .submit_command(
            Command::CreateSite(SiteDefinition {
                name: SITE_NAME.into(),
                zone_names: Vec::new(),
            }),
            "test",
        )
        .await
        .unwrap();
    let robot_owner = Arc::new(());
    let enrolments: Vec<_> = (0..ROBOT_COUNT)
        .map(|index| spawn_robot(&cluster, index, Arc::downgrade(&robot_owner)))
        .collect();
    let revoked = enrolments[0].robot_id.clone();
    client.change_robots(enrolments, "test").await.unwrap();
    wait_for_status(&cluster, &client, None, |status| {
        count_normal_robots(status) == ROBOT_COUNT
    })
    .await;
    let viewer = check_report_access(&cluster, &client).await;
    check_reports_beside_idle_connections(&cluster, &client).await;

    client
        .change_robots(
            vec![RobotChange {
                robot_id: revoked.clone(),
                action: RobotAction::Revoke,
            }],
            "test",
        )
        .await
        .unwrap();
    wait_for_status(&cluster, &client, Some(&revoked), |status| {
        status
            .robots
            .values()
            .map(|report| report.status.conservative_reason)
            .eq([Some(SlowdownReason::Renewal(ConservativeReason::NoGrant))])
    })
    .await;

    cluster.kill_nodes(&[GATEWAY]);
    wait_for_status(&cluster, &client, None, |status| {
        status.gateways[0].error.is_some()
    })
    .await;
    cluster.start_nodes(&[GATEWAY]).unwrap();
    wait_for_status(&cluster, &client, None, |status| {
        count_normal_robots(status) == ROBOT_COUNT - 1
    })
    .await;
    check_reports_during_outage(&cluster, &client, viewer, directory.path()).await;
}

fn count_normal_robots(status: &SiteStatus) -> usize {
    let modes = status
        .robots
        .keys()
        .map(|id| status.get_mode(id, qlease_registry::RobotStatus::Active));
    qlease_client::ModeCounts::from_iter(modes).normal
}
