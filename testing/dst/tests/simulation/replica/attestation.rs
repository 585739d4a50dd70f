//! R1, R7 and R8: when a replica attests, and with which expiry.

use std::collections::BTreeSet;
use std::time::Duration;

use qlease_core::feed::delta::DeltaRequest;
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{Digest, SiteId};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_replica::AttestationSchedule;
use qlease_replica::message::PeerMessage;

use super::create_revocation;

fn block_consensus(cluster: &mut ReplicaCluster) {
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
}

#[test]
fn r1_expiry_is_at_most_one_interval_short_of_the_lease_duration() {
    for chain_duration_ms in [0, 1000] {
        let mut cluster = ReplicaCluster::with_options(|options| {
            options.schedule = AttestationSchedule::new(50, chain_duration_ms)
        });
        let start = cluster.get_time();
        cluster.run_millis(3000);
        for index in ALL {
            let attestations = cluster.list_attestations(index, start);
            let signature_count = attestations
                .iter()
                .filter(|attestation| attestation.get_extension().is_none())
                .count();
            assert_eq!(
                (attestations.len(), signature_count),
                (60, if chain_duration_ms == 0 { 60 } else { 3 })
            );
            for (sent_at, attestation) in &cluster.outputs[index].attestations {
                let remaining_us = attestation
                    .get_expiry()
                    .saturating_duration_since(*sent_at)
                    .as_micros();
                assert!(
                    (2_950_001..=3_000_000).contains(&remaining_us),
                    "{remaining_us} us"
                );
            }
        }
    }
}

#[test]
fn r12_pending_revocations_are_announced_once_and_at_most_ten_times_a_second() {
    let mut cluster = ReplicaCluster::start();
    cluster.decide_command(create_site_enrolment("north", 1..=40));
    block_consensus(&mut cluster);
    for index in 1..=40 {
        cluster.submit_command(&ALL, create_revocation(index));
        cluster.run_millis(25);
    }
    cluster.run_millis(100);
    for index in ALL {
        let messages = cluster.outputs[index].other_feed_messages.iter();
        let announcements = Vec::from_iter(messages.filter_map(|message| match message {
            FeedMessage::PendingRevocations { indexes, .. } => Some(indexes.clone()),
            _ => None,
        }));
        assert!(announcements.len() <= 12, "{announcements:?}");
        assert_eq!(announcements[0].len(), 1);
        let indexes = announcements.concat().into_iter().map(|index| index.0);
        assert_eq!(Vec::from_iter(indexes), Vec::from_iter(1..=40));
    }
}

#[test]
fn sites_tick_at_different_instants_on_which_all_replicas_agree() {
    let mut cluster = ReplicaCluster::with_options(|options| {
        options.schedule = AttestationSchedule::new(200, 2000)
    });
    let offsets = ["north", "south"].map(|name| {
        let site = SiteId::from_name(name);
        cluster.reconnect_gateway(site);
        for index in ALL {
            cluster.send_feed_request(index, FeedRequest::Subscribe { site });
        }
        let start = cluster.get_time();
        cluster.run_millis(1000);
        ALL.into_iter()
            .flat_map(|index| cluster.list_attestations(index, start))
            .map(|attestation| attestation.get_expiry().as_micros() % 200_000)
            .collect::<BTreeSet<_>>()
    });
    assert_eq!(offsets.each_ref().map(BTreeSet::len), [1, 1]);
    assert_ne!(offsets[0], offsets[1]);
}

#[test]
fn chains_continue_after_a_stall() {
    for interval_ms in [25, 200] {
        let mut cluster = ReplicaCluster::with_options(|options| {
            options.schedule = AttestationSchedule::new(interval_ms, 60_000)
        });
        let start = cluster.get_time();
        cluster.pause_all_nodes(Duration::from_millis(3500));
        cluster.wait_until_attesting(&ALL);
        for index in ALL {
            assert!(
                cluster.list_attestations(index, start)[0]
                    .get_extension()
                    .is_some()
            );
        }
    }
}

#[test]
fn site_delta_ends_with_the_attested_header() {
    let mut cluster = ReplicaCluster::start();
    cluster.send_feed_request(0, FeedRequest::GetDelta(DeltaRequest::WHOLE_SITE));
    cluster.run_millis(1);
    let Some(FeedMessage::Delta(delta)) = cluster.outputs[0].other_feed_messages.last() else {
        panic!("expected a delta")
    };
    assert_eq!((delta.headers.len(), delta.grants.len()), (1, 1));
    assert_eq!(
        delta.headers[0].compute_hash(),
        cluster.get_attested_header(0)
    );
}

#[test]
fn r7_stepped_clock_signs_no_attestation_or_time_until_it_is_corrected() {
    for step in [Duration::from_millis(250), Duration::from_secs(3600)] {
        let mut cluster = ReplicaCluster::start();
        let (stepped_at, nonce_root) = (cluster.get_time(), Digest([7; 32]));
        cluster.set_clock_offset(3, step);
        cluster.outputs[3].other_feed_messages.clear();
        cluster.send_feed_request(3, FeedRequest::GetTime { nonce_root });
        cluster.run_millis(2000);
        assert_eq!(cluster.list_attestations(3, stepped_at), []);
        assert_eq!(cluster.outputs[3].other_feed_messages, []);

        cluster.set_clock_offset(3, Duration::ZERO);
        cluster.wait_until_attesting(&[3]);
        let [FeedMessage::Time { time, .. }] = &cluster.outputs[3].other_feed_messages[..] else {
            panic!("expected signed time")
        };
        time.verify(&cluster.bundle, nonce_root).unwrap();
        assert_eq!(time.time, cluster.get_time());
    }
}

#[test]
fn r7_no_time_that_is_signed_after_a_leap_second_revives_an_earlier_attestation() {
    let mut cluster = ReplicaCluster::start();
    let mut set_all_offsets = |offset| {
        (0..7).for_each(|index| cluster.set_clock_offset(index, offset));
        cluster.run_millis(1000);
        cluster.get_time()
    };
    set_all_offsets(Duration::from_secs(1));
    // The returned time, 1 s after the step, is what the clocks read just before the step.
    let last_expiry = set_all_offsets(Duration::ZERO) + cluster.bundle.timing.get_lease_duration();
    assert_ne!(
        cluster.list_attestations(3, cluster.get_time() - Duration::from_millis(900)),
        []
    );
    cluster.outputs[3].other_feed_messages.clear();
    let nonce_root = Digest([7; 32]);
    cluster.send_feed_request(3, FeedRequest::GetTime { nonce_root });
    cluster.run_millis(3200);
    let [FeedMessage::Time { time, .. }] = &cluster.outputs[3].other_feed_messages[..] else {
        panic!("expected signed time")
    };
    assert!(time.time >= last_expiry);
}

/// Attests with clocks that are 20 s fast, and corrects them. Returns the last expiry from before that.
fn step_clocks_back(cluster: &mut ReplicaCluster, should_restart: bool) -> qlease_core::WallTime {
    let step = Duration::from_secs(20);
    (0..7).for_each(|index| cluster.set_clock_offset(index, step));
    cluster.run_millis(2900);
    let last_expiry = cluster.get_time() + step + cluster.bundle.timing.get_lease_duration();
    if should_restart {
        cluster.kill_nodes(&ALL);
    }
    (0..7).for_each(|index| cluster.set_clock_offset(index, Duration::ZERO));
    if should_restart {
        cluster.start_nodes(&ALL);
    }
    cluster.run_millis(1000);
    cluster.wait_until_attesting(&ALL);
    cluster.outputs[3].other_feed_messages.clear();
    let nonce_root = Digest([7; 32]);
    cluster.send_feed_request(3, FeedRequest::GetTime { nonce_root });
    last_expiry
}

fn find_signed_time(cluster: &ReplicaCluster) -> Option<qlease_core::WallTime> {
    cluster.outputs[3]
        .other_feed_messages
        .iter()
        .find_map(|message| match message {
            FeedMessage::Time { time, .. } => Some(time.time),
            _ => None,
        })
}

#[test]
fn r7_no_time_that_is_signed_after_a_long_backward_step_revives_an_earlier_attestation() {
    for should_restart in [false, true] {
        let mut cluster = ReplicaCluster::start();
        let last_expiry = step_clocks_back(&mut cluster, should_restart);
        cluster.run_millis(25_000);
        let time = find_signed_time(&cluster).unwrap();
        assert!(time >= last_expiry, "restart: {should_restart}");
    }
}

#[test]
fn r7_key_rotation_ends_the_wait_after_a_backward_step() {
    let mut cluster = ReplicaCluster::start();
    let last_expiry = step_clocks_back(&mut cluster, false);
    cluster.run_millis(1000);
    assert_eq!(find_signed_time(&cluster), None);
    cluster.decide_command(qlease_registry::Command::Configure {
        expected_version: 0,
        change: qlease_registry::ConfigurationChange::RotateAttestationKeys,
    });
    cluster.run_millis(1000);
    assert!(find_signed_time(&cluster).unwrap() + Duration::from_secs(10) < last_expiry);
}

#[test]
fn r8_uncommitted_revocation_at_one_replica_stops_its_site_on_all() {
    let mut cluster = ReplicaCluster::start();
    let old_header = cluster.get_attested_header(0);
    block_consensus(&mut cluster);
    cluster.submit_command(&[4], create_revocation(0));
    cluster.run_millis(2900);
    cluster.wait_until_attesting(&ALL);
    cluster.run_millis(500);
    let overdue_at = cluster.get_time();
    cluster.run_millis(1000);
    for index in ALL {
        assert_eq!(cluster.list_attestations(index, overdue_at), []);
    }

    cluster.remove_filter();
    cluster.wait_until_attesting(&ALL);
    assert_ne!(
        cluster.list_attestations(0, overdue_at)[0]
            .get_statement()
            .header_hash,
        old_header
    );
}

#[test]
fn r8_revocation_in_another_site_or_of_an_unknown_robot_does_not_stop_a_site() {
    let mut cluster = ReplicaCluster::start();
    cluster.decide_command(create_site_enrolment("south", 1..2));
    block_consensus(&mut cluster);
    cluster.submit_command(&ALL, create_revocation(1));
    cluster.submit_command(&ALL, create_revocation(99));
    cluster.run_millis(4000);
    assert_eq!(
        cluster.get_status(0).overdue_sites,
        [SiteId::from_name("south")]
    );
    assert!(cluster.wait_until_attesting(&ALL) <= Duration::from_millis(50));
}
