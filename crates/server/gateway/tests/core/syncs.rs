//! When proofs leave an inbox, and the grants that go with them.

use std::time::Duration;

use qlease_core::session::ProofKind::{Answer, Refresh, Request, Retransmission};
use qlease_core::session::{
    DeliveryItem, ExchangeMessage, PeerName, ProofItem, ProofStamp, Sync, SyncItem, SyncKind,
};
use qlease_core::{Grant, GrantIndex, SiteVersion};
use qlease_fixtures::create_grant;
use qlease_gateway::Outcome;

use crate::harness::{ALL, TestRobot};
use crate::scripted_fleet::{
    ScriptedFleet, create_keyed_grant, create_lease_request, create_proof_item,
};

const RETRY: SyncKind = SyncKind::Retry { delay_ms: 30 };

#[test]
fn scheduled_sync_gets_the_newest_proof_of_each_sender_once_and_a_retry_gets_them_again() {
    let mut fleet = ScriptedFleet::with_primary(3);
    fleet.send_proof(1, 0, Answer);
    fleet.send_proof(2, 0, Refresh);
    fleet.send_proof(1, 0, Refresh);
    fleet.assert_deliveries(900, &[]);
    for (kind, expected) in [
        (SyncKind::Poll, "0: "),
        (
            SyncKind::Scheduled,
            "0: Grant 1 v1, Grant 2 v1, Refresh 1, Refresh 2",
        ),
        (RETRY, "0: Grant 1 v1, Grant 2 v1, Refresh 1, Refresh 2"),
        (RETRY, "0: Grant 1 v1, Grant 2 v1, Refresh 1, Refresh 2"),
        (SyncKind::Scheduled, "0: "),
        (RETRY, "0: "),
    ] {
        fleet.send_kind(0, kind);
        fleet.assert_deliveries(0, &[expected]);
    }
    fleet.send_proof(1, 0, Refresh);
    fleet.assert_deliveries(3000, &[]);
    fleet.send_kind(0, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["0: "]);
}

#[test]
fn refreshes_of_more_peers_than_the_log_holds_all_arrive_and_a_flood_displaces_none() {
    let mut fleet = ScriptedFleet::with_primary(80);
    (1..80).for_each(|sender| fleet.send_proof(sender, 0, Refresh));
    (0..100).for_each(|_| fleet.send_proof(1, 0, Refresh));
    fleet.assert_deliveries(0, &[]);
    fleet.send_kind(0, SyncKind::Scheduled);
    let deliveries = fleet.take_deliveries(0);
    let items = deliveries.iter().flat_map(|(_, delivery)| &delivery.items);
    assert_eq!(
        items
            .filter(|item| matches!(item, DeliveryItem::Proof(_)))
            .count(),
        79
    );
}

#[test]
fn awaited_refresh_is_pushed_and_that_of_another_peer_waits() {
    // Robots 1 and 65 share a bit of the log's filter.
    let mut fleet = ScriptedFleet::with_primary(66);
    fleet.send_proof(0, 1, Request);
    fleet.take_deliveries(0);
    for (sender, expected) in [(2, &[][..]), (65, &[]), (1, &["0: Refresh #1"])] {
        fleet.send_proof(sender, 0, Refresh);
        fleet.assert_deliveries(0, expected);
    }
}

#[test]
fn reordered_set_does_not_replace_a_newer_proof() {
    let mut fleet = ScriptedFleet::with_primary(2);
    let older = fleet.create_sync(1, [create_proof_item(0, Answer)]);
    fleet.send_proof(1, 0, Refresh);
    fleet.send_sync(1, older);
    fleet.send_kind(0, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["0: Grant 1 v1, Refresh 1"]);
}

#[test]
fn request_is_pushed_alone_and_so_is_its_answer() {
    let mut fleet = ScriptedFleet::with_primary(3);
    fleet.send_proof(2, 0, Refresh);
    fleet.send_proof(1, 0, Request);
    fleet.assert_deliveries(0, &["0: Grant 1 v1, Request 1"]);
    fleet.send_proof(0, 1, Answer);
    fleet.assert_deliveries(0, &["1: Answer #0"]);
    fleet.send_proof(0, 1, Refresh);
    fleet.assert_deliveries(1000, &[]);
}

#[test]
fn robot_without_a_lease_gets_no_push() {
    let mut fleet = ScriptedFleet::with_primary(2);
    fleet.send_sync(0, Sync::default());
    fleet.send_proof(1, 0, Retransmission);
    fleet.assert_deliveries(1000, &[]);
}

#[test]
fn request_is_answered_from_the_inbox_and_only_a_retransmission_repeats_that() {
    let mut fleet = ScriptedFleet::with_primary(2);
    fleet.send_proof(0, 1, Refresh);
    for (kind, expected) in [
        (Request, &["1: Refresh #0"][..]),
        (Request, &[]),
        (Retransmission, &["0: Retransmission #1", "1: Refresh #0"]),
    ] {
        fleet.send_proof(1, 0, kind);
        fleet.assert_deliveries(10, expected);
    }
    fleet.send_proof(0, 1, Refresh);
    fleet.assert_deliveries(0, &["1: Refresh #0"]);
}

#[test]
fn pushes_after_a_burst_of_three_keep_the_recipients_spacing_and_key_exchanges_do_not() {
    let mut fleet = ScriptedFleet::with_primary(6);
    fleet.template.spacing_ms = 100;
    fleet.send_items(0, []);
    fleet.assert_deliveries(100, &[]);
    for (sender, delay_ms) in [(1, 0), (2, 0), (3, 0), (4, 100), (5, 100)] {
        fleet.send_proof(sender, 0, Request);
        if delay_ms > 0 {
            fleet.assert_deliveries(delay_ms - 1, &[]);
        }
        fleet.assert_deliveries(
            delay_ms.min(1),
            &[&format!("0: Grant {sender} v1, Request {sender}")],
        );
    }
    send_exchange(&mut fleet, 1, 0, ExchangeMessage::Request);
    fleet.assert_deliveries(0, &["0: Exchange 1"]);
}

fn send_exchange(fleet: &mut ScriptedFleet, sender: u32, peer: u32, message: ExchangeMessage<()>) {
    let mut sync = fleet.create_sync(sender, []);
    sync.items.push(SyncItem::Exchange {
        peer: create_grant(peer).robot,
        needs_grant: false,
        message,
    });
    fleet.send_sync(sender, sync);
}

#[test]
fn start_of_an_exchange_gives_both_robots_a_public_key_once_and_its_last_proof_is_pushed() {
    let mut fleet = ScriptedFleet::with_primary(2);
    fleet.template.spacing_ms = 100;
    fleet.send_items(1, []);
    send_exchange(&mut fleet, 0, 1, ExchangeMessage::PublicKey(()));
    fleet.assert_deliveries(0, &["0: Exchange 1", "1: Grant 0 v1, Exchange 0"]);
    send_exchange(&mut fleet, 1, 0, ExchangeMessage::PublicKey(()));
    fleet.assert_deliveries(200, &["0: Grant 1 v1"]);
    send_exchange(&mut fleet, 1, 0, ExchangeMessage::PublicKey(()));
    fleet.assert_deliveries(0, &["0: Exchange 1", "1: Exchange 0"]);
    fleet.send_proof(0, 1, Answer);
    fleet.assert_deliveries(100, &["1: Answer 0"]);
}

#[test]
fn delivery_has_the_senders_stamp_and_echoes_the_recipients_timestamp() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.uplink_delay = Duration::from_millis(7);
    fleet.send_items(0, []);
    let expected = ProofStamp {
        time_ms: 1,
        nonce: [2; 4],
        grant_version_byte: 3,
    };
    let mut sync = fleet.create_sync(1, [create_proof_item(0, Refresh)]);
    sync.proofs.as_mut().unwrap().set.stamp = expected;
    fleet.send_sync(1, sync);
    let (_, delivery) = fleet.take_deliveries(500).remove(0);
    let age = delivery.echo.unwrap().compute_age(fleet.harness.now);
    assert_eq!(age, Some(Duration::from_millis(7)));
    assert!(
        matches!(&delivery.items[..], [_, DeliveryItem::Proof(proof)] if proof.stamp == expected)
    );
}

#[test]
fn grant_goes_with_the_first_proof_to_each_robot_process_until_that_names_it_by_index() {
    let mut fleet = ScriptedFleet::with_primary(2);
    for instance_id in [1, 2] {
        fleet.sessions[0].1.instance_id = instance_id;
        fleet.send_items(0, []);
        fleet.send_proof(1, 0, Retransmission);
        fleet.assert_deliveries(0, &["0: Retransmission 1"]);
        fleet.send_proof(1, 0, Refresh);
        for kind in [SyncKind::Scheduled, RETRY] {
            fleet.send_kind(0, kind);
            fleet.assert_deliveries(0, &["0: Grant 1 v1, Refresh 1"]);
        }
        fleet.take_deliveries(1000);
        fleet.send_proof(0, 1, Refresh);
        fleet.send_proof(1, 0, Refresh);
        fleet.send_kind(0, SyncKind::Scheduled);
        fleet.assert_deliveries(0, &["0: Refresh #1"]);
        fleet.take_deliveries(3000);
    }
}

#[test]
fn lookup_gets_the_grant_and_the_proof_under_its_id() {
    let mut fleet = ScriptedFleet::with_primary(2);
    fleet.send_proof(0, 1, Refresh);
    fleet.send_proof(1, 0, Retransmission);
    fleet.assert_deliveries(0, &["0: Retransmission #1", "1: Refresh #0"]);
    let mut sync = fleet.create_sync(0, []);
    sync.items = [1, 9]
        .map(|index| SyncItem::LookUp(GrantIndex(index)))
        .into();
    fleet.send_sync(0, sync);
    fleet.assert_deliveries(0, &["0: Grant 1 v1, Retransmission 1"]);
}

#[test]
fn requested_grant_is_proven_under_the_robots_version_even_if_it_was_replaced() {
    let mut fleet = ScriptedFleet::with_primary(3);
    let grant = Grant {
        version: 2,
        ..create_keyed_grant(2, 2)
    };
    let update = fleet.harness.commit_version(0..0, [grant]);
    fleet.harness.publish_update(ALL, &update);
    fleet.template.site_version = SiteVersion(1);
    for _ in 0..2 {
        let items = [1, 2, 1].map(|peer| ProofItem {
            peer: PeerName::Id(create_grant(peer).robot),
            needs_grant: true,
            ..create_proof_item(peer, Refresh)
        });
        fleet.send_items(0, items);
        fleet.assert_deliveries(10, &["0: Grant 1 v1, Grant 2 v1"]);
    }
}

#[test]
fn grant_whose_version_byte_has_wrapped_goes_with_refreshes_every_15_s() {
    let mut fleet = ScriptedFleet::with_primary(2);
    let grant = Grant {
        version: 256 + create_keyed_grant(1, 1).version,
        ..create_keyed_grant(1, 1)
    };
    let update = fleet.harness.commit_version(0..0, [grant]);
    fleet.harness.publish_update(ALL, &update);
    for second in 0..20 {
        fleet.template.site_version = SiteVersion(if second == 0 { 1 } else { 2 });
        fleet.send_proof(0, 1, Refresh);
        fleet.send_proof(1, 0, Refresh);
        fleet.send_kind(0, SyncKind::Scheduled);
        let expected = match second {
            1 | 16 => "0: Grant 1 v2, Refresh 1",
            _ => "0: Refresh #1",
        };
        fleet.assert_deliveries(0, &[expected]);
        fleet.send_kind(1, SyncKind::Scheduled);
        fleet.take_deliveries(1000);
    }
}

#[test]
fn flooding_sender_is_limited_and_displaces_no_proof_or_renewal() {
    let mut fleet = ScriptedFleet::with_primary(3);
    fleet.take_deliveries(10);
    fleet.send_proof(2, 0, Refresh);
    let items = vec![create_proof_item(0, Refresh); 39];
    let outcomes = (0..100).map(|_| fleet.send_items(1, items.clone()));
    assert_eq!(
        outcomes
            .filter(|&outcome| outcome == Outcome::Relay)
            .count(),
        50
    );
    fleet.send_kind(0, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["0: Grant 2 v1, Grant 1 v1, Refresh 2, Refresh 1"]);
    let sync = Sync {
        kind: SyncKind::Scheduled,
        lease: Some(create_lease_request(&TestRobot::new(1))),
        ..fleet.create_sync(1, items)
    };
    fleet.send_sync(1, sync);
    fleet.assert_deliveries(0, &["1: Summary"]);
}

#[test]
fn proofs_for_the_sender_or_an_absent_robot_are_dropped() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.assert_deliveries(15_000, &[]);
    fleet.send_items(0, [0, 1, 9].map(|peer| create_proof_item(peer, Request)));
    fleet.assert_deliveries(1000, &[]);
}

#[test]
fn outage_is_reported_once_three_robots_have_had_one_and_one_robot_counts_once() {
    let mut fleet = ScriptedFleet::with_primary(4);
    for (robot, delay_ms, expected) in [
        (0, 900, "0: "),
        (0, 900, "0: "),
        (0, 900, "0: "),
        (1, 700, "1: "),
        (2, 2000, "2: "),
        (3, 500, "3: Outage 500"),
    ] {
        fleet.take_deliveries(900);
        fleet.send_kind(robot, SyncKind::Retry { delay_ms });
        fleet.assert_deliveries(0, &[expected]);
    }
    fleet.take_deliveries(26_000);
    fleet.send_kind(0, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["0: "]);
}

#[test]
fn outage_of_the_whole_site_is_not_reported() {
    let mut fleet = ScriptedFleet::with_primary(12);
    for robot in 0..12 {
        fleet.send_kind(robot, SyncKind::Retry { delay_ms: 900 });
    }
    fleet.take_deliveries(500);
    fleet.send_kind(0, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["0: "]);
}

#[test]
fn end_of_a_stall_pushes_chain_values_once_to_the_robots_that_were_refused() {
    let mut fleet = create_stalled_fleet();
    fleet.harness.send_extensions(ALL);
    fleet.assert_deliveries(0, &["2: ChainValues v1 [0, 1, 2, 3, 4, 5, 6]"]);
    // Another gateway has had a later sync of robot 1, and pushes first.
    fleet.assert_deliveries(59, &[]);
    fleet.assert_deliveries(1, &["1: ChainValues v1 [0, 1, 2, 3, 4, 5, 6]"]);
    fleet.assert_deliveries(2000, &[]);
}

#[test]
fn push_after_a_stall_waits_50_ms_for_the_values_of_slower_replicas() {
    let mut fleet = create_stalled_fleet();
    fleet.harness.send_extensions(0..6);
    fleet.assert_deliveries(49, &[]);
    fleet.assert_deliveries(1, &["2: ChainValues v1 [0, 1, 2, 3, 4, 5]"]);
}

/// Returns a fleet whose three robots were refused 3.5, 1 and 0.5 s ago.
fn create_stalled_fleet() -> ScriptedFleet {
    let mut fleet = ScriptedFleet::new(3);
    let mut robot = TestRobot::new(0);
    fleet.harness.renew_lease(&mut robot).unwrap();
    (fleet.template.kind, fleet.template.site_version) = (SyncKind::Poll, SiteVersion(1));
    fleet.template.lease = Some(create_lease_request(&robot));
    for (robot, duration_ms) in [(0, 2500), (1, 500), (2, 500)] {
        assert_eq!(fleet.send_items(robot, []), Outcome::Refusal);
        fleet.take_deliveries(duration_ms);
    }
    fleet
}

#[test]
fn push_has_the_first_proofs_of_contacts_and_the_next_reply_repeats_them() {
    let mut fleet = ScriptedFleet::with_primary(5);
    fleet.send_proof(0, 1, Refresh);
    fleet.send_proof(1, 0, Refresh);
    fleet.send_proof(2, 0, Refresh);
    fleet.send_proof(3, 0, Request);
    fleet.assert_deliveries(0, &["0: Grant 3 v1, Refresh #1, Request 3"]);
    fleet.send_proof(4, 0, Request);
    fleet.assert_deliveries(0, &["0: Grant 4 v1, Request 4"]);
    fleet.send_kind(0, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["0: Grant 2 v1, Refresh #1, Refresh 2"]);
}

#[test]
fn refresh_omits_an_unchanged_stamp_unless_the_robot_may_lack_it() {
    let mut fleet = ScriptedFleet::with_primary(2);
    for (delay_ms, site_version, nonce_byte, kind, expected) in [
        (0, 1, 1, SyncKind::Scheduled, false),
        (1000, 1, 1, SyncKind::Scheduled, true),
        (30, 1, 1, RETRY, false),
        (1000, 1, 1, SyncKind::Scheduled, true),
        (1000, 1, 2, SyncKind::Scheduled, false),
        (1000, 1, 2, SyncKind::Scheduled, true),
        (1000, 0, 2, SyncKind::Scheduled, false),
        (1000, 1, 2, SyncKind::Scheduled, true),
        (2500, 1, 2, SyncKind::Scheduled, false),
    ] {
        fleet.take_deliveries(delay_ms);
        fleet.template.site_version = SiteVersion(site_version);
        fleet.send_proof(0, 1, Refresh);
        let mut sync = fleet.create_sync(1, [create_proof_item(0, Refresh)]);
        sync.proofs.as_mut().unwrap().set.stamp.nonce = [nonce_byte; 4];
        fleet.send_sync(1, sync);
        fleet.send_kind(0, kind);
        let (_, delivery) = fleet.take_deliveries(0).remove(0);
        assert!(
            matches!(&delivery.items[0], DeliveryItem::Proof(proof) if proof.is_abbreviated == expected),
            "{delay_ms} {site_version} {nonce_byte}: {delivery:?}"
        );
    }
}
