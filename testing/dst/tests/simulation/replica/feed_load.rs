//! How many versions and chain values a replica sends to gateways.

use std::collections::BTreeSet;

use qlease_core::{Digest, SiteId};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_registry::{Command, GatewayKey, GatewayKeyChange};

#[test]
fn burst_of_decisions_yields_four_site_versions_a_second() {
    let mut cluster = ReplicaCluster::start();
    let start = cluster.get_time();
    let submissions = Vec::from_iter((1..=100).map(|robot| {
        cluster.run_millis(20);
        (
            cluster.get_time(),
            cluster.submit_command(&ALL, create_site_enrolment("north", [robot])),
        )
    }));
    cluster.run_millis(1000);
    let headers = ALL.map(|index| {
        let attestations = cluster.list_attestations(index, start).into_iter();
        BTreeSet::from_iter(attestations.map(|attestation| attestation.get_statement().header_hash))
    });
    assert!(headers.iter().all(|other| *other == headers[0]));
    assert!(
        (8..=11).contains(&headers[0].len()),
        "{} headers",
        headers[0].len()
    );
    for (submitted_at, id) in submissions {
        let latency = cluster.list_receipt_times(id)[4].saturating_duration_since(submitted_at);
        assert!(latency.as_millis() < 1000, "{latency:?}");
    }
}

#[test]
fn interval_follows_the_registered_gateways_on_all_replicas() {
    let mut cluster = ReplicaCluster::start();
    let keys = Vec::from_iter((0..4998_u32).map(|index| GatewayKey {
        site_id: SiteId(index / 4),
        name: format!("gateway-{index}"),
        fingerprint: Digest::compute("key", &index),
    }));
    let fingerprints = keys.iter().map(|key| key.fingerprint).collect();
    for (change, expected_count) in [
        (GatewayKeyChange::Add(keys), 10),
        (GatewayKeyChange::Withdraw(fingerprints), 20),
    ] {
        cluster.decide_command(Command::ChangeGatewayKeys(change));
        let start = cluster.get_time();
        cluster.run_millis(1000);
        let expiries = ALL.map(|index| {
            let attestations = cluster.list_attestations(index, start).into_iter();
            Vec::from_iter(attestations.map(|attestation| attestation.get_expiry()))
        });
        assert_eq!(expiries[0].len(), expected_count);
        assert!(expiries.iter().all(|other| *other == expiries[0]));
    }
}
