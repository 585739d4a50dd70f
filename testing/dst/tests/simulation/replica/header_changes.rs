//! R1, R2 and R11 during the overlap of a replaced header, and the age of leases in a burst.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{Digest, Height, WallTime};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_replica::message::PeerMessage;

use super::create_revocation;
use super::reconfiguration::create_rotation;

/// Computes the age of the freshest lease if replicas 0 and 1 attest nothing.
fn compute_lease_age(cluster: &ReplicaCluster) -> Duration {
    let mut expiries = BTreeMap::<Digest, [WallTime; 5]>::new();
    for (index, output) in cluster.outputs[2..].iter().enumerate() {
        for (_, attestation) in output
            .attestations
            .iter()
            .chain(&output.overlap_attestations)
        {
            let header_hash = attestation.get_statement().header_hash;
            expiries.entry(header_hash).or_default()[index] = attestation.get_expiry();
        }
    }
    let expiry = expiries.values().filter_map(|all| all.iter().min()).max();
    let issue_time = *expiry.unwrap() - cluster.bundle.timing.get_lease_duration();
    cluster.get_time().saturating_duration_since(issue_time)
}

/// Commits 200 revocations in one block that replica 6 does not receive, and drops all closings.
/// Returns the last request's ID.
fn start_long_overlap(cluster: &mut ReplicaCluster) -> u64 {
    cluster.filter = Box::new(|_, receiver, message| match message {
        PeerMessage::ClockReply { .. } => true,
        PeerMessage::Closing(..) => false,
        _ => receiver != 6,
    });
    cluster.submit_command(&ALL, create_revocation(1));
    cluster.run_millis(5);
    let ids = [0; 200].map(|robot| cluster.submit_command(&ALL, create_revocation(robot)));
    cluster.wait_until(|cluster| cluster.list_responses(ids[199]).count() == 6);
    ids[199]
}

fn get_last_overlap_time(cluster: &ReplicaCluster) -> WallTime {
    cluster.outputs[0].overlap_attestations.last().unwrap().0
}

#[test]
fn leases_stay_fresh_while_a_correct_replica_lacks_a_large_block() {
    let mut cluster = ReplicaCluster::start();
    start_long_overlap(&mut cluster);
    assert_ne!(
        cluster.get_attested_header(0),
        cluster.get_attested_header(6)
    );
    cluster.run_millis(350);
    assert!(compute_lease_age(&cluster) <= Duration::from_millis(150));
}

#[test]
fn r2_receipt_delay_starts_after_the_last_value_of_a_bounded_overlap() {
    let mut cluster = ReplicaCluster::start();
    let id = start_long_overlap(&mut cluster);
    let committed_at = cluster.get_time();
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 6);
    let last_value_time = get_last_overlap_time(&cluster);
    let overlap = last_value_time.saturating_duration_since(committed_at);
    assert!((250..=500).contains(&overlap.as_millis()), "{overlap:?}");
    assert!(
        cluster.list_receipt_times(id)[0]
            >= last_value_time + cluster.bundle.timing.get_receipt_delay()
    );
}

#[test]
fn r11_overlap_ends_with_its_epoch() {
    let mut cluster = ReplicaCluster::start();
    start_long_overlap(&mut cluster);
    cluster.wait_until(|cluster| !cluster.outputs[0].overlap_attestations.is_empty());
    let id = cluster.submit_command(&ALL, create_rotation(0));
    let delay = cluster.wait_until(|cluster| cluster.list_responses(id).count() == 6);
    assert!(delay <= Duration::from_millis(125), "{delay:?}");
    let closed_at = cluster.get_time();
    cluster.run_millis(500);
    assert!(get_last_overlap_time(&cluster) <= closed_at);
}

#[test]
fn r1_old_header_is_not_extended_once_all_replicas_have_the_block() {
    let mut cluster = ReplicaCluster::start();
    let old_header = cluster.get_attested_header(0);
    let id = cluster.submit_command(&ALL, create_revocation(0));
    cluster.wait_until(|cluster| cluster.list_responses(id).count() == 7);
    let (new_header, committed_at) = (cluster.get_attested_header(0), cluster.get_time());
    assert_ne!(new_header, old_header);
    cluster.run_millis(5);
    cluster.outputs[0].overlap_attestations.clear();
    cluster.run_millis(495);
    let attestations = cluster.list_attestations(0, committed_at);
    let headers = attestations
        .iter()
        .map(|attestation| attestation.get_statement().header_hash);
    assert_eq!(Vec::from_iter(headers), [new_header; 10]);
    assert_eq!(cluster.outputs[0].overlap_attestations, []);
}

#[test]
fn p5_false_height_ages_no_lease_in_a_burst() {
    for height_error in [-3, 3] {
        let mut cluster = ReplicaCluster::start();
        cluster.decide_command(create_site_enrolment("north", 1..400));
        cluster.filter = Box::new(move |sender, receiver, message| {
            if let (0, 4, PeerMessage::Heartbeat(heartbeat)) = (sender, receiver, message) {
                heartbeat.height = Height(heartbeat.height.0.saturating_add_signed(height_error));
            }
            true
        });
        for robots in [0..200, 200..400] {
            for robot in robots {
                cluster.submit_command(&ALL, create_revocation(robot));
            }
            for _ in 0..100 {
                cluster.run_millis(10);
                let age = compute_lease_age(&cluster);
                assert!(age <= Duration::from_millis(100), "{age:?}");
            }
        }
    }
}
