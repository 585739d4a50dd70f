//! How a gateway gets an epoch change (R11): assembled, requested whole, or fetched for a robot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use qlease_core::feed::outline::{BundleOutline, iter_tagged_keys};
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::radio::{Query, Selection};
use qlease_core::{ClosingStatement, Epoch, EpochChange, ReplicaId, codec};
use qlease_fixtures::TestCluster;
use qlease_registry::{Request, Response};

use crate::harness::{ALL, Harness, TestRobot};

/// The renewal time of P5.
const RENEWAL_MS_MAX: u64 = 300;

/// A gateway before a key rotation, in which replicas 0 and 1 answer no request.
struct Rotation {
    harness: Harness,
    change: EpochChange,
    /// Each replica's message with its closing.
    closings: Vec<FeedMessage>,
    /// False once the replicas have restarted.
    has_closings: bool,
    received_size: usize,
}

impl Rotation {
    fn prepare() -> Self {
        let mut harness = Harness::with_grants();
        let (bundle, keys) = (
            harness.cluster.bundle.clone(),
            harness.cluster.attestation_keys.clone(),
        );
        let change = harness.cluster.advance_epoch();
        let closings = ALL.zip(keys).map(|(replica, key)| {
            let statement = ClosingStatement::new(
                &bundle,
                ReplicaId(replica),
                change.next_bundle.compute_hash(),
            );
            FeedMessage::NextBundle {
                outline: BundleOutline::new(&change.next_bundle),
                closing: Some(statement.sign(&key)),
            }
        });
        Self {
            closings: closings.collect(),
            harness,
            change,
            has_closings: true,
            received_size: 0,
        }
    }

    fn send_message(&mut self, replica: u8, message: FeedMessage) {
        self.received_size += codec::encode(&message).len();
        self.harness.send_feed_message(replica, message).unwrap();
    }

    fn send_forecasts(&mut self, replicas: Range<u8>) {
        let outline = BundleOutline::new(&self.change.next_bundle);
        for replica in replicas {
            let outline = outline.clone();
            self.send_message(
                replica,
                FeedMessage::NextBundle {
                    outline,
                    closing: None,
                },
            );
        }
    }

    fn close_epoch(&mut self, replicas: Range<u8>) {
        for replica in replicas.clone() {
            self.send_message(replica, self.closings[usize::from(replica)].clone());
        }
        self.harness.announce_epoch(replicas.clone());
        self.harness.send_attestations(replicas);
    }

    /// Answers requests until the gateway is in the new epoch, and returns how long that took.
    fn measure_change_ms(&mut self, duration_ms: u64) -> Option<u64> {
        let keys = BTreeMap::from_iter(iter_tagged_keys(&self.change.next_bundle));
        (0..duration_ms).step_by(10).find(|&time_ms| {
            self.harness.advance_time(time_ms.min(10));
            for request in self.harness.take_feed_requests() {
                match request {
                    (replica @ 2.., FeedRequest::GetKey(tag)) => {
                        self.send_message(replica, FeedMessage::Key(keys[&tag].clone()))
                    }
                    (replica @ 2.., FeedRequest::GetEpochChange(_)) => {
                        self.send_message(replica, FeedMessage::EpochChange(self.change.clone()))
                    }
                    (replica @ 2.., FeedRequest::GetClosing) if self.has_closings => {
                        self.send_message(replica, self.closings[usize::from(replica)].clone())
                    }
                    _ => {}
                }
            }
            *self.harness.gateway.get_bundle() == self.change.next_bundle
        })
    }
}

#[test]
fn r11_rotation_needs_only_five_closings_although_two_replicas_withhold_everything() {
    let mut rotation = Rotation::prepare();
    rotation.send_forecasts(ALL);
    assert_eq!(rotation.measure_change_ms(2000), None);
    rotation.received_size = 0;
    rotation.close_epoch(2..7);
    rotation
        .harness
        .renew_lease(&mut TestRobot::new(3))
        .unwrap();
    assert_eq!(rotation.measure_change_ms(10), Some(0));
    assert!(rotation.received_size < codec::encode(&rotation.change).len() / 2);
}

#[test]
fn r11_source_that_withholds_a_key_is_replaced_within_the_renewal_time() {
    let mut rotation = Rotation::prepare();
    rotation.close_epoch(ALL);
    let duration_ms = rotation.measure_change_ms(3000).unwrap();
    assert!(
        duration_ms <= RENEWAL_MS_MAX,
        "the change took {duration_ms} ms"
    );
    assert!(rotation.received_size < codec::encode(&rotation.change).len());
    rotation
        .harness
        .renew_lease(&mut TestRobot::new(3))
        .unwrap();
}

#[test]
fn r11_four_closings_and_a_false_one_close_no_epoch() {
    let mut rotation = Rotation::prepare();
    rotation.send_forecasts(ALL);
    rotation.measure_change_ms(2000);
    let mut false_closing = rotation.closings[1].clone();
    if let FeedMessage::NextBundle {
        closing: Some(closing),
        ..
    } = &mut false_closing
    {
        closing.replica = ReplicaId(0);
    }
    rotation.send_message(0, false_closing);
    for replica in 2..6 {
        rotation.send_message(replica, rotation.closings[usize::from(replica)].clone());
    }
    assert_eq!(rotation.measure_change_ms(2000), None);
    rotation.close_epoch(6..7);
    assert_eq!(rotation.measure_change_ms(10), Some(0));
}

#[test]
fn r11_missing_closing_causes_a_request_for_the_whole_change() {
    let mut rotation = Rotation::prepare();
    rotation.has_closings = false;
    rotation.close_epoch(2..6);
    rotation.harness.announce_epoch(6..7);
    assert_eq!(rotation.measure_change_ms(3000), Some(400));
}

#[test]
fn r11_two_replicas_cause_no_request_and_delay_no_missed_change_beyond_the_renewal_time() {
    let mut rotation = Rotation::prepare();
    rotation.send_forecasts(0..2);
    rotation.harness.announce_epoch(0..2);
    rotation.harness.advance_time(2000);
    assert_eq!(rotation.harness.take_feed_requests(), []);
    rotation.harness.announce_epoch(ALL);
    let duration_ms = rotation.measure_change_ms(5000).unwrap();
    assert!(
        duration_ms <= RENEWAL_MS_MAX,
        "the change took {duration_ms} ms"
    );
    assert!(rotation.received_size < codec::encode(&rotation.change).len());
}

#[test]
fn r11_two_replicas_delay_a_change_whose_closings_are_lost_by_2_s_whatever_they_send() {
    let mut rotation = Rotation::prepare();
    rotation.has_closings = false;
    rotation.harness.announce_epoch(ALL);
    let step_count = (0..50).find(|_| {
        (0..2).for_each(|replica| {
            rotation.send_message(replica, rotation.closings[usize::from(replica)].clone())
        });
        rotation.measure_change_ms(110).is_some()
    });
    assert_eq!(step_count, Some(23));
}

fn create_history(seed: u64) -> (TestCluster, Vec<EpochChange>) {
    let mut cluster = TestCluster::new(seed);
    let changes = (0..5).map(|_| cluster.advance_epoch()).collect();
    (cluster, changes)
}

fn request_change(harness: &mut Harness, epoch: u32, request_id: u32) -> Option<Vec<u8>> {
    harness
        .address
        .set_port(2000 + (10 * epoch + request_id) as u16);
    let request = qlease_core::radio::Request {
        epoch: Epoch(epoch),
        request_id,
        ..harness.create_request(Query::EpochChange, Selection::All)
    };
    Some(harness.run_exchange(request).ok()?.bytes)
}

#[test]
fn r11_false_or_withheld_copies_of_two_replicas_hide_no_earlier_change() {
    let changes = create_history(1).1;
    // No answers, another cluster's history, and the true one without a closing of each change in turn.
    let incomplete_histories = (0..changes.len()).map(|index| {
        let mut history = changes.clone();
        history[index].closings.pop();
        history
    });
    for false_changes in incomplete_histories.chain([Vec::new(), create_history(2).1]) {
        let mut harness = Harness::new(create_history(1).0);
        assert_eq!(request_change(&mut harness, 0, 0), None);
        let mut request_count = 0;
        for _ in 0..30 {
            harness.now += Duration::from_millis(100);
            while let Some((replica, request)) = harness.gateway.poll_client_request(harness.now) {
                let Request::GetEpochChange(epoch) = request else {
                    panic!("unexpected request {request:?}");
                };
                request_count += 1;
                // The first replicas are asked first.
                let served = if replica.0 < 2 {
                    &false_changes
                } else {
                    &changes
                };
                if let Some(change) = served.get(epoch.0 as usize) {
                    let response = Response::EpochChanges(vec![change.clone()]);
                    (harness.gateway).handle_client_response(harness.now, replica, Some(response));
                }
            }
        }
        assert!(
            request_count <= changes.len() + 4,
            "{request_count} requests"
        );
        for (epoch, expected) in (0..).zip(changes.iter().map(codec::encode)) {
            let true_copies = (0..3).filter(|&request_id| {
                request_change(&mut harness, epoch, request_id).as_ref() == Some(&expected)
            });
            // Only a robot can verify the first change, and it asks again after a false copy.
            assert!(
                true_copies.count() >= if epoch == 0 { 1 } else { 3 },
                "epoch {epoch}"
            );
        }
    }
}
