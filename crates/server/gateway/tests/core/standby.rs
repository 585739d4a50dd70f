//! Which feeds a gateway puts on standby, against the datagram layers of all replicas.

use std::ops::Range;

use qlease_core::feed::{FeedMessage, FeedRequest, FeedSettings};
use qlease_core::radio::{Query, Selection};
use qlease_core::{ReplicaId, TimeNonce, codec};
use qlease_replica::DatagramFeeds;

use crate::datagrams::LINK;
use crate::harness::{ALL, Harness, STEP_MS, TestRobot};

struct Uplink {
    harness: Harness,
    senders: Vec<DatagramFeeds>,
}

impl Uplink {
    /// Opens all datagram routes, and delays one value of each feed by `queue_delay_ms`.
    fn open(queue_delay_ms: u64) -> Self {
        let mut uplink = Self {
            harness: Harness::with_grants(),
            senders: ALL
                .map(|replica| DatagramFeeds::new([replica; 32]))
                .collect(),
        };
        uplink.publish_version(ALL);
        uplink.run_steps(15, ALL);
        let values = Vec::from_iter(ALL.map(|replica| uplink.harness.create_extension(replica)));
        uplink.harness.advance_time(queue_delay_ms);
        // The fifth value starts the standby, with replicas 0 to 4 active.
        for (replica, value) in ALL.zip(values).rev() {
            uplink.send_message(replica, value);
        }
        uplink
    }

    /// Returns whether `message` crossed the uplink.
    fn send_message(&mut self, replica: u8, message: FeedMessage) -> bool {
        let Harness { gateway, now, .. } = &mut self.harness;
        let sender = &mut self.senders[usize::from(replica)];
        let Some((_, datagrams)) = sender.convert_frame(*now, LINK, &codec::encode(&message))
        else {
            self.harness.send_feed_message(replica, message).unwrap();
            return true;
        };
        for datagram in &datagrams {
            gateway
                .handle_feed_datagram(*now, ReplicaId(replica), datagram)
                .unwrap();
        }
        !datagrams.is_empty()
    }

    fn answer_requests(&mut self) {
        let Harness {
            gateway,
            now,
            address,
            ..
        } = &mut self.harness;
        while let Some((replica, probe)) = gateway.poll_feed_datagram() {
            let ticket = self.senders[usize::from(replica.0)].answer_probe(*address, &probe);
            gateway
                .handle_feed_datagram(*now, replica, &ticket.unwrap())
                .unwrap();
        }
        for (replica, request) in self.harness.take_feed_requests() {
            let index = usize::from(replica);
            self.senders[index].handle_frame(LINK, &codec::encode(&request));
        }
    }

    /// Returns those of `replicas` whose attestations crossed the uplink.
    fn publish_version(&mut self, replicas: Range<u8>) -> Vec<u8> {
        let update = self.harness.commit_version(0..1, []);
        let senders = Vec::from_iter(replicas.filter(|&replica| {
            assert!(self.send_message(replica, FeedMessage::Update(update.clone())));
            let attestation = self.harness.sign_attestation(replica);

            self.send_message(replica, attestation)
        }));
        self.answer_requests();
        senders
    }

    fn run_steps(&mut self, step_count: u32, replicas: Range<u8>) {
        for _ in 0..step_count {
            self.harness.advance_time(STEP_MS);
            for replica in replicas.clone() {
                self.send_message(replica, self.harness.create_extension(replica));
            }
            self.answer_requests();
        }
    }

    #[track_caller]
    fn assert_fresh_lease(&mut self) {
        let mut robot = TestRobot::new(3);
        self.harness.renew_lease(&mut robot).unwrap();
        assert_eq!(robot.query.expiry, self.harness.compute_expiry());
    }
}

#[test]
fn burst_omits_two_attestations_only_after_a_queue() {
    for (queue_delay_ms, expected_count) in [(50, 7), (100, 5)] {
        let mut uplink = Uplink::open(queue_delay_ms);
        assert_eq!(uplink.publish_version(ALL).len(), 7);
        for _ in 0..8 {
            uplink.run_steps(5, ALL);
            assert_eq!(uplink.publish_version(ALL).len(), expected_count);
            uplink.assert_fresh_lease();
        }
        uplink.run_steps(8, ALL);
        uplink.run_steps(1, 2..7);
        uplink.assert_fresh_lease();
    }
}

#[test]
fn active_replicas_that_stop_are_replaced_and_not_chosen_again() {
    // Replicas 0 and 1 are silent, or extend the previous version.
    for extending_replicas in [2..7, ALL] {
        let mut uplink = Uplink::open(100);
        uplink.publish_version(ALL);
        assert_eq!(uplink.publish_version(2..7), [2, 3, 4]);
        uplink.run_steps(6, extending_replicas);
        uplink.assert_fresh_lease();

        uplink.publish_version(ALL);
        // A silent feed has lost its route until the next probe.
        uplink.run_steps(20, ALL);
        assert_eq!(uplink.publish_version(ALL), [2, 3, 4, 5, 6]);
    }
}

#[test]
fn unanswered_time_requests_reach_the_standby_feeds_last() {
    let mut harness = Uplink::open(100).harness;
    let query = Query::Time {
        nonce: TimeNonce(Default::default()),
        access_point: Default::default(),
    };
    assert!(harness.fetch_object(query, Selection::All).is_err());
    for (duration_ms, expected) in [(0, 0..1), (200, 1..5), (50, 5..7)] {
        harness.advance_time(duration_ms);
        let mut requests = harness.take_feed_requests();
        requests.retain(|(_, request)| matches!(request, FeedRequest::GetTime { .. }));
        assert!(
            requests.iter().map(|(replica, _)| *replica).eq(expected),
            "{requests:?}"
        );
    }
}

#[test]
fn feeds_are_throttled_for_5_s_after_five_have_met_a_queue_of_300_ms() {
    for (queue_delay_ms, late_replicas, expected) in [
        (250, 0..7, &[][..]),
        (350, 0..4, &[]),
        (350, 0..5, &[(0, true), (5000, false)]),
    ] {
        let mut uplink = Uplink::open(0);
        let values = Vec::from_iter(
            late_replicas.map(|replica| (replica, uplink.harness.create_extension(replica))),
        );
        uplink.harness.advance_time(queue_delay_ms);
        for (replica, value) in values {
            uplink.send_message(replica, value);
        }
        let (mut changes, mut is_throttled) = (Vec::new(), false);

        for step in 0..120 {
            uplink.harness.send_extensions(ALL);
            for request in uplink.harness.take_feed_requests() {
                if let (6, FeedRequest::Configure(FeedSettings { filter, .. })) = request
                    && std::mem::replace(&mut is_throttled, filter.is_throttled)
                        != filter.is_throttled
                {
                    changes.push((step * STEP_MS, filter.is_throttled));
                }
            }
            uplink.harness.advance_time(STEP_MS);
        }
        assert_eq!(changes, expected);
    }
}
