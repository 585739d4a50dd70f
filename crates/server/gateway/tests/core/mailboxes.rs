//! When items leave a mailbox, and the grants and chain values that go with them.

use std::time::Duration;

use qlease_core::session::ProofKind::{Answer, Refresh, Request, Retransmission};
use qlease_core::session::{
    Batch, BatchContent, BatchItem, DeliveryItem, ExchangeMessage, ProofStamp, RelayTimestamp,
    SessionRequest,
};
use qlease_core::{Grant, SiteVersion};
use qlease_gateway::Outcome;

use crate::harness::ALL;
use crate::scripted_fleet::{ScriptedFleet, create_keyed_grant, create_proof_item};

#[test]
fn refreshes_wait_for_an_urgent_item_or_for_500_ms() {
    let mut fleet = ScriptedFleet::new(3);
    fleet.send_proof(1, 0, Refresh);
    fleet.assert_deliveries(499, &[]);
    fleet.send_proof(2, 0, Refresh);
    fleet.assert_deliveries(1, &["0: Refresh 1, Refresh 2"]);
    fleet.send_proof(1, 0, Refresh);
    fleet.send_proof(2, 0, Answer);
    fleet.assert_deliveries(0, &["0: Refresh 1, Answer 2"]);
    fleet.assert_deliveries(1000, &[]);
}

#[test]
fn answers_keep_the_recipients_spacing_and_key_exchanges_do_not() {
    let mut fleet = ScriptedFleet::new(3);
    fleet.send_batch(
        0,
        Batch {
            spacing_ms: 100,
            ..Batch::default()
        },
    );
    fleet.send_proof(1, 0, Answer);
    fleet.assert_deliveries(0, &["0: Answer 1"]);
    fleet.send_proof(2, 0, Answer);
    fleet.assert_deliveries(99, &[]);
    fleet.assert_deliveries(1, &["0: Answer 2"]);
    fleet.send_items(1, [create_exchange_item(0, ExchangeMessage::Request)]);
    fleet.assert_deliveries(0, &["0: Grant 1 v1, Exchange 1"]);
}

#[test]
fn start_of_an_exchange_gives_both_robots_a_public_key_once() {
    let mut fleet = ScriptedFleet::new(2);
    let start_exchange = |fleet: &mut ScriptedFleet, sender| {
        let items = vec![create_exchange_item(
            1 - sender,
            ExchangeMessage::PublicKey(()),
        )];
        fleet.send_batch(
            sender,
            Batch {
                spacing_ms: 100,
                items,
                ..Batch::default()
            },
        );
    };
    fleet.send_batch(
        1,
        Batch {
            spacing_ms: 100,
            ..Batch::default()
        },
    );
    start_exchange(&mut fleet, 0);
    fleet.assert_deliveries(0, &["0: Exchange 1", "1: Grant 0 v1, Exchange 0"]);
    start_exchange(&mut fleet, 1);
    fleet.assert_deliveries(200, &["0: Grant 1 v1"]);
    start_exchange(&mut fleet, 1);
    fleet.assert_deliveries(0, &["0: Exchange 1", "1: Exchange 0"]);
}

fn create_exchange_item(peer: u32, message: ExchangeMessage<()>) -> BatchItem {
    BatchItem {
        content: BatchContent::Exchange(message),
        ..create_proof_item(peer, Answer)
    }
}

#[test]
fn delivery_has_the_senders_stamp_and_echoes_the_recipients_timestamp() {
    let mut fleet = ScriptedFleet::new(2);
    let timestamp = RelayTimestamp::new(fleet.harness.now - Duration::from_millis(7));
    fleet.send_batch(
        0,
        Batch {
            timestamp,
            ..Batch::default()
        },
    );
    let expected = ProofStamp {
        time_ms: 1,
        nonce: [2; 8],
        grant_version_byte: 3,
    };
    fleet.send_batch(
        1,
        Batch {
            stamp: expected,
            items: vec![create_proof_item(0, Refresh)],
            ..Batch::default()
        },
    );
    let (_, delivery) = fleet.take_deliveries(500).remove(0);
    assert_eq!(
        delivery.echo.unwrap().compute_age(fleet.harness.now),
        Some(Duration::from_millis(7))
    );
    assert!(matches!(delivery.items[..], [DeliveryItem::Proof { stamp, .. }] if stamp == expected));
}

#[test]
fn grant_goes_with_the_first_request_to_each_robot_process() {
    let mut fleet = ScriptedFleet::new(2);
    for instance_id in [1, 2] {
        fleet.sessions[0].1.instance_id = instance_id;
        fleet.send_items(0, []);
        fleet.send_proof(1, 0, Retransmission);
        fleet.assert_deliveries(0, &["0: Retransmission 1"]);
        fleet.send_proof(1, 0, Request);
        fleet.assert_deliveries(0, &["0: Grant 1 v1, Request 1"]);
        fleet.send_proof(1, 0, Request);
        fleet.assert_deliveries(0, &["0: Request 1"]);
    }
}

#[test]
fn requested_grant_is_proven_under_the_robots_version_even_if_it_was_replaced() {
    let mut fleet = ScriptedFleet::new(3);
    let update = fleet.harness.commit_version(
        0..0,
        [Grant {
            version: 2,
            ..create_keyed_grant(2, 2)
        }],
    );
    fleet.harness.publish_update(ALL, &update);
    for _ in 0..2 {
        let items = [1, 2, 1].map(|peer| BatchItem {
            needs_grant: true,
            ..create_proof_item(peer, Request)
        });
        fleet.send_batch(
            0,
            Batch {
                site_version: SiteVersion(1),
                items: items.into(),
                ..Batch::default()
            },
        );
        assert!(
            fleet
                .take_deliveries(10)
                .iter()
                .all(|(recipient, _)| *recipient != 0)
        );
        fleet.send_proof(1, 0, Answer);
        fleet.assert_deliveries(0, &["0: Grant 1 v1, Grant 2 v1, Answer 1"]);
    }
}

#[test]
fn grant_whose_version_byte_has_wrapped_goes_with_refreshes_every_15_s() {
    let mut fleet = ScriptedFleet::new(2);
    let grant = Grant {
        version: 256 + create_keyed_grant(1, 1).version,
        ..create_keyed_grant(1, 1)
    };
    let update = fleet.harness.commit_version(0..0, [grant]);
    fleet.harness.publish_update(ALL, &update);
    for (site_version, duration_ms, expected) in [
        (1, 500, "0: Refresh 1"),
        (2, 500, "0: Grant 1 v2, Refresh 1"),
        (2, 14_000, "0: Refresh 1"),
        (2, 500, "0: Grant 1 v2, Refresh 1"),
    ] {
        let batch = Batch {
            site_version: SiteVersion(site_version),
            ..Batch::default()
        };
        fleet.send_batch(0, batch);
        fleet.send_proof(1, 0, Refresh);
        fleet.assert_deliveries(duration_ms, &[expected]);
    }
}

#[test]
fn requested_chain_values_join_one_delivery_and_start_none() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.send_batch(
        0,
        Batch {
            site_version: SiteVersion(1),
            chain_signers: 0b101,
            ..Batch::default()
        },
    );
    fleet.assert_deliveries(1000, &[]);
    fleet.harness.send_extensions(ALL);
    for expected in [
        "0: Answer 1, ChainValues [(0, 20), (2, 20)] v1",
        "0: Answer 1",
    ] {
        fleet.send_proof(1, 0, Answer);
        fleet.assert_deliveries(0, &[expected]);
    }
}

#[test]
fn flooding_sender_is_limited_and_displaces_no_item_or_request() {
    let mut fleet = ScriptedFleet::new(3);
    fleet.send_proof(2, 0, Refresh);
    let items = vec![create_proof_item(0, Refresh); 39];
    let batch_count = (0..100)
        .filter(|_| fleet.send_items(1, items.clone()) == Outcome::Relay)
        .count();
    assert_eq!(batch_count, 50);
    fleet.send_proof(2, 0, Answer);
    let deliveries = fleet.take_deliveries(0);
    let item_count: usize = deliveries
        .iter()
        .map(|(_, delivery)| delivery.items.len())
        .sum();
    assert_eq!(item_count, 50 * 39 + 2);
    let keep_alive = SessionRequest::KeepAlive {
        needs_confirmation: true,
    };
    assert_eq!(fleet.send_request(1, &keep_alive), Outcome::Status);
}

#[test]
fn items_for_the_sender_or_an_absent_robot_are_dropped() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.assert_deliveries(15_000, &[]);
    fleet.send_items(0, [0, 1].map(|peer| create_proof_item(peer, Request)));
    fleet.assert_deliveries(1000, &[]);
}
