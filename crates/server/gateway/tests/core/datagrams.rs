//! The gateway's feed against the datagram layer of replica 0. Every lease needs that replica.

use std::net::SocketAddr;

use qlease_core::feed::datagram::{ChainTag, DatagramBody, FeedDatagram, PROBE_PADDING_SIZE};
use qlease_core::feed::{FeedMessage, FeedRequest, FeedSettings};
use qlease_core::{Digest, ReplicaId, codec};
use qlease_replica::{ClientId, ConnectionId, DatagramFeeds, LinkId};

use crate::harness::{Harness, STEP_MS, TestRobot};

const REPLICA: ReplicaId = ReplicaId(0);
pub(crate) const LINK: LinkId = LinkId::Gateway(ClientId {
    connection: ConnectionId(0),
    key_hash: Digest::ZERO,
});

struct Feed {
    harness: Harness,
    sender: DatagramFeeds,
    route_request: FeedRequest,
}

impl Feed {
    /// Answers the gateway's probe after `round_trip_ms`, and applies its request.
    fn open(round_trip_ms: u64) -> Self {
        let (mut harness, mut sender) = (Harness::with_grants(), DatagramFeeds::new([2; 32]));
        let (replica, probe) = harness.gateway.poll_feed_datagram().unwrap();
        let ticket = sender.answer_probe(harness.address, &probe).unwrap();
        harness.advance_time(round_trip_ms);
        harness
            .gateway
            .handle_feed_datagram(harness.now, replica, &ticket)
            .unwrap();
        let [(0, route_request)] = harness.take_feed_requests()[..] else {
            panic!("expected one request to replica 0");
        };
        sender.handle_frame(LINK, &codec::encode(&route_request));
        Self {
            harness,
            sender,
            route_request,
        }
    }

    /// Sends `message` without the datagrams at `lost_indexes`, and returns the number of datagrams.
    fn send_message(&mut self, message: FeedMessage, lost_indexes: &[usize]) -> usize {
        let Harness { gateway, now, .. } = &mut self.harness;
        let Some((_, datagrams)) = self
            .sender
            .convert_frame(*now, LINK, &codec::encode(&message))
        else {
            gateway.handle_feed_message(*now, REPLICA, message).unwrap();
            return 0;
        };
        for (index, datagram) in datagrams.iter().enumerate().rev() {
            if !lost_indexes.contains(&index) {
                gateway
                    .handle_feed_datagram(*now, REPLICA, datagram)
                    .unwrap();
            }
        }
        datagrams.len()
    }

    fn publish_version(&mut self, lost_indexes: &[usize]) -> usize {
        let update = self.harness.commit_version(0..1, []);
        self.harness.publish_update(1..5, &update);
        let attestation = self.harness.sign_attestation(0);
        self.send_message(attestation, lost_indexes)
    }

    fn run_step(&mut self, lost_indexes: &[usize]) -> usize {
        self.harness.advance_time(STEP_MS);
        self.harness.send_extensions(1..5);
        self.send_message(self.harness.create_extension(0), lost_indexes)
    }

    /// Runs `step_count` steps, and returns the times of the subscriptions since the start.
    fn list_repair_times_ms(&mut self, step_count: u64) -> Vec<u64> {
        let steps = (1..=step_count).filter(|_| {
            self.run_step(&[]);
            let requests = self.harness.take_feed_requests();
            requests
                .iter()
                .any(|request| matches!(request, (0, FeedRequest::Subscribe { .. })))
        });
        steps.map(|step| step * STEP_MS).collect()
    }

    /// Answers the probes to replica 0, and applies its route.
    fn apply_requests(&mut self) {
        let Harness {
            gateway,
            now,
            address,
            ..
        } = &mut self.harness;
        while let Some((replica, probe)) = gateway.poll_feed_datagram() {
            if replica == REPLICA {
                let ticket = self.sender.answer_probe(*address, &probe).unwrap();
                gateway
                    .handle_feed_datagram(*now, replica, &ticket)
                    .unwrap();
            }
        }
        for (replica, request) in self.harness.take_feed_requests() {
            if replica == REPLICA.0 {
                self.sender.handle_frame(LINK, &codec::encode(&request));
            }
        }
    }

    /// Drops all fragments of a version, and returns how long attestations then stay on TCP.
    fn measure_fragment_retry_delay_ms(&mut self) -> u64 {
        assert_eq!(self.publish_version(&[0, 1, 2, 3]), 4);
        self.wait_for_route_ms(false);
        assert_eq!(self.publish_version(&[]), 0);
        self.wait_for_route_ms(true)
    }

    fn wait_for_route_ms(&mut self, includes_attestations: bool) -> u64 {
        for step in 1..2000 {
            // A new version starts a new chain before the last one ends.
            if step % 30 == 0 && includes_attestations {
                self.publish_version(&[]);
            }
            self.run_step(&[]);
            for (replica, request) in self.harness.take_feed_requests() {
                if let (
                    0,
                    FeedRequest::Configure(FeedSettings {
                        route: Some(route), ..
                    }),
                ) = (replica, request)
                    && route.includes_attestations == includes_attestations
                {
                    self.sender.handle_frame(LINK, &codec::encode(&request));
                    return step * STEP_MS;
                }
            }
        }
        panic!("expected a route with includes_attestations = {includes_attestations}");
    }

    fn measure_lease_age_ms(&mut self) -> u64 {
        let mut robot = TestRobot::new(3);
        self.harness.renew_lease(&mut robot).unwrap();
        (self.harness.compute_expiry().0 - robot.query.expiry.0) / 1000
    }
}

#[test]
fn lost_chain_value_costs_one_step() {
    let mut feed = Feed::open(0);
    assert_eq!(feed.publish_version(&[]), 0);
    for (lost_indexes, expected_age_ms) in [(&[][..], 0), (&[0], STEP_MS), (&[], 0)] {
        assert_eq!(feed.run_step(lost_indexes), 1);
        assert_eq!(feed.measure_lease_age_ms(), expected_age_ms);
    }
    let [
        (
            0,
            FeedRequest::Configure(FeedSettings {
                route: Some(route), ..
            }),
        ),
    ] = feed.harness.take_feed_requests()[..]
    else {
        panic!("expected a new route after the loss");
    };
    assert!(route.includes_attestations);
}

#[test]
fn overlap_value_shares_the_datagram_of_its_tick() {
    let mut feed = Feed::open(0);
    let message = feed.harness.sign_attestation(0);
    let FeedMessage::Attestation { attestation, .. } = &message else {
        panic!("expected an attestation");
    };
    let chain = ChainTag::from_attestation(attestation).unwrap();
    feed.send_message(message, &[]);
    feed.harness.advance_time(STEP_MS);
    feed.harness.send_extensions(1..5);
    let FeedMessage::Extension(extension) = feed.harness.create_extension(0) else {
        panic!("expected an extension");
    };
    let old_snapshot = feed.harness.snapshot.clone();
    feed.harness.commit_version(0..1, []);
    let next_attestation = feed.harness.sign_attestation(0);
    feed.send_message(next_attestation, &[]);
    feed.harness.advance_time(STEP_MS);
    let messages = [
        FeedMessage::OverlapExtension(chain, extension),
        feed.harness.create_extension(0),
    ];
    assert_eq!(
        messages.map(|message| feed.send_message(message, &[])),
        [0, 1]
    );
    feed.harness.snapshot = old_snapshot;
    assert_eq!(feed.measure_lease_age_ms(), STEP_MS);
}

#[test]
fn attestation_survives_the_loss_of_any_fragment() {
    let mut feed = Feed::open(100);
    for lost_index in 0..4 {
        assert_eq!(feed.publish_version(&[lost_index]), 4);
        assert_eq!(feed.measure_lease_age_ms(), 0);
    }
    assert_eq!(feed.harness.take_feed_requests(), []);
}

#[test]
fn attestation_without_two_fragments_is_requested_again() {
    let mut feed = Feed::open(100);
    feed.publish_version(&[0, 2]);
    feed.run_step(&[]);
    assert_eq!(feed.harness.take_feed_requests(), []);
    feed.run_step(&[]);
    assert!(matches!(
        feed.harness.take_feed_requests()[..],
        [(0, FeedRequest::Subscribe { .. })]
    ));
}

#[test]
fn repair_timeout_doubles_until_an_attestation_arrives() {
    for (round_trip_ms, expected_times_ms) in [
        (0, &[100, 200, 400, 800, 1600, 2600][..]),
        (100, &[100, 400, 1000, 2000]),
    ] {
        let mut feed = Feed::open(round_trip_ms);
        if let FeedRequest::Configure(FeedSettings {
            route: Some(route), ..
        }) = &mut feed.route_request
        {
            route.includes_attestations = true;
        }
        feed.sender
            .handle_frame(LINK, &codec::encode(&feed.route_request));
        for _ in 0..2 {
            feed.publish_version(&[2, 3]);
            assert_eq!(feed.list_repair_times_ms(56), expected_times_ms);
            feed.publish_version(&[]);
            assert_eq!(feed.list_repair_times_ms(20), [0_u64; 0]);
            assert_eq!(feed.measure_lease_age_ms(), 0);
        }
    }
}

#[test]
fn feed_returns_to_tcp_when_datagrams_stop() {
    let mut feed = Feed::open(0);
    feed.publish_version(&[]);
    for _ in 0..6 {
        feed.run_step(&[0]);
    }
    let request = FeedRequest::Configure(FeedSettings::default());
    assert_eq!(feed.harness.take_feed_requests(), [(0, request)]);
    feed.sender.handle_frame(LINK, &codec::encode(&request));
    assert_eq!(feed.run_step(&[0]), 0);
    assert_eq!(feed.measure_lease_age_ms(), 0);
}

#[test]
fn feed_returns_to_tcp_when_datagrams_stop_but_updates_continue() {
    let mut feed = Feed::open(100);
    for _ in 0..6 {
        let update = feed.harness.commit_version(0..1, []);
        feed.harness.publish_update(1..5, &update);
        feed.send_message(FeedMessage::Update(update), &[]);
        feed.publish_version(&[0, 1, 2, 3]);
        feed.run_step(&[0]);
    }
    feed.apply_requests();
    assert_eq!(feed.publish_version(&[]), 0);
    assert_eq!(feed.measure_lease_age_ms(), 0);
}

#[test]
fn attestations_return_to_tcp_when_only_fragments_are_lost() {
    let mut feed = Feed::open(100);
    feed.publish_version(&[0, 1, 2, 3]);
    for _ in 0..20 {
        feed.run_step(&[]);
    }
    feed.apply_requests();
    assert_eq!([feed.publish_version(&[]), feed.run_step(&[])], [0, 1]);
}

#[test]
fn fragment_retry_delay_doubles_until_a_fragment_arrives() {
    let mut feed = Feed::open(100);
    for expected_delays_s in [&[2, 4, 8, 16, 32, 60, 60][..], &[2]] {
        for expected_delay_s in expected_delays_s {
            assert_eq!(
                feed.measure_fragment_retry_delay_ms(),
                expected_delay_s * 1000
            );
        }
        assert_eq!(feed.publish_version(&[]), 4);
    }
}

#[test]
fn feed_is_on_udp_again_one_probe_after_a_stall() {
    let mut feed = Feed::open(0);
    feed.publish_version(&[]);
    for _ in 0..160 {
        feed.run_step(&[]);
        feed.harness.send_extensions(5..7);
        feed.apply_requests();
    }
    feed.harness.advance_time(1000);
    feed.apply_requests();
    assert_eq!(feed.run_step(&[]), 0);
    feed.apply_requests();
    assert_eq!(feed.run_step(&[]), 1);
}

#[test]
fn lost_values_keep_the_route_at_a_long_interval() {
    let mut feed = Feed::open(100);
    feed.harness.step_ms = 155;
    feed.publish_version(&[]);
    for lost_indexes in [&[][..], &[0], &[0], &[]] {
        feed.harness.advance_time(155 - STEP_MS);
        feed.run_step(lost_indexes);
    }
    assert_eq!(feed.harness.take_feed_requests(), []);
}

#[test]
fn replica_sends_no_datagrams_to_an_unproven_address() {
    let mut feed = Feed::open(100);
    let FeedRequest::Configure(FeedSettings {
        route: Some(route), ..
    }) = &mut feed.route_request
    else {
        panic!("expected a route");
    };
    route.ticket.address.set_port(9);
    feed.sender
        .handle_frame(LINK, &codec::encode(&feed.route_request));
    assert_eq!([feed.publish_version(&[]), feed.run_step(&[])], [0, 0]);

    let probe = codec::encode(&FeedDatagram {
        body: DatagramBody::Probe([0; PROBE_PADDING_SIZE]),
        token: [0; 8],
    });
    let source: SocketAddr = "[::1]:9".parse().unwrap();
    let answer = feed.sender.answer_probe(source, &probe).unwrap();
    assert!(answer.len() <= probe.len());
    assert_eq!(feed.sender.answer_probe(source, &answer), None);
}

#[test]
fn datagrams_without_the_token_do_not_count_against_the_replica() {
    let Harness {
        mut gateway, now, ..
    } = Harness::with_grants();
    for _ in 0..1000 {
        gateway
            .handle_feed_datagram(now, REPLICA, &[0; 1000])
            .unwrap();
    }
    assert!(!gateway.is_feed_suspended(REPLICA));
}

#[test]
fn chain_value_that_overtakes_its_attestation_is_applied() {
    let mut feed = Feed::open(0);
    let update = feed.harness.commit_version(0..1, []);
    feed.harness.publish_update(1..5, &update);
    let attestation = feed.harness.sign_attestation(0);
    let converted = feed
        .sender
        .convert_frame(feed.harness.now, LINK, &codec::encode(&attestation));
    assert_eq!((converted, feed.run_step(&[])), (None, 1));
    feed.harness.send_feed_message(0, attestation).unwrap();
    assert_eq!(feed.measure_lease_age_ms(), 0);
}

#[test]
fn attestation_that_overtakes_the_announcement_of_its_epoch_needs_no_repair() {
    let mut feed = Feed::open(100);
    let change = feed.harness.cluster.advance_epoch();
    let frame = codec::encode(&feed.harness.sign_attestation(0));
    let Harness { gateway, now, .. } = &mut feed.harness;
    for datagram in feed.sender.convert_frame(*now, LINK, &frame).unwrap().1 {
        gateway.handle_feed_datagram(*now, REPLICA, &datagram).ok();
    }
    feed.harness.announce_epoch(1..5);
    // No replica answers the request for its closing.
    feed.harness.advance_time(400);
    feed.harness.send_attestations(1..5);
    feed.harness.answer_change_request(&[change]);
    // The early attestation is the oldest of the five.
    assert_eq!(feed.measure_lease_age_ms(), 400);
}

#[test]
fn repairs_that_lose_only_some_fragments_keep_attestations_on_udp() {
    let mut feed = Feed::open(100);
    for _ in 0..40 {
        assert_eq!(feed.publish_version(&[2, 3]), 4);
        feed.run_step(&[]);
        feed.apply_requests();
    }
}

#[test]
fn datagrams_that_a_replica_did_not_send_do_not_suspend_it() {
    let Harness {
        mut gateway, now, ..
    } = Harness::with_grants();
    // The gateway's own probe has the token, and is visible to every host on the path.
    let (replica, probe) = gateway.poll_feed_datagram().unwrap();
    for _ in 0..1000 {
        gateway.handle_feed_datagram(now, replica, &probe).ok();
    }
    assert!(!gateway.is_feed_suspended(replica));
}

#[test]
fn forged_datagrams_do_not_make_a_later_frame_suspend_the_replica() {
    for forged_count in (200..300).step_by(10) {
        let mut harness = Harness::with_grants();
        let (replica, probe) = harness.gateway.poll_feed_datagram().unwrap();
        for _ in 0..forged_count {
            harness
                .gateway
                .handle_feed_datagram(harness.now, replica, &probe)
                .unwrap();
        }
        // The first attestation of a version precedes its credit.
        harness.revoke_grants(0..1);
        assert!(!harness.gateway.is_feed_suspended(replica));
    }
}

#[test]
fn flood_of_datagrams_moves_to_tcp_for_10_s_and_is_suspended_if_it_continues() {
    for should_continue in [false, true] {
        let mut feed = Feed::open(100);
        feed.harness.chain_length = 2000;
        feed.harness.revoke_grants(0..1);
        let attestation = feed.harness.sign_attestation(0);
        let tcp_index = (0..15).find(|_| {
            feed.apply_requests();
            feed.send_message(attestation.clone(), &[]) == 0
        });
        assert!(tcp_index.is_some());
        if should_continue {
            for _ in 0..5 {
                feed.harness.send_feed_message(0, attestation.clone()).ok();
            }
        } else {
            let udp_step = (1..300).find(|_| {
                feed.apply_requests();
                feed.run_step(&[]) == 1
            });
            assert_eq!(udp_step, Some(10_000 / STEP_MS + 1));
        }
        assert_eq!(
            feed.harness.gateway.is_feed_suspended(REPLICA),
            should_continue
        );
    }
}
