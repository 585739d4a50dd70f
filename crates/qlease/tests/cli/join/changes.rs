//! One agent process follows moves, gateway changes and replaced files.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use qlease_cluster::{ClusterSpec, Node};
use qlease_core::directory::SignedDirectory;
use qlease_core::discovery::{DiscoveryAnswer, DiscoveryReply, DiscoveryRequest, LookupResult};
use qlease_core::radio::{
    Cookie, DATAGRAM_SIZE_MAX, DocumentQuery, Download, DownloadProgress, GatewayMessage, Query,
    Request, RobotMessage,
};
use qlease_core::{Epoch, SiteId, ZoneId, codec};
use qlease_fixtures::{WAIT_TIMEOUT, create_document_reply, wait_for_ok, wait_until};

use super::TestAgent;
use crate::harness::{PROGRAM, TestCluster};

#[test]
#[ignore = "takes over 10 s"]
fn agent_follows_routine_changes_without_a_restart() {
    let spec = ClusterSpec::new(PROGRAM, vec!["north".into(), "south".into()]);
    let cluster = TestCluster::start_with_spec(spec);
    cluster.run_for_json("site create north --zone dock");
    cluster.run_for_json("site create south --zone yard");
    let [first, second] = cluster.nodes.get_gateway_addresses(0)[..]
        .try_into()
        .unwrap();
    cluster.run_for_json(&format!("site set-gateways north {first}"));
    let [mut agent, mut peer] =
        ["amr", "peer"].map(|id| TestAgent::enrol(&cluster, id, " --zone dock"));
    assert_eq!(agent.config.gateways, [first.into()]);
    agent
        .client
        .begin_contact(&peer.config.robot_id, None)
        .unwrap();
    check_faulty_gateway(&cluster, &mut agent);

    // The replacement of a gateway, which the agent also remembers across a restart.
    cluster.run_for_json("site set-gateways");
    cluster.run_for_json(&format!("site set-gateways north {second}"));
    wait_for_only_gateway(&mut agent, second);
    let state_file = peer.config.state_directory.join("sites.toml");
    wait_until("the peer has stored the new gateway", || {
        fs::read_to_string(&state_file).is_ok_and(|text| text.contains(&format!("\"{second}\"")))
    });
    cluster
        .nodes
        .kill_nodes(&[Node::Gateway { site: 0, index: 0 }]);
    drop(peer);
    peer = TestAgent::start(&cluster, "peer");
    peer.wait_for_lease(|_| true);

    cluster.run_for_json("robot move amr peer --to-site south --to-zone yard --yes");
    agent.wait_for_lease(|status| status.setup.site == "south");
    wait_until("the contact continues in the new site", || {
        agent.client.check_peer("peer", ZoneId(0)).is_trusted()
    });
    cluster.wait_until_success("agent doctor --config amr/agent.toml");
    cluster.run_for_json("robot move amr --to-site north --to-zone dock --yes");
    agent.wait_for_lease(|status| status.setup.site == "north");
    check_config_reload(&cluster, &mut agent);
    check_restore(cluster, &mut agent);
}

#[test]
#[ignore = "takes over 10 s"]
fn wrong_addresses_are_refused_and_can_be_corrected() {
    let cluster = TestCluster::start();
    let [first, second] = cluster.nodes.get_gateway_addresses(0)[..]
        .try_into()
        .unwrap();
    cluster.run_for_json(&format!("site set-gateways north {first}"));
    let mut agent = TestAgent::enrol(&cluster, "amr", "");
    let sockets = [(); 8].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = sockets
        .each_ref()
        .map(|socket| socket.local_addr().unwrap().to_string());
    let wrong_command = format!("site set-gateways north {}", addresses.join(","));
    cluster
        .run_command(&wrong_command)
        .assert_failure(3, "does not serve site north");
    cluster
        .run_command(&format!("site set-gateways north 0.0.0.0:{}", first.port()))
        .assert_failure(3, "it is a listen address");
    let version = agent
        .wait_for_status(|status| status.setup.directory_version > 0)
        .setup
        .directory_version;

    cluster.run_for_json(&format!("{wrong_command} --skip-check"));
    agent.wait_for_status(|status| status.setup.directory_version > version);
    let state_file = agent.config.state_directory.join("sites.toml");
    wait_until("the agent has stored the wrong addresses", || {
        fs::read_to_string(&state_file).is_ok_and(|text| text.contains(&addresses[0]))
    });
    drop(agent);
    agent = TestAgent::start(&cluster, "amr");
    agent.wait_for_lease(|_| true);
    cluster.run_for_json(&format!("site set-gateways north {second}"));
    wait_for_only_gateway(&mut agent, second);

    cluster
        .nodes
        .kill_nodes(&[Node::Gateway { site: 0, index: 1 }]);
    agent.wait_for_lease(|status| status.setup.gateways.contains(&first.into()));
}

/// Allows one timeout of 90 s, and the 65 s for which `agent` keeps the replaced gateways.
fn wait_for_only_gateway(agent: &mut TestAgent, gateway: SocketAddr) {
    let start = Instant::now();
    agent.wait_for_lease(|status| status.setup.gateways.first() == Some(&gateway.into()));
    agent.wait_for_lease(|status| status.setup.gateways == [gateway.into()]);
    let duration_s = start.elapsed().as_secs();
    assert!(duration_s < 90 + 65, "duration_s is {duration_s}");
}

/// While the robot is revoked, a gateway of `south` claims its grant and a newer directory.
fn check_faulty_gateway(cluster: &TestCluster, agent: &mut TestAgent) {
    let outdated = wait_for_ok(|| download_directory(cluster.nodes.get_gateway_addresses(0)[0]));
    let mut forged = outdated.clone();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let address = socket.local_addr().unwrap();
    forged.directory.version = 1000;
    forged
        .directory
        .sites
        .insert("north".into(), vec![address.to_string()]);
    cluster.run_for_json(&format!("site set-gateways south {address} --skip-check"));
    cluster.run_for_json("robot revoke amr --reason test --yes");
    let expected =
        agent.wait_for_status(|status| status.setup.directory_version > outdated.directory.version);
    let report = qlease_agent::check_startup(&agent.config).unwrap();
    // Each download shows that the agent has finished with the previous one.
    for directory in [&forged, &outdated, &forged] {
        serve_directory(&socket, &report, &codec::encode(directory));
        assert_eq!(agent.wait_for_status(|_| true).setup, expected.setup);
    }
    cluster.run_for_json("robot reinstate amr --reason test --yes");
    agent.wait_for_lease(|status| status.setup == expected.setup);
}

fn download_directory(gateway: SocketAddr) -> anyhow::Result<SignedDirectory> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    let (mut download, mut buffer) = (Download::default(), [0; DATAGRAM_SIZE_MAX]);
    let mut cookie = Cookie::default();
    loop {
        let request = RobotMessage::Request(Request {
            request_id: 0,
            cookie,
            site: SiteId(0),
            epoch: Epoch(0),
            query: Query::Document(DocumentQuery::Directory),
            selection: download.select_fragments(),
            fragment_size: Default::default(),
        });
        socket.send_to(&codec::encode(&request), gateway)?;
        let mut has_ended = false;
        while !has_ended {
            let size = socket.recv(&mut buffer)?;
            let message = GatewayMessage::decode(&buffer[..size])?;
            has_ended = !matches!(message, GatewayMessage::Fragment(_));
            if let GatewayMessage::Cookie(reply) = message {
                cookie = reply.cookie;
            }
            match download.handle_reply(message) {
                DownloadProgress::Complete(bytes) => return Ok(codec::decode(&bytes, usize::MAX)?),
                DownloadProgress::Refused => anyhow::bail!("{gateway} has no directory"),
                _ => {}
            }
        }
    }
}

/// Claims a grant for the key of `report`, until the last fragment of `directory` is sent.
fn serve_directory(socket: &UdpSocket, report: &qlease_agent::StartupReport, directory: &[u8]) {
    let (mut buffer, mut is_complete) = ([0; DATAGRAM_SIZE_MAX], false);
    while !is_complete {
        let (size, source) = socket.recv_from(&mut buffer).unwrap();
        if let Ok(DiscoveryRequest { request_id, .. }) = codec::decode(&buffer[..size], size) {
            let answer = DiscoveryAnswer::Lookup(LookupResult {
                key_hash: Some(report.key_hash),
                directory_version: u64::MAX,
                cluster: report.trust_bundle.cluster,
            });
            socket
                .send_to(
                    &codec::encode(&DiscoveryReply { answer, request_id }),
                    source,
                )
                .unwrap();
        } else if let Ok(RobotMessage::Request(request)) = RobotMessage::decode(&buffer[..size])
            && request.query == Query::Document(DocumentQuery::Directory)
        {
            for message in create_document_reply(request.request_id, request.selection, directory) {
                is_complete |= matches!(&message, GatewayMessage::Fragment(fragment) if fragment.index + 1 == fragment.count);
                socket.send_to(&codec::encode(&message), source).unwrap();
            }
        }
    }
}

fn check_config_reload(cluster: &TestCluster, agent: &mut TestAgent) {
    fs::write(&agent.config_file, "site =").unwrap();
    agent.wait_for_lease(|status| status.setup.reload_error.is_some());
    // A new core would have neither a lease nor the site version that R4 forbids it to lower.
    let site_version = agent.wait_for_status(|_| true).site_version;
    cluster.run_for_json("robot revoke amr --reason test --yes");
    agent.config.robot.conservative_speed_m_s = 0.2;
    agent.write_config();
    let status = agent.wait_for_status(|status| status.motion.speed_limit_m_s == Some(0.2));
    assert_eq!(status.site_version, site_version);
    cluster.run_for_json("robot reinstate amr --reason test --yes");
    agent.wait_for_lease(|status| status.setup.reload_error.is_none());
    wait_until("the client has the new speed", || {
        agent.client.get_conservative_speed_m_s() == 0.2
    });
    let robot_id = std::mem::replace(&mut agent.config.robot_id, "other".parse().unwrap());
    agent.write_config();
    agent.wait_for_lease(|status| {
        status
            .setup
            .reload_error
            .as_ref()
            .is_some_and(|error| error.contains("robot_id needs a restart"))
    });
    agent.config.robot_id = robot_id;
}

fn check_restore(cluster: TestCluster, agent: &mut TestAgent) {
    cluster.run_for_json("backup create --out backup.archive");
    // A new cluster that reused these ports would not give `agent` new gateway addresses.
    let gateways = [0, 1].map(|index| Node::Gateway { site: 0, index });
    cluster.nodes.kill_nodes(&gateways);
    let _sockets =
        gateways.map(|node| wait_for_ok(|| UdpSocket::bind(cluster.nodes.get_address(node))));
    let cluster = cluster.restore_backup("backup.archive");
    let path = cluster.directory.path().display();
    agent.config.gateways = cluster.nodes.get_operator_config().gateways["north"].clone();
    agent.write_config();
    agent.wait_for_status(|status| {
        status.motion.reason.is_some() && status.setup.gateways.ends_with(&agent.config.gateways)
    });
    cluster
        .run_command(&format!(
            "cluster export-bundle --out {path}/amr/trust-bundle.toml"
        ))
        .assert_success();
    agent.wait_for_lease(|_| true);
}
