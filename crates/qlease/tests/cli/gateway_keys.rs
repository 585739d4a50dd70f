//! The life of a gateway key, with real replicas and gateways.

use std::time::{Duration, Instant};

use qlease_client::{Client, ClientOptions};
use qlease_cluster::{ClusterSpec, Node};
use qlease_config::{ConfigFile, GatewayConfig};
use qlease_core::ReplicaId;
use qlease_core::feed::FeedRefusal;
use qlease_fixtures::wait_for_ok_async;
use qlease_gateway::{FeedError, ProbeError, probe_feed};
use qlease_registry::RulesVersion;

use crate::harness::{PROGRAM, TestCluster};

const GATEWAY: Node = Node::Gateway { site: 0, index: 0 };

/// Waits until every replica answers a subscription with the `expected` refusal, or an attestation.
#[tokio::main(flavor = "current_thread")]
async fn wait_for_access(config: &GatewayConfig, expected: Result<(), FeedRefusal>) {
    for replica in (0..7).map(ReplicaId) {
        wait_for_ok_async(async || match probe_feed(config, replica).await {
            Ok(()) if expected.is_ok() => Ok(()),
            Err(ProbeError::Feed(FeedError::Refused(refusal))) if expected == Err(refusal) => {
                Ok(())
            }
            result => Err(format!(
                "replica {replica}: {result:?}, expected {expected:?}"
            )),
        })
        .await;
    }
}

#[track_caller]
fn assert_warning(cluster: &TestCluster, text: &str, is_expected: bool) {
    for command in ["gateway-key list", "status", "doctor"] {
        let output = cluster.run_command(command);
        let output = output.stdout + &output.stderr;
        assert_eq!(output.contains(text), is_expected, "{command}: {output}");
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn feed_needs_a_key_that_administrators_issue_rotate_and_withdraw() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.wait_until_success("lease fetch r0 --out lease");
    let (layout, directory) = (cluster.nodes.get_layout(), cluster.directory.path());
    let config = GatewayConfig::load(&layout.get_config_file(GATEWAY)).unwrap();
    let create_config = |key_file: Option<&str>| GatewayConfig {
        key_file: key_file.map(|path| directory.join(path)),
        ..config.clone()
    };
    wait_for_access(&config, Ok(()));
    wait_for_access(&create_config(None), Err(FeedRefusal::UnknownKey));

    for (site, name) in [("north", "new"), ("nroth", "misspelled")] {
        cluster
            .run_command(&format!(
                "keygen gateway --site {site} --name {GATEWAY} --out-dir {name}"
            ))
            .assert_success();
    }
    cluster
        .run_command("gateway-key add new/gateway.pub misspelled/gateway.pub --yes")
        .assert_failure(1, "nroth");
    cluster.run_for_json("gateway-key add new/gateway.pub --yes");
    cluster
        .run_command("gateway-key withdraw --superseded --yes")
        .assert_failure(1, "no key is superseded");

    let key_file = config.key_file.as_ref().unwrap();
    std::fs::rename(key_file, directory.join("old.key")).unwrap();
    std::fs::rename(directory.join("new/gateway.key"), key_file).unwrap();
    cluster.nodes.kill_nodes(&[GATEWAY]);
    cluster.nodes.start_all().unwrap();
    cluster.wait_until_success("gateway-key withdraw --superseded --yes");
    wait_for_access(
        &create_config(Some("old.key")),
        Err(FeedRefusal::WithdrawnKey),
    );
    wait_for_access(&config, Ok(()));
    cluster
        .run_command(&format!("gateway-key add {GATEWAY}/gateway.pub --yes"))
        .assert_failure(3, "withdrawn");

    let access = cluster.run_for_json("gateway-key list");
    let keys = access["keys"].as_array().unwrap().iter();
    let prefixes =
        Vec::from_iter(keys.map(|key| key["fingerprint"].as_str().unwrap()[..8].to_uppercase()));
    assert_eq!(prefixes.len(), 2);
    let withdrawal = format!("gateway-key withdraw --yes {}", prefixes.join(" "));
    cluster
        .run_command(&format!("{withdrawal} 00000000"))
        .assert_failure(3, "nothing was withdrawn");
    let output = cluster.run_command(&withdrawal).assert_success();
    assert!(
        output.stderr.contains("robots will slow down"),
        "{}",
        output.stderr
    );
    assert_warning(&cluster, "no gateway key is registered for north", true);
}

/// Waits until the gateway gives its reports to the key in `key_directory`, or withholds them.
#[tokio::main(flavor = "current_thread")]
async fn wait_for_reports(cluster: &TestCluster, key_directory: &str, is_expected: bool) {
    let mut config = cluster.nodes.get_operator_config();
    config.key_file = cluster
        .directory
        .path()
        .join(key_directory)
        .join("gateway.key");
    let client = Client::connect(ClientOptions::from_config(&config).unwrap()).unwrap();
    let gateways = [cluster.nodes.get_address(GATEWAY).into()];
    wait_for_ok_async(async || {
        let status = client
            .fetch_site_status(&gateways, None, Duration::from_secs(5))
            .await;
        match &status.gateways[0].error {
            None if is_expected => Ok(()),
            Some(error) if !is_expected && error.contains("withheld") => Ok(()),
            error => Err(format!("error is {error:?}")),
        }
    })
    .await;
}

#[test]
#[ignore = "takes over 10 s"]
fn withdrawn_key_loses_the_reports_before_the_next_periodic_poll() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    let names = ["first", "second", "third"];
    for name in names {
        cluster
            .run_command(&format!(
                "keygen gateway --site north --name {name} --out-dir {name}"
            ))
            .assert_success();
    }
    cluster.run_for_json(
        "gateway-key add first/gateway.pub second/gateway.pub third/gateway.pub --yes",
    );
    let address = cluster.nodes.get_address(GATEWAY);
    cluster.wait_until_success(&format!("site set-gateways north {address} --yes"));
    let access = cluster.run_for_json("gateway-key list");
    // The periodic poll gets seven answers within 7 of each 20 s, and a withdrawal needs three.
    // With only that poll, one of three withdrawals would take about 13 s or more.
    for name in names {
        wait_for_reports(&cluster, name, true);
        let mut keys = access["keys"].as_array().unwrap().iter();
        let key = keys.find(|key| key["name"] == name).unwrap();
        let fingerprint = key["fingerprint"].as_str().unwrap();
        cluster.run_for_json(&format!("gateway-key withdraw {fingerprint} --yes"));
        let start_time = Instant::now();
        wait_for_reports(&cluster, name, false);
        let duration = start_time.elapsed();
        assert!(duration.as_secs() < 10, "{name} read for {duration:?}");
    }
}

#[test]
fn upgraded_cluster_reports_open_feeds_until_they_are_closed() {
    let cluster = TestCluster::start_with_spec(ClusterSpec {
        rules_version: RulesVersion::V1,
        gateways_per_site: 1,
        ..ClusterSpec::new(PROGRAM, vec!["north".into()])
    });
    cluster.run_for_json("site create north");
    let config = GatewayConfig::load(&cluster.nodes.get_layout().get_config_file(GATEWAY)).unwrap();
    let config_without_key = GatewayConfig {
        key_file: None,
        ..config.clone()
    };
    wait_for_access(&config_without_key, Ok(()));
    assert_warning(&cluster, "feeds are open", true);

    cluster
        .run_command("keygen gateway --site north --name spare --out-dir spare")
        .assert_success();
    cluster.wait_until_success("gateway-key add spare/gateway.pub --yes");
    cluster
        .run_command("gateway-key require --yes")
        .assert_failure(1, "lacks a registered key: north");
    cluster.run_for_json(&format!("gateway-key add {GATEWAY}/gateway.pub --yes"));
    cluster.run_for_json("gateway-key require --yes");
    assert_warning(&cluster, "feeds are open", false);

    cluster.nodes.kill_nodes(cluster.nodes.get_nodes());
    cluster.nodes.start_all().unwrap();
    wait_for_access(&config, Ok(()));
    wait_for_access(&config_without_key, Err(FeedRefusal::UnknownKey));
}
